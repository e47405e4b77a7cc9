import { fetchJson, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { describePublication } from './clips.js';
import { openEditor } from './editor.js';
import { createButton, createDescription, createElement, getElement, updateList } from './elements.js';
import { createRenameButton } from './rename.js';

let titlesByName = new Map();

/** Returns the title that fans see, or the name while the origin has not told it. */
export const getStreamTitle = (name) => titlesByName.get(name) ?? name;

function createStreamRow({ name, title, stopped, ended, names }) {
  const path = `origin/streams/${encodeURIComponent(name)}`;
  const rank = names.indexOf(name);
  const raiseButton = createButton('↑', () => sendRequest('PUT', 'origin/streams/order', { names: names.toSpliced(rank - 1, 2, name, names[rank - 1]) }));
  const cutReplay = async () => describePublication(await (await sendRequest('POST', 'origin/clips', { stream: name, last_seconds: 10 })).json());
  const states = [rank < 0 ? 'Not listed for fans' : `Rank ${rank + 1}`, stopped && 'stopped', ended && 'ended', !stopped && !ended && 'enabled'].filter(Boolean);
  // Resuming a camera that has ended brings back only its replays.
  const resumeLabel = ended ? 'Show its replays' : 'Resume';
  const buttons = [
    createButton('Cut last 10 s', cutReplay),
    createButton('Edit replay', () => openEditor(name)),
    createRenameButton(path, title),
    createButton(stopped ? resumeLabel : 'Stop', () => sendRequest('POST', `${path}/${stopped ? 'resume' : 'stop'}`)),
  ];
  return createElement(
    'li',
    'row',
    createDescription(title, [...states, ...(title === name ? [] : [name])].join(' · ')),
    Object.assign(raiseButton, { disabled: rank <= 0, ariaLabel: `Rank ${title} higher` }),
    createElement('span', 'buttons actions', ...buttons),
  );
}

/** Reloads the cameras from the origin. */
export async function updateStreams() {
  const { streams, archived } = await fetchJson('origin/streams');
  const names = streams.map(({ name }) => name);
  const rows = [...streams, ...archived].map(({ name, title, stopped, ended }) => ({ name, title, stopped, ended, names }));
  titlesByName = new Map(rows.map(({ name, title }) => [name, title]));
  renderGuarded(() => updateList(getElement('streams'), rows, createStreamRow));
}
