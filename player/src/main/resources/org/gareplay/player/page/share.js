import { callApi, getElement, removeNotice, setText, showNotice, waitMs } from './common.js';
import { describeFailure, describeFeedEnd, describeIncompleteStop, STATUS_FEED_ENDED } from './share-errors.js';
import { translate } from './translate.js';
import { clearSentTitle, initialiseUploads, resetUploadStatus } from './uploads.js';

const FEED_SLICE_MS = 500;
/** With this many slices awaiting upload the video is no longer live, so a new recording starts. */
const MAX_QUEUED_SLICE_COUNT = 30;
const RETRY_DELAY_MS = 500;
/** The origin keeps a feed's name and approval for this long after it loses the feed's replica. */
const RETRY_TIMEOUT_MS = 30_000;
/** The origin has lost the recording's decoder, and needs a new recording. */
const STATUS_RECORDING_LOST = 412;
/** Together these fit a phone's 0.5 Mbit/s uplink. */
const FEED_BITRATES = { videoBitsPerSecond: 400_000, audioBitsPerSecond: 32_000 };

/** The origin shortens a camera's title to this many bytes of UTF-8. */
const MAX_FEED_TITLE_BYTES = 48;
const FEED_SUBJECT = 'feed';
/** Holds the path of this tab's running feed, and outlasts a reload. */
const FEED_PATH_KEY = 'gareplay.feed-path.v1';
/** A page that has been left may release its feed's lock after the next one has loaded. */
const LOCK_TIMEOUT_MS = 2000;

/** The origin's latest description of the fan's own feed; null while the origin does not answer. */
let feed = null;

const getTitle = () => getElement('share-title').value.trim();

/** Says whether other fans can see the feed, which only the signed list of streams tells. */
export function renderFeedState(streams) {
  const stream = streams.find(({ name, ended }) => name === feed?.name && !ended);
  if (feed === null) setText('feed-state', translate('Connecting…'));
  else if (stream?.stopped) setText('feed-state', translate('Stopped by the venue. Nobody can see it.'));
  else if (stream) setText('feed-state', translate('Live in the arena'));
  else if (feed.state === 'pending') setText('feed-state', translate('Waiting for approval'));
  else setText('feed-state', translate('Not on air'));
}

/** Returns whether a request may succeed later. The origin answers 409 to an overlapping one. */
const isTransient = ({ status }) => status === undefined || [409, 429, 502, 503].includes(status);

/** Repeats the request until it succeeds, or until an optional stopSignal aborts. */
async function postToFeed(path, body, stopSignal) {
  for (const deadlineMs = performance.now() + RETRY_TIMEOUT_MS; ; await waitMs(RETRY_DELAY_MS)) {
    try {
      feed = await callApi('POST', path, body);
      return;
    } catch (error) {
      feed = null;
      if (stopSignal?.aborted || performance.now() > deadlineMs || !isTransient(error)) throw error;
    }
  }
}

/**
 * Uploads one recording's slices in order. Resolves to true if the feed needs a new recording, and
 * to false once stopSignal has aborted and the last slice is sent. Rejects if the feed fails, or if
 * a stopped recording cannot be completed.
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
      if (!stopSignal.aborted && slices.length > MAX_QUEUED_SLICE_COUNT) return true;
      const slice = slices.shift();
      // The offset lets the origin ignore a slice that it already has.
      if (slice) await postToFeed(`${path}/data?offset=${offset}`, slice);
      else await new Promise((resolve) => (notifySender = resolve));
      offset += slice?.size ?? 0;
    }
    return false;
  } catch (error) {
    if (error.status === STATUS_RECORDING_LOST && !stopSignal.aborted) return true;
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
  sessionStorage.setItem(FEED_PATH_KEY, path);
  try {
    while (!stopping.signal.aborted && (await sendRecording(camera, path, stopping.signal))) {
      await postToFeed(`${path}/resume`, undefined, stopping.signal);
    }
  } catch (error) {
    showNotice(stopping.signal.aborted ? describeIncompleteStop() : describeFeedEnd(error), FEED_SUBJECT);
  }
  closeCamera(camera);
  sessionStorage.removeItem(FEED_PATH_KEY);
  // The origin also ends an idle feed, so a failed request needs no retry.
  await callApi('DELETE', path).catch((error) => {
    if (stopping.signal.aborted && error.status === STATUS_FEED_ENDED) showNotice(describeFeedEnd(error), FEED_SUBJECT);
  });
}

function closeCamera(camera) {
  camera?.getTracks().forEach((track) => track.stop());
  getElement('feed').hidden = true;
}

/** Without this request, viewers would wait for the origin's idle timeout. */
function endInterruptedFeed(path) {
  if (path) fetch(`/api/${path}`, { method: 'DELETE', keepalive: true }).catch(() => {});
}

/** A duplicated tab has a copy of the path, but the tab that runs the feed holds its lock. */
function endFeedOfPreviousPage() {
  const path = sessionStorage.getItem(FEED_PATH_KEY);
  sessionStorage.removeItem(FEED_PATH_KEY);
  if (!path) return;
  const endFeed = () => {
    endInterruptedFeed(path);
    showNotice(translate('Your live video ended because the page was reloaded.'), FEED_SUBJECT);
  };
  navigator.locks.request(path, { signal: AbortSignal.timeout(LOCK_TIMEOUT_MS) }, endFeed).catch(() => {});
}

/** Rejects with the reason in words for the fan. */
async function openCamera(title) {
  const excess = title.slice(new TextEncoder().encodeInto(title, new Uint8Array(MAX_FEED_TITLE_BYTES)).read);
  if (excess) throw new Error(translate('the title is {count} character(s) too long', { count: [...excess].length }));
  if (!navigator.mediaDevices) throw new Error(translate('browsers allow the camera only on localhost'));
  return navigator.mediaDevices.getUserMedia({ video: { facingMode: 'environment', width: 640, height: 360 }, audio: true }).catch(({ name }) => {
    throw new Error(name === 'NotAllowedError' ? translate('the camera or the microphone is not allowed') : translate('no camera and microphone are available'));
  });
}

async function startFeed() {
  let camera;
  getElement('start-feed').disabled = true;
  try {
    const title = getTitle() || translate('Fan camera');
    camera = await openCamera(title);
    feed = await callApi('POST', `origin/feeds?${new URLSearchParams({ title })}`);
    renderFeedState([]);
    getElement('share').close();
    clearSentTitle(title);
    removeNotice(FEED_SUBJECT);
    const path = `origin/feeds/${encodeURIComponent(feed.name)}`;
    await navigator.locks.request(path, () => runFeed(camera, path));
  } catch (error) {
    closeCamera(camera);
    setText('share-status', translate('Cannot go live: {reason}.', { reason: camera ? describeFailure(error) : error.message }));
  }
  getElement('start-feed').disabled = false;
}

export function initialiseSharing() {
  getElement('open-share').onclick = () => {
    resetUploadStatus();
    getElement('share').showModal();
  };
  getElement('start-feed').onclick = startFeed;
  initialiseUploads(() => getTitle() || translate('Fan video'));
  addEventListener('pagehide', () => endInterruptedFeed(sessionStorage.getItem(FEED_PATH_KEY)));
  // A page that has crashed got no such event.
  endFeedOfPreviousPage();
}
