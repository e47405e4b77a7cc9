import { callApi, getElement, setText, showNotice } from './common.js';
import { initialiseUploads, resetUploadStatus } from './uploads.js';

const FEED_SLICE_MS = 500;
/** The feed ends when this many slices await upload. The origin ends it after as long a silence. */
const MAX_QUEUED_SLICE_COUNT = 30;
const RETRY_DELAY_MS = 500;
const MAX_ATTEMPT_COUNT = 8;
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

/** Returns whether a request may succeed later. The origin answers 409 to an overlapping one. */
const isTransient = ({ status }) => status === undefined || [409, 429, 502, 503].includes(status);

async function postWithRetries(path, body) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await callApi('POST', path, body);
    } catch (error) {
      if (attempt === MAX_ATTEMPT_COUNT || !isTransient(error)) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

/** Uploads the recorder's slices in order until the fan stops the feed. Rejects if it fails. */
function recordFeed(camera, path) {
  const recorder = new MediaRecorder(camera, FEED_BITRATES);
  return new Promise((resolve, reject) => {
    let uploads = Promise.resolve();
    let queuedCount = 0;
    let offset = 0;
    let failed = false;
    const failFeed = (error) => {
      failed = true;
      reject(error);
      recorder.stop();
    };
    const uploadSlice = async (slice) => {
      if (failed || slice.size === 0) return;
      // The offset lets the origin ignore a slice that it already has.
      feed = await postWithRetries(`${path}/data?offset=${offset}`, slice);
      offset += slice.size;
    };
    recorder.ondataavailable = ({ data }) => {
      if (++queuedCount > MAX_QUEUED_SLICE_COUNT) failFeed(new Error('the connection is too slow'));
      uploads = uploads.then(() => uploadSlice(data)).catch(failFeed).finally(() => queuedCount--);
    };
    recorder.onstop = () => {
      resolve();
      // The origin also ends an idle feed, so a failed request needs no retry.
      uploads.then(() => callApi('DELETE', path)).catch(() => {});
    };
    recorder.start(FEED_SLICE_MS);
    getElement('stop-feed').onclick = () => recorder.stop();
  });
}

async function openFeed(title) {
  const { name } = await callApi('POST', `origin/feeds?title=${encodeURIComponent(title)}`);
  return `origin/feeds/${encodeURIComponent(name)}`;
}

/** A feed lives on one origin replica. If that one is lost, the camera goes on as a new feed. */
async function runFeed(camera, title, firstPath) {
  getElement('feed-preview').srcObject = camera;
  getElement('feed').hidden = false;
  for (let path = firstPath; ; path = await openFeed(title)) {
    feed = null;
    renderFeedState([]);
    try {
      return await recordFeed(camera, path);
    } catch (error) {
      if (error.status !== 502 && error.status !== 503) throw error;
    }
  }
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
    const title = getTitle();
    runFeed(camera, title, await openFeed(title))
      .catch((error) => showNotice(`Your live video ended: ${error.message}`))
      .finally(() => closeCamera(camera));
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
