import { callApi, describeError, getElement, setText, showNotice } from './common.js';

const MAX_UPLOAD_MIB = 256;
const PENDING_KEY = 'gareplay.pending-uploads.v1';
/** The origin holds at most 200 pending uploads, so this costs the tower 40 requests a second. */
const DECISION_POLL_MS = 5000;

const readPendingUploads = () => JSON.parse(localStorage.getItem(PENDING_KEY) ?? '[]');
const writePendingUploads = (uploads) => localStorage.setItem(PENDING_KEY, JSON.stringify(uploads));

/** Shows the result in the share sheet, or on the page if the fan has closed the sheet. */
function reportResult(message) {
  setText('share-status', message);
  if (!getElement('share').open) showNotice(message);
}

function finishUpload(request, title) {
  if (request.status < 200 || request.status >= 300) {
    const reason = describeError(request.response, request.getResponseHeader('Retry-After'));
    reportResult(`“${title}” was not shared: ${reason ?? 'the connection failed'}`);
    return;
  }
  getElement('share-title').value = '';
  if (request.response?.state === 'pending') {
    writePendingUploads([...readPendingUploads(), { name: request.response.name, title }]);
    reportResult('Sent. It appears under Replays after the venue approves it.');
  } else {
    reportResult('Shared. It appears under Replays.');
  }
}

/** Uses XMLHttpRequest because fetch reports no upload progress. */
function uploadRecording(file, title) {
  if (file.size > MAX_UPLOAD_MIB * 2 ** 20) {
    const sizeMib = Math.ceil(file.size / 2 ** 20);
    reportResult(`“${title}” was not shared: it has ${sizeMib} MiB, and the limit is ${MAX_UPLOAD_MIB}`);
    return;
  }
  const progress = getElement('share-progress');
  const request = new XMLHttpRequest();
  request.open('POST', `/api/origin/uploads?title=${encodeURIComponent(title)}`);
  request.responseType = 'json';
  request.upload.onprogress = (event) => (progress.value = event.loaded / (event.total || 1));
  request.upload.onload = () => {
    progress.removeAttribute('value');
    setText('share-status', 'Preparing your video…');
  };
  request.onloadend = () => {
    progress.hidden = true;
    getElement('choose-file').disabled = false;
    finishUpload(request, title);
  };
  progress.hidden = false;
  getElement('choose-file').disabled = true;
  setText('share-status', 'Uploading…');
  request.send(file);
}

/** Returns the upload's state at the origin. While the origin is unreachable, it is pending. */
async function fetchUploadState(name) {
  try {
    return (await callApi('GET', `origin/clips/${encodeURIComponent(name)}`)).state;
  } catch (error) {
    return error.status === 404 ? 'withdrawn' : 'pending';
  }
}

async function pollDecisions() {
  for (const { name, title } of readPendingUploads()) {
    const state = await fetchUploadState(name);
    if (state === 'pending') continue;
    writePendingUploads(readPendingUploads().filter((upload) => upload.name !== name));
    showNotice(`The venue ${state === 'published' ? 'approved' : 'did not approve'} “${title}”.`);
  }
  setTimeout(pollDecisions, DECISION_POLL_MS);
}

/** Clears the previous upload's result, unless an upload is running. */
export function resetUploadStatus() {
  if (getElement('share-progress').hidden) setText('share-status', '');
}

export function initialiseUploads(getTitle) {
  const fileInput = getElement('share-file');
  getElement('choose-file').onclick = () => fileInput.click();
  fileInput.onchange = () => {
    if (fileInput.files.length > 0) uploadRecording(fileInput.files[0], getTitle());
    fileInput.value = '';
  };
  pollDecisions();
}
