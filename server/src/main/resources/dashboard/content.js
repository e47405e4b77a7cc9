import { fetchJson, fetchObjectUrl, sendRequest } from './api.js';
import { createButton, createDescription, createElement, getElement, updateList } from './elements.js';

const PAGE_SIZE = 20;
const THUMBNAIL_RETRY_MS = 2000;
const KIND_LABELS = { fan_feed: 'fan camera' };
const preview = getElement('preview');
const video = preview.querySelector('video');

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

function createThumbnail(clipPath, kind) {
  const showPreview = async () => {
    video.src = await fetchObjectUrl(`${clipPath}/preview`);
    preview.showModal();
  };
  const button = Object.assign(createButton('▶', showPreview, 'thumbnail'), { ariaLabel: 'Preview' });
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

function createClipRow(clip) {
  const path = `origin/clips/${encodeURIComponent(clip.name)}`;
  const details = [KIND_LABELS[clip.kind] ?? clip.kind.replace('_', ' ')];
  if (clip.duration_ms > 0) details.push(`${Math.round(clip.duration_ms / 1000)} s`);
  if ('phone_id' in clip) details.push(`phone ${clip.phone_id}`);
  const title = clip.title || clip.name;
  const withdrawClip = () => sendRequest('POST', `${path}/withdraw`);
  const buttons =
    clip.state === 'pending'
      ? [createButton('Approve', () => sendRequest('POST', `${path}/approve`), 'primary'), createButton('Reject', withdrawClip)]
      : [createButton('Withdraw', withdrawClip)];
  return createElement('li', 'row', createThumbnail(path, clip.kind), createDescription(title, details.join(' · ')), ...buttons);
}

async function updateClips(state) {
  const before = cursors[state] === null ? '' : `&before=${cursors[state]}`;
  const page = await fetchJson(`origin/clips?state=${state}&limit=${PAGE_SIZE}${before}`);
  const items = [...page.clips];
  if (cursors[state] !== null) items.unshift({ label: 'Newest', cursor: null });
  if (page.next_before != null) items.push({ label: 'Older', cursor: page.next_before });
  const createPageRow = ({ label, cursor }) => createElement('li', 'row', createButton(label, () => (cursors[state] = cursor)));
  updateList(getElement(`${state}-clips`), items, (item) => ('cursor' in item ? createPageRow(item) : createClipRow(item)));
}

async function updateStreams() {
  const { streams } = await fetchJson('origin/streams');
  const names = streams.map((stream) => stream.name);
  updateList(getElement('streams'), streams.map(({ name, stopped }) => ({ name, stopped, names })), createStreamRow);
}

/** Reloads the streams and clips from the origin. */
export const updateContent = () => Promise.all([updateStreams(), updateClips('pending'), updateClips('published')]);

getElement('close-preview').addEventListener('click', () => preview.close());
preview.addEventListener('close', () => {
  video.pause();
  URL.revokeObjectURL(video.src);
});
