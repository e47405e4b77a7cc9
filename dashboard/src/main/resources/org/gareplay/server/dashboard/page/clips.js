import { fetchJson, fetchObjectUrl, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { createButton, createDescription, createElement, formatLength, getElement, updateList } from './elements.js';
import { formatAngleCount } from './moments.js';
import { closePreview, showPreview } from './preview.js';
import { createRenameButton } from './rename.js';
import { restrictToRole } from './session.js';

const PAGE_SIZE = 20;

/** The API's largest page, which holds every clip that may wait at once. */
const MAX_PAGE_SIZE = 500;
const FEED_THUMBNAIL_INTERVAL_MS = 3000;
const KIND_LABELS = { fan_feed: 'fan camera' };

/** The `before` parameter of the published clips that are shown; null for the newest page. */
let cursor = null;

/** Each thumbnail costs the origin an ffmpeg run, so only those in sight are loaded. */
const thumbnailObserver = new IntersectionObserver((entries) =>
  entries.filter((entry) => entry.isIntersecting).forEach(({ target }) => target.dispatchEvent(new Event('visible'))),
);

/** Returns what the operator is told about a replay that the origin has just saved. */
export const describePublication = (clip) =>
  clip.hidden ? 'The replay is saved. Fans do not see it until its camera is resumed.' : 'The replay is published.';

function createThumbnail(clipPath, kind, openPreview) {
  const button = Object.assign(createButton('▶', openPreview, 'thumbnail'), { ariaLabel: 'Preview' });
  const image = Object.assign(createElement('img', ''), { alt: '' });
  image.addEventListener('load', () => URL.revokeObjectURL(image.src));
  button.addEventListener('visible', async () => {
    thumbnailObserver.unobserve(button);
    try {
      image.src = await fetchObjectUrl(`${clipPath}/thumbnail`);
      button.prepend(image);
      button.title = '';
    } catch (error) {
      button.title = `No thumbnail: ${error.message}`;
    }
    // A camera's picture changes, and it is listed before it has any.
    if (kind === 'fan_feed') setTimeout(() => button.isConnected && thumbnailObserver.observe(button), FEED_THUMBNAIL_INTERVAL_MS);
  });
  thumbnailObserver.observe(button);
  return button;
}

function describeClip(clip) {
  const details = [KIND_LABELS[clip.kind] ?? clip.kind.replace('_', ' ')];
  if (clip.rank === 'pinned') details.unshift('pinned');
  if (clip.moment) details.push(formatAngleCount(clip.moment));
  if (clip.duration_ms > 0) details.push(formatLength(clip.duration_ms));
  if ('phone_id' in clip) details.push(`phone ${clip.phone_id}`);
  if (clip.transcoding) details.push('approved, being transcoded');
  if (clip.transcoding_error) details.push(`transcoding failed: ${clip.transcoding_error}`);
  if (clip.hidden) details.push('hidden while its camera is stopped');
  return createDescription(clip.title || clip.name, details.join(' · '));
}

function describeWithdrawal({ kind, moment }) {
  if (moment) return `with its ${formatAngleCount(moment)}`;
  return kind === 'fan_feed' ? 'with its replays' : 'from all fans';
}

const needsApproval = (clip) => clip.state === 'pending' && !clip.transcoding;

function createClipRow(clip) {
  const path = `origin/clips/${encodeURIComponent(clip.name)}`;
  // An approval's answer can take 20 s, by when the preview may show another clip.
  const sendAction = (action) => {
    closePreview();
    return sendRequest('POST', `${path}/${action}`);
  };
  const createAction = (label, action, className) => createButton(label, () => sendAction(action), className);
  const withdrawClip = () => confirm(`Withdraw "${clip.title || clip.name}" ${describeWithdrawal(clip)}? This cannot be undone.`) && sendAction('withdraw');
  const createDecisions = () =>
    (needsApproval(clip) ? [createAction('Approve', 'approve', 'primary'), createAction('Reject', 'reject')] : [createButton('Withdraw', withdrawClip)])
      .map((button) => restrictToRole('moderator', button));
  const thumbnail = createThumbnail(path, clip.kind, () => showPreview(path, clip, describeClip(clip), createDecisions()));
  const edits =
    clip.state === 'pending' || clip.kind === 'fan_feed'
      ? []
      : [clip.rank === 'pinned' ? createAction('Unpin', 'unpin') : createAction('Pin', 'pin'), createRenameButton(path, clip.title)];
  return createElement('li', 'row', thumbnail, describeClip(clip), createElement('span', 'buttons', ...edits.map((button) => restrictToRole('editor', button)), ...createDecisions()));
}

/** Under the pointer, the rows that are shown keep their order and new ones follow them. */
function orderClips(list, clips) {
  if (!list.matches(':hover')) return clips;
  const names = [...list.children].map((row) => JSON.parse(row.dataset.key).name);
  const getIndex = (clip) => names.indexOf(clip.name) + 1 || names.length + 1;
  return clips.toSorted((first, second) => getIndex(first) - getIndex(second));
}

/** Reloads the pinned clips, and one page of the others. */
export async function updatePublishedClips() {
  const [pinned, page] = await Promise.all([
    fetchJson('origin/clips?state=published&rank=pinned'),
    fetchJson(`origin/clips?state=published&limit=${PAGE_SIZE}${cursor === null ? '' : `&before=${cursor}`}`),
  ]);
  const list = getElement('published-clips');
  const others = page.clips.filter((clip) => !pinned.clips.some(({ name }) => name === clip.name));
  const items = orderClips(list, [...pinned.clips, ...others]);
  if (cursor !== null) items.unshift({ label: 'Newest', before: null });
  if (page.next_before != null) items.push({ label: 'Older', before: page.next_before });
  const createPageRow = ({ label, before }) => createElement('li', 'row', createButton(label, () => (cursor = before)));
  renderGuarded(() => updateList(list, items, (item) => ('label' in item ? createPageRow(item) : createClipRow(item))));
}

/** Reloads all clips that wait for approval. The oldest is first, so that an arrival displaces no row. */
export async function updatePendingClips() {
  const { clips } = await fetchJson(`origin/clips?state=pending&limit=${MAX_PAGE_SIZE}`);
  const waitingCount = clips.filter(needsApproval).length;
  renderGuarded(() => {
    Object.assign(getElement('waiting-count'), { hidden: waitingCount === 0, textContent: `${waitingCount} waiting for approval` });
    updateList(getElement('pending-clips'), clips.toReversed(), createClipRow);
  });
}
