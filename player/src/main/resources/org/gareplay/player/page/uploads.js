import { callApi, describeError, enqueueOriginRead, getElement, isOutcomeUnknown, setText, showNotice } from './common.js';

const MAX_UPLOAD_MIB = 256;
const PENDING_KEY = 'gareplay.pending-uploads.v1';
/** The origin holds at most 200 pending uploads, so this costs the tower 40 requests a second. */
const DECISION_POLL_MS = 5000;

const DECISIONS = {
  published: (title) => `The venue approved “${title}”.`,
  withdrawn: (title) => `The venue approved “${title}”, and later withdrew it.`,
  rejected: (title) => `The venue did not approve “${title}”.`,
  unknown: (title) => `The venue no longer has “${title}”.`,
};

/** The upload whose request this page is still waiting for. */
let runningId = null;

/** The upload that the share sheet's status describes. */
let describedId;

/** Each has an id and a title, then a name from the origin, then a decision until the fan dismisses it. */
const readPendingUploads = () => JSON.parse(localStorage.getItem(PENDING_KEY) ?? '[]');

/** Replaces the stored upload with its successor, or removes it if that is null. */
function replacePendingUpload({ id, name }, successor) {
  const others = readPendingUploads().filter((other) => other.id !== id || other.name !== name);
  localStorage.setItem(PENDING_KEY, JSON.stringify(successor ? [...others, successor] : others));
}

/** Shows the result in the share sheet, or on the page if the fan has closed the sheet. */
function reportResult(message, uploadId) {
  setText('share-status', message);
  describedId = uploadId;
  if (!getElement('share').open) showNotice(message, uploadId);
}

/** Empties the title field, unless the fan has typed another title since sending `title`. */
export function clearSentTitle(title) {
  const field = getElement('share-title');
  if (field.value.trim() === title) field.value = '';
}

function parseBody(text) {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}

/** Reports the origin's answer, as this page received it or as the phone kept it. */
function finishUpload(upload, { status, body, retry_after_s }) {
  const answer = parseBody(body);
  const stored = status >= 200 && status < 300;
  const pending = stored && answer?.state === 'pending';
  replacePendingUpload(upload, pending ? { ...upload, name: answer.name } : null);
  if (!stored) {
    const reason = describeError(answer, retry_after_s) ?? 'the transfer was interrupted';
    reportResult(
      isOutcomeUnknown(status, retry_after_s)
        ? `It is not known whether “${upload.title}” arrived: ${reason}. If it did, it appears under Replays after the venue approves it.`
        : `“${upload.title}” was not shared: ${reason}`,
    );
    return;
  }
  clearSentTitle(upload.title);
  reportResult(
    pending
      ? `“${upload.title}” was sent. It appears under Replays after the venue approves it.`
      : `“${upload.title}” was shared. It appears under Replays.`,
    upload.id,
  );
}

/** Uses XMLHttpRequest because fetch reports no upload progress. */
function uploadRecording(file, title) {
  if (file.size > MAX_UPLOAD_MIB * 2 ** 20) {
    const sizeMib = Math.ceil(file.size / 2 ** 20);
    reportResult(`“${title}” was not shared: it has ${sizeMib} MiB, and the limit is ${MAX_UPLOAD_MIB}`);
    return;
  }
  const upload = { id: crypto.getRandomValues(new Uint32Array(2)).join('-'), title };
  runningId = describedId = upload.id;
  replacePendingUpload(upload, upload);
  const progress = getElement('share-progress');
  const request = new XMLHttpRequest();
  request.open('POST', `/api/origin/uploads?title=${encodeURIComponent(title)}`);
  request.setRequestHeader('GaReplay-Upload-Id', upload.id);
  request.upload.onprogress = (event) => (progress.value = event.loaded / (event.total || 1));
  request.upload.onload = () => {
    progress.removeAttribute('value');
    setText('share-status', 'Preparing your video…');
  };
  request.onloadend = () => {
    progress.hidden = true;
    getElement('choose-file').disabled = false;
    runningId = null;
    const { status, response } = request;
    // Without a response, as when the page unloads, the phone may still finish the upload.
    if (status === 0) setText('share-status', 'The connection was lost. Waiting for the result…');
    else finishUpload(upload, { status, body: response, retry_after_s: request.getResponseHeader('Retry-After') });
  };
  progress.hidden = false;
  getElement('choose-file').disabled = true;
  setText('share-status', 'Uploading…');
  request.send(file);
}

/** Asks the phone for the result of an upload whose request the page has lost. */
async function recoverResult(upload) {
  try {
    const result = await callApi('GET', `uploads/${upload.id}`);
    if (result.status !== null) finishUpload(upload, result);
  } catch (error) {
    if (error.status !== 404) return;
    replacePendingUpload(upload, null);
    reportResult(`The upload of “${upload.title}” was interrupted. Share it again unless it appears under Replays.`);
  }
}

/** Returns a key of DECISIONS. While the origin is unreachable, an upload is pending. */
async function fetchDecision(name) {
  try {
    const { state, approved } = await enqueueOriginRead(() => callApi('GET', `origin/clips/${encodeURIComponent(name)}`));
    return state === 'withdrawn' && !approved ? 'rejected' : state;
  } catch (error) {
    return error.status === 404 ? 'unknown' : 'pending';
  }
}

/** The share sheet covers the page's notices, so it repeats the decision. */
function showDecision(upload) {
  showNotice(upload.decision, upload.id, () => replacePendingUpload(upload, null));
  if (describedId === upload.id) setText('share-status', '');
  setText('share-decisions', `${getElement('share-decisions').textContent} ${upload.decision}`.trim());
}

async function checkDecision(upload) {
  const describeDecision = DECISIONS[await fetchDecision(upload.name)];
  if (!describeDecision) return;
  const decided = { ...upload, decision: describeDecision(upload.title) };
  replacePendingUpload(upload, decided);
  showDecision(decided);
}

async function pollDecisions() {
  // Selected before any request, because the running upload may finish during one.
  const uploads = readPendingUploads().filter(({ id, decision }) => id !== runningId && !decision);
  await Promise.all(uploads.map((upload) => (upload.name ? checkDecision(upload) : recoverResult(upload))));
  setTimeout(pollDecisions, DECISION_POLL_MS);
}

/** Clears the previous upload's result, unless an upload is running. */
export function resetUploadStatus() {
  setText('share-decisions', '');
  if (getElement('share-progress').hidden) setText('share-status', '');
}

export function initialiseUploads(getTitle) {
  const fileInput = getElement('share-file');
  getElement('choose-file').onclick = () => fileInput.click();
  fileInput.onchange = () => {
    if (fileInput.files.length > 0) uploadRecording(fileInput.files[0], getTitle());
    fileInput.value = '';
  };
  readPendingUploads().filter(({ decision }) => decision).forEach(showDecision);
  pollDecisions();
}
