import { callApi, getElement, setText, showNotice } from './common.js';
import { initialiseUploads, resetUploadStatus } from './uploads.js';

const FEED_SLICE_MS = 500;
/** The feed ends when this many slices await upload. */
const MAX_QUEUED_SLICE_COUNT = 20;
/** Together these fit a phone's 0.5 Mbit/s uplink. */
const FEED_BITRATES = { videoBitsPerSecond: 400_000, audioBitsPerSecond: 32_000 };

/** The origin's latest description of the fan's own feed. */
let feed = null;

const getTitle = () => getElement('share-title').value.trim() || 'Fan video';

/** Says whether other fans can see the feed, which only the signed list of streams tells. */
export function renderFeedState(streams) {
  const stream = streams.find(({ name }) => name === feed?.name);
  if (feed === null) setText('feed-state', 'Connecting…');
  else if (stream?.stopped) setText('feed-state', 'Stopped by the venue. Nobody can see it.');
  else if (stream) setText('feed-state', 'Live in the arena');
  else if (feed.state === 'pending') setText('feed-state', 'Waiting for approval');
  else setText('feed-state', 'Not on air');
}

/** Uploads the recorder's slices in order until the fan or the venue ends the feed. */
function runFeed(camera, path) {
  const recorder = new MediaRecorder(camera, FEED_BITRATES);
  let uploads = Promise.resolve();
  let queuedCount = 0;
  let failed = false;
  const failFeed = (message) => {
    if (!failed) showNotice(`Your live video ended: ${message}`);
    failed = true;
    recorder.stop();
  };
  const uploadSlice = async (slice) => {
    if (failed || slice.size === 0) return;
    feed = await callApi('POST', `${path}/data`, slice);
  };
  recorder.ondataavailable = ({ data }) => {
    if (++queuedCount > MAX_QUEUED_SLICE_COUNT) failFeed('the connection is too slow');
    uploads = uploads
      .then(() => uploadSlice(data))
      .catch((error) => failFeed(error.message))
      .finally(() => queuedCount--);
  };
  recorder.onstop = () => {
    closeCamera(camera);
    // The origin also ends an idle feed, so a failed request needs no retry.
    uploads.then(() => callApi('DELETE', path)).catch(() => {});
  };
  recorder.start(FEED_SLICE_MS);
  getElement('stop-feed').onclick = () => recorder.stop();
  getElement('feed-preview').srcObject = camera;
  getElement('feed').hidden = false;
  feed = null;
  renderFeedState([]);
}

function closeCamera(camera) {
  camera?.getTracks().forEach((track) => track.stop());
  getElement('feed').hidden = true;
  getElement('start-feed').disabled = false;
}

async function startFeed() {
  let camera;
  getElement('start-feed').disabled = true;
  try {
    if (!navigator.mediaDevices) throw new Error('browsers allow the camera only on localhost');
    camera = await navigator.mediaDevices.getUserMedia({
      video: { facingMode: 'environment', width: 640, height: 360 },
      audio: true,
    });
    const { name } = await callApi('POST', `origin/feeds?title=${encodeURIComponent(getTitle())}`);
    runFeed(camera, `origin/feeds/${encodeURIComponent(name)}`);
    getElement('share').close();
  } catch (error) {
    closeCamera(camera);
    setText('share-status', `Cannot go live: ${error.message}`);
  }
}

export function initialiseSharing() {
  getElement('open-share').onclick = () => {
    resetUploadStatus();
    getElement('share').showModal();
  };
  getElement('start-feed').onclick = startFeed;
  initialiseUploads(getTitle);
}
