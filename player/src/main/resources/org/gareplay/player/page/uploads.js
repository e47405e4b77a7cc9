import { getElement } from './common.js';
import { reduceRecording } from './recording-reducer.js';
import { describeFailure, describeRefusal, STATUS_DISK_FULL, STATUS_TOO_MANY } from './share-errors.js';
import { translate } from './translate.js';
import { initialiseUploadList, refreshUploads, renderUploads, reportResult, showStatus } from './upload-list.js';
import { deleteBlobs, findUpload, loadBlob, loadOriginal, putUpload, readUploads, removeUpload, saveBlob, saveOriginal, updateUpload } from './upload-store.js';
import { transferRecording } from './upload-transfer.js';

const MAX_UPLOAD_MIB = 256;
const MAX_DURATION_S = 64;
/** A container's duration may exceed that of its pictures. The origin decides such cases. */
const DURATION_TOLERANCE_S = 1;

/** The id of the upload that this page is sending, its AbortController, and the promise of its end. */
let running = null;

/** Empties the title field, unless the fan has typed another title since sending `title`. */
export function clearSentTitle(title) {
  const field = getElement('share-title');
  if (field.value.trim() === title) field.value = '';
}

/** `share` is from 0 to 1, or null for a wait of unknown length. */
function showProgress(message, share, id) {
  showStatus(message, id);
  if (share === null) getElement('share-progress').removeAttribute('value');
  else getElement('share-progress').value = share;
}

function reportFailure({ id, title }, reason) {
  removeUpload(id);
  reportResult(translate('“{title}” was not shared: {reason}.', { title, reason }), id);
}

function describeRetry(status, retryAfterS) {
  if (status === STATUS_DISK_FULL) return translate('The venue has no space left. Sending continues by itself.');
  if (status === STATUS_TOO_MANY) return translate('The venue can take your video in about {seconds} s. It is sent by itself.', { seconds: retryAfterS ?? 60 });
  return translate('The venue cannot be reached. Sending continues by itself.');
}

async function sendUpload(upload, blob, signal) {
  const { id, title, sizeBytes } = upload;
  const onProgress = ({ name, state, stored_bytes }) => {
    updateUpload(id, { name });
    if (state === 'receiving') showProgress(translate('Sending… {percent} %', { percent: Math.floor((100 * stored_bytes) / sizeBytes) }), stored_bytes / sizeBytes, id);
    else showProgress(translate('The venue has your video and is checking it. You can close this page.'), null, id);
  };
  const onRetry = ({ status, retryAfterS }) => {
    // Another tab has deleted the upload, which a new start would undo.
    if ((findUpload(id)?.state ?? 'deleting') === 'deleting') running.controller.abort();
    showStatus(describeRetry(status, retryAfterS), id);
  };
  const { state, error } = await transferRecording(upload, blob, { signal, onProgress, onRetry });
  if (state === 'accepted') {
    updateUpload(id, { state: 'pending' });
    clearSentTitle(title);
    reportResult(translate('“{title}” was sent. It appears under Replays after the venue approves it.', { title }), id);
  } else if (state === 'deleted') {
    removeUpload(id);
    reportResult(translate('The venue no longer has “{title}”.', { title }), id);
  } else {
    reportFailure(upload, state === 'refused' && !error.includes('no piece arrived') ? describeRefusal(error) : translate('sending was interrupted'));
  }
}

async function prepareAndSendUpload(upload, file, signal) {
  const showPreparation = (share) => showProgress(translate('Making your video smaller. Keep this page open…'), share, upload.id);
  const { blob, durationS } = await reduceRecording(file, MAX_DURATION_S, signal, showPreparation);
  if (Number.isFinite(durationS) && durationS > MAX_DURATION_S + DURATION_TOLERANCE_S) {
    reportFailure(upload, translate('it is longer than 64 seconds'));
  } else if (blob.size > MAX_UPLOAD_MIB * 2 ** 20) {
    reportFailure(upload, translate('it has {size} MiB, and the limit is {limit}', { size: Math.ceil(blob.size / 2 ** 20), limit: MAX_UPLOAD_MIB }));
  } else if (blob.size === 0) {
    reportFailure(upload, translate('the file is damaged, or is not a video'));
  } else {
    const saved = await saveBlob(upload.id, blob);
    // Another tab may have sent or deleted the upload meanwhile.
    if (['preparing', 'sending'].includes(findUpload(upload.id)?.state)) {
      updateUpload(upload.id, { state: 'sending', sizeBytes: saved.size });
      await sendUpload(findUpload(upload.id), saved, signal);
    } else {
      showStatus('');
      renderUploads();
    }
  }
}

async function resumeUpload(upload, signal) {
  const file = upload.state === 'preparing' ? await loadOriginal(upload.id) : null;
  if (file !== null) return prepareAndSendUpload(upload, file, signal);
  const blob = await loadBlob(upload.id);
  if (blob === null && upload.state === 'preparing') return reportFailure(upload, translate('sending was interrupted'));
  return sendUpload({ sizeBytes: blob?.size, ...upload }, blob, signal);
}

/** Shows the progress bar while action runs. It gets the signal with which the fan cancels. */
function runUpload(upload, action) {
  const controller = new AbortController();
  const setRunning = (state) => {
    running = state;
    getElement('share-progress').hidden = state === null;
    getElement('choose-file').disabled = state !== null;
  };
  const end = action(controller.signal)
    .catch((error) => controller.signal.aborted || reportFailure(upload, describeFailure(error)))
    .finally(() => {
      setRunning(null);
      return deleteBlobs(upload.id);
    });
  setRunning({ id: upload.id, controller, end });
  showProgress(translate('Sending… {percent} %', { percent: 0 }), 0, upload.id);
  renderUploads();
  return end;
}

async function cancelTransfer(id) {
  if (running?.id !== id) return;
  running.controller.abort();
  await running.end;
}

/** Continues what an earlier load of the page left unfinished. */
async function resumeUploads() {
  for (const { id } of readUploads()) {
    const upload = findUpload(id);
    if (['preparing', 'sending'].includes(upload?.state)) await runUpload(upload, (signal) => resumeUpload(upload, signal));
  }
}

/** Call when the share sheet opens. Clears the previous upload's result, unless an upload is running. */
export function resetUploadStatus() {
  if (running === null) showStatus('');
  refreshUploads();
}

export function initialiseUploads(getTitle) {
  const fileInput = getElement('share-file');
  getElement('choose-file').onclick = () => fileInput.click();
  fileInput.onchange = () => {
    const [file] = fileInput.files;
    fileInput.value = '';
    if (!file) return;
    const upload = { id: crypto.getRandomValues(new Uint32Array(2)).join('-'), title: getTitle(), state: 'preparing' };
    putUpload(upload);
    runUpload(upload, (signal) => saveOriginal(upload.id, file).then(() => prepareAndSendUpload(upload, file, signal)));
  };
  initialiseUploadList(cancelTransfer);
  resumeUploads();
}
