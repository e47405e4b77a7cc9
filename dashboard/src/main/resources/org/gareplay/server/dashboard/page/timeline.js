import { formatLength, getElement, setVideoSource, waitForEvent } from './elements.js';

/** One frame at 25 frames per second. */
const STEP_MS = 40;
const MIN_LENGTH_MS = 200;
const DEFAULT_LENGTH_MS = 10000;
const FILM_FRAME_COUNT = 10;

const video = document.querySelector('#editor video');
const timeline = getElement('timeline');
const inputs = { in: getElement('in-point'), out: getElement('out-point') };

/** The loaded part of the stream's timeline. `originMs` is the timeline position of the video's time 0. */
let range = { startMs: 0, endMs: 0, originMs: 0 };
let stopAtMs = Infinity;

/** The points that the operator has last set. They outlast a visit to another part of the timeline. */
let markedSelection = null;

const clampValue = (value, minimum, maximum) => Math.max(minimum, Math.min(maximum, value));
const getPlayheadMs = () => range.originMs + 1000 * video.currentTime;
const toPercent = (timeMs) => `${clampValue((100 * (timeMs - range.startMs)) / (range.endMs - range.startMs), 0, 100)}%`;

export const roundDownToStep = (timeMs) => STEP_MS * Math.floor(timeMs / STEP_MS);
export const getSelection = () => ({ inMs: inputs.in.valueAsNumber, outMs: inputs.out.valueAsNumber });

/** Formats a position on a stream's timeline as minutes, seconds and hundredths. */
export const formatPosition = (timeMs) => `${Math.floor(timeMs / 60000)}:${((timeMs % 60000) / 1000).toFixed(2).padStart(5, '0')}`;

function seekVideo(timeMs) {
  video.pause();
  video.currentTime = (timeMs - range.originMs) / 1000;
}

function drawSelection() {
  const { inMs, outMs } = getSelection();
  timeline.style.setProperty('--in', toPercent(inMs));
  timeline.style.setProperty('--out', toPercent(outMs));
  getElement('in-time').value = inputs.in.ariaValueText = formatPosition(inMs);
  getElement('out-time').value = inputs.out.ariaValueText = formatPosition(outMs);
  getElement('selection-length').value = formatLength(outMs - inMs);
}

/** Moves the in or out point, and pushes the other one ahead of it. */
function setPoint(point, timeMs) {
  if (point === 'in') {
    inputs.in.value = Math.min(timeMs, range.endMs - MIN_LENGTH_MS);
    inputs.out.value = Math.max(inputs.out.valueAsNumber, inputs.in.valueAsNumber + MIN_LENGTH_MS);
  } else {
    inputs.out.value = Math.max(timeMs, range.startMs + MIN_LENGTH_MS);
    inputs.in.value = Math.min(inputs.in.valueAsNumber, inputs.out.valueAsNumber - MIN_LENGTH_MS);
  }
  markedSelection = getSelection();
  drawSelection();
}

function showPoint(point, timeMs) {
  setPoint(point, timeMs);
  seekVideo(inputs[point].valueAsNumber);
}

/** Uses a video element of its own, so that the operator can work meanwhile. */
async function drawFilmStrip(blob, { startMs, endMs, originMs }, signal) {
  const canvas = getElement('film-strip');
  const source = document.createElement('video');
  const frameWidth = canvas.width / FILM_FRAME_COUNT;
  canvas.getContext('2d').reset();
  try {
    setVideoSource(source, blob);
    await waitForEvent(source, 'loadeddata', signal);
    for (let index = 0; index < FILM_FRAME_COUNT; index++) {
      source.currentTime = (startMs - originMs + ((index + 0.5) * (endMs - startMs)) / FILM_FRAME_COUNT) / 1000;
      await waitForEvent(source, 'seeked', signal);
      canvas.getContext('2d').drawImage(source, index * frameWidth, 0, frameWidth, canvas.height);
    }
  } finally {
    setVideoSource(source, null);
  }
}

/** Shows the video of `newRange`. The selection stays if it lies inside and `keepSelection` is set. */
export async function loadTimeline(blob, newRange, keepSelection, signal) {
  const liesInside = (selection) => selection?.inMs >= newRange.startMs && selection.outMs <= newRange.endMs;
  const kept = keepSelection && [markedSelection, getSelection()].find(liesInside);
  range = newRange;
  Object.values(inputs).forEach((input) => Object.assign(input, { min: range.startMs, max: range.endMs, step: STEP_MS }));
  inputs.in.value = kept ? kept.inMs : range.endMs - DEFAULT_LENGTH_MS;
  inputs.out.value = kept ? kept.outMs : range.endMs;
  drawSelection();
  setVideoSource(video, blob);
  await waitForEvent(video, 'loadeddata', signal);
  seekVideo(inputs.in.valueAsNumber);
  // The strip is an aid; the editor's own video reports a file that cannot be decoded.
  drawFilmStrip(blob, range, signal).catch(() => {});
}

export function clearTimeline() {
  markedSelection = null;
  setVideoSource(video, null);
}

function followPlayhead() {
  if (!video.paused && getPlayheadMs() >= stopAtMs) seekVideo(stopAtMs);
  timeline.style.setProperty('--playhead', toPercent(getPlayheadMs()));
  getElement('toggle-playback').textContent = video.paused ? 'Play' : 'Pause';
  if (!video.paused) requestAnimationFrame(followPlayhead);
}

function playUntil(timeMs) {
  stopAtMs = timeMs;
  // A seek before playback has begun rejects this promise.
  video.play().catch(() => {});
}

function seekToPointer(event) {
  if (event.buttons !== 1 || event.target.matches('input') || getElement('editor-cut').disabled) return;
  const { left, width } = timeline.getBoundingClientRect();
  seekVideo(range.startMs + clampValue((event.clientX - left) / width, 0, 1) * (range.endMs - range.startMs));
}

['play', 'pause', 'seeking'].forEach((type) => video.addEventListener(type, followPlayhead));
['pointerdown', 'pointermove'].forEach((type) => timeline.addEventListener(type, seekToPointer));
for (const [point, input] of Object.entries(inputs)) {
  input.addEventListener('input', () => showPoint(point, input.valueAsNumber));
  getElement(`mark-${point}`).addEventListener('click', () => setPoint(point, getPlayheadMs()));
}
for (const button of document.querySelectorAll('#editor [data-point]')) {
  const { point, offsetMs } = button.dataset;
  button.addEventListener('click', () => showPoint(point, inputs[point].valueAsNumber + Number(offsetMs)));
}
getElement('toggle-playback').addEventListener('click', () => (video.paused ? playUntil(range.endMs) : video.pause()));
getElement('play-selection').addEventListener('click', () => {
  seekVideo(getSelection().inMs);
  playUntil(getSelection().outMs);
});
getElement('editor').addEventListener('keydown', (event) => {
  const buttonId = { i: 'mark-in', o: 'mark-out', k: 'toggle-playback' }[event.key];
  if (buttonId && event.target.id !== 'replay-title' && !event.ctrlKey && !event.metaKey) getElement(buttonId).click();
});
