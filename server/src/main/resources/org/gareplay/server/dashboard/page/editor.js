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
let controller = new AbortController();

function setStatus(text) {
  getElement('editor-status').textContent = text;
  getElement('editor-cut').disabled = getElement('publish-replay').disabled = text !== '';
}

async function fetchWindow(requestedEndMs, signal) {
  const stream = (await fetchJson('origin/streams')).streams.find(({ name }) => name === streamName);
  signal.throwIfAborted();
  if (!stream) throw new Error(`the camera ${streamName} has been removed`);
  getElement('editor-heading').textContent = `Replay from ${stream.title}`;
  const endMs = roundDownToStep(Math.min(stream.duration_ms, Math.max(WINDOW_MS, requestedEndMs)));
  const startMs = Math.max(0, endMs - WINDOW_MS);
  if (endMs === 0) throw new Error('the camera has sent no video yet');
  Object.assign(windowEnd, { min: Math.min(WINDOW_MS, endMs), max: stream.duration_ms, value: endMs });
  getElement('window-range').value = `${formatPosition(startMs)} to ${formatPosition(endMs)}`;
  const rendition = Math.max(0, stream.rendition_kbps.findLastIndex((kbps) => kbps >= MIN_PREVIEW_KBPS));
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
  const clip = await (await sendRequest('POST', 'origin/clips', { stream: streamName, in_ms: inMs, out_ms: outMs, title })).json();
  editor.close();
  try {
    if (pinned) await sendRequest('POST', `origin/clips/${encodeURIComponent(clip.name)}/pin`);
    return describePublication(clip);
  } catch (error) {
    return `${describePublication(clip)} It is not pinned: ${error.message}`;
  }
}

bindAction(getElement('publish-replay'), publishReplay);
windowEnd.addEventListener('change', () => showWindow(windowEnd.valueAsNumber));
getElement('window-earlier').addEventListener('click', () => showWindow(windowEnd.valueAsNumber - WINDOW_MS / 2));
getElement('window-later').addEventListener('click', () => showWindow(windowEnd.valueAsNumber + WINDOW_MS / 2));
getElement('window-latest').addEventListener('click', () => showWindow(Infinity));
getElement('close-editor').addEventListener('click', () => editor.close());
editor.addEventListener('close', () => {
  controller.abort();
  clearTimeline();
});
