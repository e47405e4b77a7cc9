import { callApi, getElement, removeNotice, setText, showNotice, waitMs } from './common.js';
import { clearSentTitle, initialiseUploads, resetUploadStatus } from './uploads.js';

const FEED_SLICE_MS = 500;
/** With this many slices awaiting upload the video is no longer live, so a new recording starts. */
const MAX_QUEUED_SLICE_COUNT = 30;
const RETRY_DELAY_MS = 500;
/** The origin keeps a feed's name and approval for this long after it loses the feed's replica. */
const RETRY_TIMEOUT_MS = 30_000;
/** The origin has lost the recording's decoder, and needs a new recording. */
const STATUS_RECORDING_LOST = 412;

/** The error names the cause, and any video that was not saved. */
const STATUS_FEED_ENDED = 410;
/** Together these fit a phone's 0.5 Mbit/s uplink. */
const FEED_BITRATES = { videoBitsPerSecond: 400_000, audioBitsPerSecond: 32_000 };

/** The origin shortens a camera's title to this many bytes of UTF-8. */
const MAX_FEED_TITLE_BYTES = 48;
const FEED_SUBJECT = 'feed';

/** The origin's latest description of the fan's own feed; null while the origin does not answer. */
let feed = null;

const getTitle = () => getElement('share-title').value.trim();

/** Says whether other fans can see the feed, which only the signed list of streams tells. */
export function renderFeedState(streams) {
  const stream = streams.find(({ name, ended }) => name === feed?.name && !ended);
  if (feed === null) setText('feed-state', 'Connecting…');
  else if (stream?.stopped) setText('feed-state', 'Stopped by the venue. Nobody can see it.');
  else if (stream) setText('feed-state', 'Live in the arena');
  else if (feed.state === 'pending') setText('feed-state', 'Waiting for approval');
  else setText('feed-state', 'Not on air');
}

/** Returns whether a request may succeed later. The origin answers 409 to an overlapping one. */
const isTransient = ({ status }) => status === undefined || [409, 429, 502, 503].includes(status);

/** Repeats the request until it succeeds or stopSignal aborts. */
async function postToFeed(path, body, stopSignal) {
  for (const deadlineMs = performance.now() + RETRY_TIMEOUT_MS; ; await waitMs(RETRY_DELAY_MS)) {
    try {
      feed = await callApi('POST', path, body);
      return;
    } catch (error) {
      feed = null;
      if (stopSignal.aborted || performance.now() > deadlineMs || !isTransient(error)) throw error;
    }
  }
}

/**
 * Uploads one recording's slices in order. Resolves to true if the feed needs a new recording, and
 * to false once stopSignal has aborted and the last slice is sent. Rejects if the feed fails.
 */
async function sendRecording(camera, path, stopSignal) {
  const recorder = new MediaRecorder(camera, FEED_BITRATES);
  const slices = [];
  let notifySender = () => {};
  let recording = true;
  recorder.ondataavailable = ({ data }) => {
    if (data.size > 0) slices.push(data);
    notifySender();
  };
  recorder.onstop = () => {
    recording = false;
    notifySender();
  };
  stopSignal.onabort = () => recorder.stop();
  recorder.start(FEED_SLICE_MS);
  try {
    for (let offset = 0; recording || slices.length > 0; ) {
      if (slices.length > MAX_QUEUED_SLICE_COUNT) return true;
      const slice = slices.shift();
      // The offset lets the origin ignore a slice that it already has.
      if (slice) await postToFeed(`${path}/data?offset=${offset}`, slice, stopSignal);
      else await new Promise((resolve) => (notifySender = resolve));
      offset += slice?.size ?? 0;
    }
    return false;
  } catch (error) {
    if (error.status === STATUS_RECORDING_LOST) return true;
    throw error;
  } finally {
    recorder.stop();
  }
}

/** Sends the camera until the fan stops it. The feed keeps its name across recordings. */
async function runFeed(camera, path) {
  const stopping = new AbortController();
  getElement('stop-feed').onclick = () => {
    stopping.abort();
    closeCamera(camera);
  };
  getElement('feed-preview').srcObject = camera;
  getElement('feed').hidden = false;
  try {
    while (!stopping.signal.aborted && (await sendRecording(camera, path, stopping.signal))) {
      await postToFeed(`${path}/resume`, undefined, stopping.signal);
    }
  } catch (error) {
    if (!stopping.signal.aborted) showNotice(`Your live video ended: ${error.message}`, FEED_SUBJECT);
  }
  closeCamera(camera);
  // The origin also ends an idle feed, so a failed request needs no retry.
  await callApi('DELETE', path).catch((error) => {
    if (stopping.signal.aborted && error.status === STATUS_FEED_ENDED) showNotice(`Your live video ended: ${error.message}`, FEED_SUBJECT);
  });
}

function closeCamera(camera) {
  camera?.getTracks().forEach((track) => track.stop());
  getElement('feed').hidden = true;
}

async function startFeed() {
  let camera;
  getElement('start-feed').disabled = true;
  try {
    const title = getTitle() || 'Fan camera';
    const excess = title.slice(new TextEncoder().encodeInto(title, new Uint8Array(MAX_FEED_TITLE_BYTES)).read);
    if (excess) throw new Error(`the title is ${[...excess].length} character(s) too long`);
    if (!navigator.mediaDevices) throw new Error('browsers allow the camera only on localhost');
    camera = await navigator.mediaDevices.getUserMedia({
      video: { facingMode: 'environment', width: 640, height: 360 },
      audio: true,
    });
    const query = new URLSearchParams({ title });
    feed = await callApi('POST', `origin/feeds?${query}`);
    renderFeedState([]);
    getElement('share').close();
    clearSentTitle(title);
    removeNotice(FEED_SUBJECT);
    await runFeed(camera, `origin/feeds/${encodeURIComponent(feed.name)}`);
  } catch (error) {
    closeCamera(camera);
    setText('share-status', `Cannot go live: ${error.message}`);
  }
  getElement('start-feed').disabled = false;
}

export function initialiseSharing() {
  getElement('open-share').onclick = () => {
    resetUploadStatus();
    getElement('share').showModal();
  };
  getElement('start-feed').onclick = startFeed;
  initialiseUploads(() => getTitle() || 'Fan video');
}
