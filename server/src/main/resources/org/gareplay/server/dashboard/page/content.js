import { fetchJson, fetchObjectUrl, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { createButton, createDescription, createElement, getElement, updateList } from './elements.js';
import { closePreview, showPreview } from './preview.js';

const PAGE_SIZE = 20;
const MAX_WAITING_COUNT = 100;
const THUMBNAIL_RETRY_MS = 2000;
const KIND_LABELS = { fan_feed: 'fan camera' };

/** For each clip state, the `before` parameter of the page shown; null for the newest page. */
const cursors = { pending: null, published: null };

function createStreamRow({ name, stopped, names }) {
  const rank = names.indexOf(name);
  const raiseButton = createButton('↑', () =>
    sendRequest('PUT', 'origin/streams/order', { names: names.toSpliced(rank - 1, 2, name, names[rank - 1]) }),
  );
  const cutReplay = async () => {
    await sendRequest('POST', 'origin/clips', { stream: name, last_seconds: 10 });
    return 'The replay is published.';
  };
  return createElement(
    'li',
    'row',
    createDescription(name, `Rank ${rank + 1} · ${stopped ? 'stopped' : 'enabled'}`),
    Object.assign(raiseButton, { disabled: rank === 0, ariaLabel: `Rank ${name} higher` }),
    createButton('Cut last 10 s', cutReplay),
    createButton(stopped ? 'Resume' : 'Stop', () => sendRequest('POST', `origin/streams/${encodeURIComponent(name)}/${stopped ? 'resume' : 'stop'}`)),
  );
}

function createThumbnail(clipPath, kind, openPreview) {
  const button = Object.assign(createButton('▶', openPreview, 'thumbnail'), { ariaLabel: 'Preview' });
  const loadImage = async () => {
    try {
      button.style.backgroundImage = `url(${await fetchObjectUrl(`${clipPath}/thumbnail`)})`;
      button.title = '';
    } catch (error) {
      button.title = `No thumbnail: ${error.message}`;
      // A feed is listed before its first segment exists.
      if (kind === 'fan_feed' && button.isConnected) setTimeout(loadImage, THUMBNAIL_RETRY_MS);
    }
  };
  loadImage();
  return button;
}

function describeClip(clip) {
  const details = [KIND_LABELS[clip.kind] ?? clip.kind.replace('_', ' ')];
  if (clip.duration_ms > 0) details.push(`${Math.round(clip.duration_ms / 100) / 10} s`);
  if ('phone_id' in clip) details.push(`phone ${clip.phone_id}`);
  return createDescription(clip.title || clip.name, details.join(' · '));
}

function createClipRow(clip) {
  const path = `origin/clips/${encodeURIComponent(clip.name)}`;
  const createDecision = (label, action, className) =>
    createButton(label, () => sendRequest('POST', `${path}/${action}`).finally(closePreview), className);
  const createDecisions = () =>
    clip.state === 'pending' ? [createDecision('Approve', 'approve', 'primary'), createDecision('Reject', 'withdraw')] : [createDecision('Withdraw', 'withdraw')];
  const thumbnail = createThumbnail(path, clip.kind, () => showPreview(path, describeClip(clip), createDecisions()));
  return createElement('li', 'row', thumbnail, describeClip(clip), ...createDecisions());
}

/** Under the pointer, the rows that are shown keep their order and new ones follow them. */
function orderClips(list, clips) {
  if (!list.matches(':hover')) return clips;
  const keys = [...list.children].map((row) => row.dataset.key);
  const getIndex = (clip) => keys.indexOf(JSON.stringify(clip)) + 1 || keys.length + 1;
  return clips.toSorted((first, second) => getIndex(first) - getIndex(second));
}

async function updateClips(state) {
  const before = cursors[state] === null ? '' : `&before=${cursors[state]}`;
  const page = await fetchJson(`origin/clips?state=${state}&limit=${PAGE_SIZE}${before}`);
  const list = getElement(`${state}-clips`);
  // The approval queue is oldest first, so that an arrival displaces no row.
  const items = state === 'pending' ? page.clips.toReversed() : [...orderClips(list, page.clips)];
  if (cursors[state] !== null) items.unshift({ label: 'Newest', cursor: null });
  if (page.next_before != null) items.push({ label: 'Older', cursor: page.next_before });
  const createPageRow = ({ label, cursor }) => createElement('li', 'row', createButton(label, () => (cursors[state] = cursor)));
  renderGuarded(() => updateList(list, items, (item) => ('cursor' in item ? createPageRow(item) : createClipRow(item))));
}

async function updateWaitingCount() {
  const { clips, next_before: nextBefore } = await fetchJson(`origin/clips?state=pending&limit=${MAX_WAITING_COUNT}`);
  const textContent = `${clips.length}${nextBefore == null ? '' : '+'} waiting for approval`;
  renderGuarded(() => Object.assign(getElement('waiting-count'), { hidden: clips.length === 0, textContent }));
}

async function updateStreams() {
  const { streams } = await fetchJson('origin/streams');
  const names = streams.map((stream) => stream.name);
  renderGuarded(() => updateList(getElement('streams'), streams.map(({ name, stopped }) => ({ name, stopped, names })), createStreamRow));
}

/** Reloads the streams and clips from the origin. */
export const updateContent = () => Promise.all([updateStreams(), updateClips('pending'), updateClips('published'), updateWaitingCount()]);
