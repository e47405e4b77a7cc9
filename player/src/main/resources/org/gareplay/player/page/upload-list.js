import { callApi, createFromTemplate, enqueueOriginRead, getElement, removeNotice, setText, showNotice } from './common.js';
import { translate } from './translate.js';
import { findUpload, readUploads, removeUpload, updateUpload } from './upload-store.js';

/** The origin holds at most 500 pending uploads, so this costs the tower 100 requests a second. */
const DECISION_POLL_MS = 5000;

const STATE_LABELS = {
  preparing: translate('Sending'),
  sending: translate('Sending'),
  pending: translate('Waiting for approval'),
  published: translate('Shown under Replays'),
  withdrawn: translate('Withdrawn by the venue, which still stores it'),
  deleting: translate('Will be deleted as soon as the venue can be reached'),
};

const DECISIONS = {
  published: (title) => translate('The venue approved “{title}”.', { title }),
  withdrawn: (title) => translate('The venue approved “{title}”, and later withdrew it.', { title }),
  rejected: (title) => translate('The venue did not approve “{title}”.', { title }),
  unknown: (title) => translate('The venue no longer has “{title}”.', { title }),
};

/** The upload that the share sheet's status describes. */
let describedId;

/** Stops an upload's transfer, if it runs, and resolves once it sends no more. */
let cancelTransfer;

export function showStatus(message, uploadId) {
  setText('share-status', message);
  describedId = uploadId;
}

/** Shows the result in the share sheet, or on the page if the fan has closed the sheet. */
export function reportResult(message, uploadId) {
  showStatus(message, uploadId);
  if (!getElement('share').open) showNotice(message, uploadId);
  renderUploads();
}

function createRow({ id, title, state }) {
  const row = createFromTemplate('upload-template');
  row.querySelector('strong').textContent = title;
  row.querySelector('small').textContent = STATE_LABELS[state];
  Object.assign(row.querySelector('button'), { hidden: state === 'deleting', onclick: () => deleteUpload(id, title) });
  return row;
}

export function renderUploads() {
  getElement('own-uploads').replaceChildren(...readUploads().filter(({ state }) => state !== 'closed').reverse().map(createRow));
}

async function deleteUpload(id, title) {
  if (!confirm(translate('Delete “{title}”? Nobody can watch it afterwards.', { title }))) return;
  await cancelTransfer(id);
  setText('share-decisions', getElement('share-decisions').textContent.replace(findUpload(id)?.decision ?? '', '').trim());
  updateUpload(id, { state: 'deleting', decision: undefined });
  removeNotice(id);
  showStatus('', id);
  renderUploads();
  const upload = findUpload(id);
  if (upload) await sendDeletion(upload);
}

/** The poll repeats a deletion that fails. An upload without a name has sent no byte. */
async function sendDeletion({ id, name, title }) {
  try {
    if (name) await callApi('DELETE', `origin/uploads/${encodeURIComponent(name)}`);
  } catch (error) {
    if (error.status !== 404) return;
  }
  removeUpload(id);
  reportResult(translate('“{title}” was deleted.', { title }), id);
}

/** Returns a key of DECISIONS, pending, or null while the origin is unreachable. */
async function fetchState(name) {
  try {
    const { state, approved } = await enqueueOriginRead(() => callApi('GET', `origin/clips/${encodeURIComponent(name)}`));
    return state === 'withdrawn' && !approved ? 'rejected' : state;
  } catch (error) {
    return error.status === 404 ? 'unknown' : null;
  }
}

/** The share sheet covers the page's notices, so it repeats the decision. */
function showDecision({ id, decision }) {
  showNotice(decision, id, () => (findUpload(id)?.state === 'closed' ? removeUpload(id) : updateUpload(id, { decision: undefined })));
  if (describedId === id) setText('share-status', '');
  setText('share-decisions', `${getElement('share-decisions').textContent} ${decision}`.trim());
}

async function checkDecision({ id, name, title, state: knownState }) {
  const state = await fetchState(name);
  if (!DECISIONS[state] || state === knownState || findUpload(id)?.state !== knownState) return;
  if (knownState !== 'pending' && state === 'unknown') {
    // It belongs to an earlier match.
    removeUpload(id);
  } else {
    const decision = DECISIONS[state](title);
    updateUpload(id, { state: state in STATE_LABELS ? state : 'closed', decision });
    showDecision({ id, decision });
  }
  renderUploads();
}

const listUploads = (expectedState) => readUploads().filter(({ state }) => state === expectedState);

async function pollUploads() {
  await Promise.all([...listUploads('pending').map(checkDecision), ...listUploads('deleting').map(sendDeletion)]);
  setTimeout(pollUploads, DECISION_POLL_MS);
}

/** Call when the share sheet opens. Published uploads are not polled, because their number has no bound. */
export function refreshUploads() {
  setText('share-decisions', '');
  renderUploads();
  ['published', 'withdrawn'].flatMap(listUploads).forEach(checkDecision);
}

export function initialiseUploadList(transferCanceller) {
  cancelTransfer = transferCanceller;
  readUploads().filter(({ decision }) => decision).forEach(showDecision);
  pollUploads();
}
