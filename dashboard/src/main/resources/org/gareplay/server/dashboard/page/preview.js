import { sendRequest } from './api.js';
import { createElement, getElement, setVideoSource, waitForEvent } from './elements.js';
import { getStreamTitle } from './stream-titles.js';

/** A fan's phone sends a piece every second or two, so a longer gap means that it has stalled. */
const MAX_FEED_AGE_MS = 5000;
const FEED_RETRY_MS = 1000;

const preview = getElement('preview');
const video = preview.querySelector('video');
const angleButtons = getElement('preview-angles');
const statusLine = getElement('preview-status');

/** Aborted when the dialog closes, so that a slow download cannot appear under another clip's buttons. */
let controller = new AbortController();

/** Plays a clip, or the angle of a moment that `query` selects, from `offsetMs` after its in point. */
async function playClip(path, query, inMs, offsetMs, signal) {
  const blob = await (await sendRequest('GET', `${path}/preview?trim_end=true${query}`)).blob();
  if (signal.aborted) return;
  statusLine.textContent = '';
  // The file ends at the out point, but starts at the key frame before the in point.
  // Browsers paint that frame before they seek, and return to it for a second play.
  const isBeforeInPoint = () => Math.round(1000 * video.currentTime) < inMs;
  const seekInPoint = () => (video.currentTime = inMs / 1000);
  video.style.opacity = inMs + offsetMs > 0 ? '0' : '';
  setVideoSource(video, blob, `#t=${(inMs + offsetMs) / 1000}`);
  video.addEventListener('seeked', () => isBeforeInPoint() || (video.style.opacity = ''), { signal });
  video.addEventListener('ended', () => inMs > 0 && seekInPoint(), { signal });
  video.addEventListener('seeking', () => {
    if (!isBeforeInPoint()) return;
    video.style.opacity = '0';
    seekInPoint();
  }, { signal });
}

/** Ends the previous playback, and shows the next one's failure. */
function startPlayback(play) {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  statusLine.textContent = 'Loading…';
  play(signal).catch((error) => signal.aborted || (statusLine.textContent = `No preview: ${error.message}`));
}

/** Offers a button for each angle, which continues at the same instant. */
function playMoment(path, { angles }) {
  let shownAngle;
  const selectAngle = (angle) => {
    const positionMs = shownAngle ? shownAngle.start_ms + 1000 * video.currentTime - shownAngle.in_ms : 0;
    const offsetMs = Math.min(Math.max(0, positionMs - angle.start_ms), angle.duration_ms - 1);
    [...angleButtons.children].forEach((button, index) => (button.ariaPressed = String(index === angle.angle)));
    video.pause();
    startPlayback(async (signal) => {
      await playClip(path, `&angle=${angle.angle}`, angle.in_ms, offsetMs, signal);
      if (!signal.aborted) shownAngle = angle;
    });
  };
  const createAngleButton = (angle) => Object.assign(createElement('button', '', getStreamTitle(angle.stream)), { onclick: () => selectAngle(angle) });
  angleButtons.replaceChildren(...angles.map(createAngleButton));
  selectAngle(angles[0]);
}

/** Plays a camera's latest seconds again and again, which follows it with that delay. */
async function playFeed(path, approveButton, signal) {
  while (!signal.aborted) {
    try {
      const response = await sendRequest('GET', `${path}/preview`);
      const ageMs = Number(response.headers.get('X-Segment-Age-Ms'));
      const blob = await response.blob();
      if (signal.aborted) return;
      if (ageMs > MAX_FEED_AGE_MS) throw new Error(`the camera has sent no video for ${Math.round(ageMs / 1000)} s`);
      statusLine.textContent = 'Live, a few seconds behind the camera';
      approveButton.disabled = false;
      setVideoSource(video, blob);
      await waitForEvent(video, 'ended', signal);
    } catch (error) {
      if (signal.aborted) return;
      statusLine.textContent = `No live picture: ${error.message}`;
      approveButton.disabled = true;
      await new Promise((resolve) => setTimeout(resolve, FEED_RETRY_MS));
    }
  }
}

/** Plays `clip` in a dialog. `buttons` act on that clip, and close the dialog. */
export function showPreview(path, clip, description, buttons) {
  const live = clip.kind === 'fan_feed';
  video.controls = !live;
  video.style.opacity = '';
  angleButtons.replaceChildren();
  getElement('preview-details').replaceChildren(description, ...buttons);
  preview.showModal();
  if (live) startPlayback((signal) => playFeed(path, Object.assign(buttons.find((button) => button.matches('.primary')) ?? {}, { disabled: true }), signal));
  else if (clip.moment) playMoment(path, clip.moment);
  else startPlayback((signal) => playClip(path, '', clip.in_ms, 0, signal));
}

export const closePreview = () => preview.close();

getElement('close-preview').addEventListener('click', closePreview);
preview.addEventListener('close', () => {
  controller.abort();
  setVideoSource(video, null);
});
