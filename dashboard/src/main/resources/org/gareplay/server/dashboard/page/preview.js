import { sendRequest } from './api.js';
import { getElement, setVideoSource, waitForEvent } from './elements.js';

/** A fan's phone sends a piece every second or two, so a longer gap means that it has stalled. */
const MAX_FEED_AGE_MS = 5000;
const FEED_RETRY_MS = 1000;

const preview = getElement('preview');
const video = preview.querySelector('video');
const statusLine = getElement('preview-status');

/** Aborted when the dialog closes, so that a slow download cannot appear under another clip's buttons. */
let controller = new AbortController();

async function playClip(path, { in_ms: inMs }, signal) {
  const blob = await (await sendRequest('GET', `${path}/preview?trim_end=true`)).blob();
  if (signal.aborted) return;
  statusLine.textContent = '';
  // The file ends at the out point, but starts at the key frame before the in point.
  // Browsers paint that frame before they seek.
  video.style.opacity = inMs > 0 ? '0' : '';
  video.addEventListener('seeked', () => (video.style.opacity = ''), { signal });
  setVideoSource(video, blob, `#t=${inMs / 1000}`);
  video.addEventListener('seeking', () => Math.round(1000 * video.currentTime) < inMs && (video.currentTime = inMs / 1000), { signal });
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
  controller = new AbortController();
  const { signal } = controller;
  const live = clip.kind === 'fan_feed';
  video.controls = !live;
  video.style.opacity = '';
  statusLine.textContent = 'Loading…';
  getElement('preview-details').replaceChildren(description, ...buttons);
  preview.showModal();
  if (live) playFeed(path, Object.assign(buttons.find((button) => button.matches('.primary')) ?? {}, { disabled: true }), signal);
  else playClip(path, clip, signal).catch((error) => signal.aborted || (statusLine.textContent = `No preview: ${error.message}`));
}

export const closePreview = () => preview.close();

getElement('close-preview').addEventListener('click', closePreview);
preview.addEventListener('close', () => {
  controller.abort();
  setVideoSource(video, null);
});
