import { fetchJson, sendRequest } from './api.js';
import { describePublication } from './clips.js';
import { bindAction, getElement } from './elements.js';
import { clearTimeline, formatPosition, getSelection, loadTimeline, roundDownToStep } from './timeline.js';

/** With the group of pictures before it, this is the longest preview that the origin serves. */
const WINDOW_MS = 60000;

/** A lower rendition loads sooner; this one still shows the ball. */
const MIN_PREVIEW_KBPS = 700;

const editor = getElement('editor');
const windowEnd = getElement('window-end');
let streamName;
let openedAtMs;
/** The slider rounds this to its step. */
let windowEndMs = Infinity;
let controller = new AbortController();

function setStatus(text) {
  getElement('editor-status').textContent = text;
  getElement('editor-cut').disabled = getElement('publish-replay').disabled = text !== '';
}

/** Returns the parts of a stream that have one format each, as a replay must. */
function listPeriods({ formats, duration_ms: durationMs }) {
  return formats
    .map((format, index) => ({
      startMs: -roundDownToStep(-format.start_ms),
      endMs: roundDownToStep(formats[index + 1]?.start_ms ?? durationMs),
      renditionKbps: format.rendition_kbps,
    }))
    .filter(({ startMs, endMs }) => startMs < endMs);
}

async function fetchWindow(requestedEndMs, signal) {
  const { streams, archived } = await fetchJson('origin/streams');
  const stream = [...streams, ...archived].find(({ name }) => name === streamName);
  signal.throwIfAborted();
  if (!stream) throw new Error(`the camera ${streamName} has been removed`);
  getElement('editor-heading').textContent = `Replay from ${stream.title}`;
  const periods = listPeriods(stream);
  if (periods.length === 0) throw new Error('the camera has sent no video yet');
  const minEndMs = Math.min(periods[0].startMs + WINDOW_MS, periods[0].endMs);
  const targetMs = roundDownToStep(Math.max(minEndMs, requestedEndMs));
  const period = periods.findLast((candidate) => candidate.startMs < targetMs);
  const endMs = Math.min(period.endMs, targetMs);
  const startMs = Math.max(period.startMs, endMs - WINDOW_MS);
  windowEndMs = endMs;
  Object.assign(windowEnd, { min: minEndMs, max: stream.duration_ms, value: endMs });
  getElement('window-range').value = `${formatPosition(startMs)} to ${formatPosition(endMs)}`;
  const rendition = Math.max(0, period.renditionKbps.findLastIndex((kbps) => kbps >= MIN_PREVIEW_KBPS));
  const response = await sendRequest('GET', `origin/streams/${encodeURIComponent(streamName)}/preview?in_ms=${startMs}&out_ms=${endMs}&rendition=${rendition}`);
  const blob = await response.blob();
  signal.throwIfAborted();
  return { blob, range: { startMs, endMs, originMs: startMs - Number(response.headers.get('X-In-Ms')) } };
}

/** Loads the minute before `endMs`, or the latest one. A later call cancels this one. */
async function showWindow(endMs, keepSelection = true) {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  setStatus('Loading…');
  try {
    const { blob, range } = await fetchWindow(endMs, signal);
    await loadTimeline(blob, range, keepSelection, signal);
    setStatus('');
  } catch (error) {
    if (!signal.aborted) setStatus(`No video: ${error.message}`);
  }
}

/** Opens the editor on the latest minute of a camera. */
export function openEditor(name) {
  streamName = name;
  openedAtMs = Date.now();
  getElement('editor-heading').textContent = 'Replay';
  getElement('replay-title').value = '';
  getElement('pin-replay').checked = false;
  editor.showModal();
  showWindow(Infinity, false);
}

async function publishReplay() {
  const { inMs, outMs } = getSelection();
  const title = getElement('replay-title').value.trim();
  const pinned = getElement('pin-replay').checked;
  // Without a name, the origin would reuse an earlier replay of these points. A retry keeps the name.
  const name = `replay-${openedAtMs.toString(36)}-${inMs}-${outMs}`;
  const clip = await (await sendRequest('POST', 'origin/clips', { name, stream: streamName, in_ms: inMs, out_ms: outMs, title })).json();
  editor.close();
  try {
    if (pinned) await sendRequest('POST', `origin/clips/${encodeURIComponent(clip.name)}/pin`);
    return describePublication(clip);
  } catch (error) {
    return `${describePublication(clip)} Its pin was not confirmed: ${error.message}`;
  }
}

bindAction(getElement('publish-replay'), publishReplay);
windowEnd.addEventListener('change', () => {
  const { valueAsNumber, step, max } = windowEnd;
  showWindow(valueAsNumber + Number(step) > Number(max) ? Number(max) : valueAsNumber);
});
getElement('window-earlier').addEventListener('click', () => showWindow(windowEndMs - WINDOW_MS / 2));
getElement('window-later').addEventListener('click', () => showWindow(windowEndMs + WINDOW_MS / 2));
getElement('window-latest').addEventListener('click', () => showWindow(Infinity));
getElement('close-editor').addEventListener('click', () => editor.close());
editor.addEventListener('close', () => {
  controller.abort();
  clearTimeline();
});
