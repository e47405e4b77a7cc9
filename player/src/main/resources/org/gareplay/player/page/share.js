import { callApi, getElement, setText, showToast } from './common.js';

const FEED_SLICE_MS = 500;
/** The feed ends when this many slices await upload. */
const MAX_QUEUED_SLICE_COUNT = 20;
/** Together these fit a phone's 0.5 Mbit/s uplink. */
const FEED_BITRATES = { videoBitsPerSecond: 400_000, audioBitsPerSecond: 32_000 };

const getTitleQuery = () =>
  `?title=${encodeURIComponent(getElement('share-title').value.trim() || 'Fan video')}`;

/** Uses XMLHttpRequest because fetch reports no upload progress. */
function uploadRecording(file) {
  const progress = getElement('share-progress');
  const request = new XMLHttpRequest();
  request.open('POST', `/api/origin/uploads${getTitleQuery()}`);
  request.responseType = 'json';
  request.upload.onprogress = (event) => (progress.value = event.loaded / (event.total || 1));
  request.upload.onload = () => {
    progress.removeAttribute('value');
    setText('share-status', 'Preparing your video…');
  };
  request.onloadend = () => {
    progress.hidden = true;
    getElement('choose-file').disabled = false;
    if (request.status < 200 || request.status >= 300) {
      setText('share-status', `Not shared: ${request.response?.error ?? 'the connection failed'}`);
    } else if (request.response?.state === 'pending') {
      setText('share-status', 'Sent. It appears under Replays after the venue approves it.');
    } else {
      setText('share-status', 'Shared. It appears under Replays.');
    }
  };
  progress.hidden = false;
  getElement('choose-file').disabled = true;
  setText('share-status', 'Uploading…');
  request.send(file);
}

/** Uploads the recorder's slices in order until the fan or the venue ends the feed. */
function runFeed(camera, path) {
  const recorder = new MediaRecorder(camera, FEED_BITRATES);
  let uploads = Promise.resolve();
  let queuedCount = 0;
  let failed = false;
  const failFeed = (message) => {
    if (!failed) showToast(`Your live video ended: ${message}`);
    failed = true;
    recorder.stop();
  };
  const uploadSlice = async (slice) => {
    if (failed || slice.size === 0) return;
    const { state } = await callApi('POST', `${path}/data`, slice);
    setText('feed-state', state === 'pending' ? 'Waiting for approval' : 'Live in the arena');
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
  setText('feed-state', 'Connecting…');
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
    const { name } = await callApi('POST', `origin/feeds${getTitleQuery()}`);
    runFeed(camera, `origin/feeds/${encodeURIComponent(name)}`);
    getElement('share').close();
  } catch (error) {
    closeCamera(camera);
    setText('share-status', `Cannot go live: ${error.message}`);
  }
}

export function initialiseSharing() {
  const fileInput = getElement('share-file');
  getElement('open-share').onclick = () => getElement('share').showModal();
  getElement('choose-file').onclick = () => fileInput.click();
  getElement('start-feed').onclick = startFeed;
  fileInput.onchange = () => {
    if (fileInput.files.length > 0) uploadRecording(fileInput.files[0]);
    fileInput.value = '';
  };
}
