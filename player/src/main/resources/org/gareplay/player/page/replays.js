import { callApi, getElement } from './common.js';

function createThumbnail(clip, useOrigin) {
  const path = `clips/${encodeURIComponent(clip.name)}/thumbnail`;
  if (clip.has_thumbnail) {
    const properties = { src: `/${path}.mp4`, muted: true, playsInline: true, preload: 'auto' };
    return Object.assign(document.createElement('video'), properties);
  }
  const properties = { loading: 'lazy', alt: '', src: `/api/origin/${path}` };
  return useOrigin ? Object.assign(new Image(), properties) : '';
}

function formatDuration(durationMs) {
  const seconds = Math.max(1, Math.round(durationMs / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`;
}

/** The paged replay list. Rows are reused, so that an update reloads no thumbnail. */
export class ReplayList {
  #onSelect;
  #pageCount = 1;
  #renderedKey = null;
  #rows = new Map();

  constructor(onSelect) {
    this.#onSelect = onSelect;
    getElement('more-replays').onclick = () => this.#pageCount++;
  }

  async updateRows(state) {
    // Off by default: it fills every row, but costs each phone one tower download per clip.
    // See journal/fan-page-tower-load.md.
    const useOrigin = getElement('all-thumbnails').checked;
    const key = [state.started_at_ms, state.catalogue_version, this.#pageCount, useOrigin].join();
    if (key === this.#renderedKey) return;
    const clips = [];
    let hasMore = true;
    for (let index = 0; index < this.#pageCount && hasMore; index++) {
      const page = await callApi('GET', index ? `clips?before=${clips.at(-1).sequence}` : 'clips');
      clips.push(...page.clips);
      hasMore = page.has_more;
    }
    this.#rows = new Map(
      clips.map((clip) => {
        const rowKey = JSON.stringify([clip, useOrigin]);
        return [rowKey, this.#rows.get(rowKey) ?? this.#createRow(clip, useOrigin)];
      }),
    );
    getElement('replays').replaceChildren(...this.#rows.values());
    getElement('no-replays').hidden = clips.length > 0;
    getElement('more-replays').hidden = !hasMore;
    this.#renderedKey = key;
  }

  #createRow(clip, useOrigin) {
    const row = document.importNode(getElement('replay-template').content.firstElementChild, true);
    row.querySelector('.title').textContent = clip.title || clip.name;
    row.querySelector('time').textContent = formatDuration(clip.duration_ms);
    row.querySelector('.thumbnail').prepend(createThumbnail(clip, useOrigin));
    row.querySelector('button').onclick = () => this.#onSelect(clip);
    return row;
  }
}
