import { callApi, createFromTemplate, enqueueOriginRead, getElement } from './common.js';
import { selectFirstVideo } from './moments.js';
import { translate } from './translate.js';

const HEADINGS_BY_RANK = { pinned: translate('Pinned'), official: translate('Official'), fan: translate('From fans') };
/** Holds every pinned replay, and leaves the next group within a short scroll. */
const FIRST_ROW_COUNT = 8;
const MORE_ROW_COUNT = 20;
/** A thumbnail's file may begin with the frames that its picture depends on. */
const THUMBNAIL_POSITION_S = 1.5;

function createThumbnail(clip, useOrigin) {
  const path = `clips/${encodeURIComponent(clip.name)}/thumbnail`;
  if (clip.has_thumbnail) {
    const properties = { src: `/${path}.mp4#t=${THUMBNAIL_POSITION_S}`, muted: true, playsInline: true, preload: 'auto' };
    return Object.assign(document.createElement('video'), properties);
  }
  return useOrigin ? createOriginImage(`/api/origin/${path}`) : '';
}

/** Returns an image that loads once it has become visible. */
function createOriginImage(url) {
  const image = Object.assign(new Image(), { alt: '' });
  const observer = new IntersectionObserver((entries) => {
    if (!entries.some(({ isIntersecting }) => isIntersecting)) return;
    observer.disconnect();
    enqueueOriginRead(() => image.isConnected && Object.assign(image, { src: url }).decode()).catch(() => (image.hidden = true));
  });
  observer.observe(image);
  return image;
}

function formatDuration(durationMs) {
  const seconds = Math.max(1, Math.round(durationMs / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`;
}

/** The replays of one rank. Rows are reused, so that an update reloads no thumbnail. */
class ReplayGroup {
  section = createFromTemplate('replay-group-template');
  clips = [];

  #rank;
  #onSelect;
  #limit = FIRST_ROW_COUNT;
  #renderedKey = null;
  #rows = new Map();

  constructor(rank, onSelect) {
    this.#rank = rank;
    this.#onSelect = onSelect;
    this.section.dataset.rank = rank;
    this.section.querySelector('h3').textContent = HEADINGS_BY_RANK[rank];
    this.section.querySelector('.more').onclick = () => (this.#limit += MORE_ROW_COUNT);
  }

  async updateRows(state, useOrigin) {
    // A higher data limit retries the thumbnails that the phone has refused.
    const originKey = useOrigin && state.settings.max_mobile_bytes;
    const key = [state.started_at_ms, state.catalogue_version, this.#limit, originKey].join();
    if (key === this.#renderedKey) return;
    const { clips, has_more } = await callApi('GET', `clips?rank=${this.#rank}&limit=${this.#limit}`);
    const previousRows = this.#rows;
    this.#rows = new Map(
      clips.map((clip) => {
        const rowKey = JSON.stringify([clip, !selectFirstVideo(clip).has_thumbnail && originKey]);
        return [rowKey, previousRows.get(rowKey) ?? this.#createRow(clip, useOrigin)];
      }),
    );
    // A row that is detached and inserted again loses the focus and a tap in progress.
    const list = this.section.querySelector('ul');
    previousRows.forEach((row, rowKey) => this.#rows.has(rowKey) || row.remove());
    [...this.#rows.values()].forEach((row, index) => {
      if (list.children[index] !== row) list.insertBefore(row, list.children[index] ?? null);
    });
    this.section.hidden = clips.length === 0;
    this.section.querySelector('.more').hidden = !has_more;
    this.clips = clips;
    this.#renderedKey = key;
  }

  #createRow(clip, useOrigin) {
    const row = createFromTemplate('replay-template');
    row.querySelector('.title').textContent = clip.title || clip.name;
    row.querySelector('time').textContent = formatDuration(selectFirstVideo(clip).duration_ms);
    row.querySelector('.thumbnail').prepend(createThumbnail(selectFirstVideo(clip), useOrigin));
    const count = clip.moment?.angles.length;
    if (count > 1) row.querySelector('.angle-count').textContent = translate('{count} angles', { count });
    row.querySelector('button').onclick = () => this.#onSelect(clip);
    return row;
  }
}

/** The replay list: pinned replays, then the operator's, then the fans'. */
export class ReplayList {
  #groups;

  constructor(onSelect) {
    this.#groups = Object.keys(HEADINGS_BY_RANK).map((rank) => new ReplayGroup(rank, onSelect));
    getElement('replays').append(...this.#groups.map(({ section }) => section));
  }

  /** Returns the listed clips. */
  async updateRows(state) {
    // Off by default: it fills every row, but costs each phone one tower download per clip.
    // See journal/fan-page-tower-load.md.
    const useOrigin = getElement('all-thumbnails').checked;
    await Promise.all(this.#groups.map((group) => group.updateRows(state, useOrigin)));
    getElement('no-replays').hidden = this.#groups.some(({ section }) => !section.hidden);
    return this.#groups.flatMap(({ clips }) => clips);
  }
}
