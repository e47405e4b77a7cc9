import { fetchJson, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { describePublication } from './clips.js';
import { openEditor } from './editor.js';
import { createButton, createDescription, createElement, getElement, updateList } from './elements.js';
import { createRenameButton } from './rename.js';

let titlesByName = new Map();

/** Returns the title that fans see, or the name while the origin has not told it. */
export const getStreamTitle = (name) => titlesByName.get(name) ?? name;

function createStreamRow({ name, title, state, names }) {
  const path = `origin/streams/${encodeURIComponent(name)}`;
  const rank = names.indexOf(name);
  const raiseButton = createButton('↑', () => sendRequest('PUT', 'origin/streams/order', { names: names.toSpliced(rank - 1, 2, name, names[rank - 1]) }));
  const cutReplay = async () => describePublication(await (await sendRequest('POST', 'origin/clips', { stream: name, last_seconds: 10 })).json());
  const buttons = [
    createButton('Cut last 10 s', cutReplay),
    createButton('Edit replay', () => openEditor(name)),
    createRenameButton(path, title),
    createButton(state === 'stopped' ? 'Resume' : 'Stop', () => sendRequest('POST', `${path}/${state === 'stopped' ? 'resume' : 'stop'}`)),
  ];
  return createElement(
    'li',
    'row',
    createDescription(title, [`Rank ${rank + 1}`, state, ...(title === name ? [] : [name])].join(' · ')),
    Object.assign(raiseButton, { disabled: rank === 0, ariaLabel: `Rank ${title} higher` }),
    createElement('span', 'buttons actions', ...buttons),
  );
}

/** Reloads the cameras from the origin. */
export async function updateStreams() {
  const { streams } = await fetchJson('origin/streams');
  titlesByName = new Map(streams.map(({ name, title }) => [name, title]));
  const names = [...titlesByName.keys()];
  const rows = streams.map(({ name, title, stopped, ended }) => ({ name, title, names, state: stopped ? 'stopped' : ended ? 'ended' : 'enabled' }));
  renderGuarded(() => updateList(getElement('streams'), rows, createStreamRow));
}
