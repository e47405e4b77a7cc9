import { fetchJson, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { describePublication } from './clips.js';
import { openEditor } from './editor.js';
import { createButton, createDescription, createElement, getElement, updateList } from './elements.js';
import { createRenameButton } from './rename.js';
import { restrictToRole } from './session.js';
import { storeStreamTitles } from './stream-titles.js';

/** `names` are the ranked streams, and `previousName` is the one that the row's arrow overtakes. */
function createStreamRow({ name, title, stopped, ended, floorKbps, names, previousName }) {
  const path = `origin/streams/${encodeURIComponent(name)}`;
  const rank = names.indexOf(name);
  const raiseRank = () => sendRequest('PUT', 'origin/streams/order', { names: names.toSpliced(rank, 1).toSpliced(names.indexOf(previousName), 0, name) });
  const raiseButton = restrictToRole('editor', createButton('↑', raiseRank));
  const cutReplay = async () => describePublication(await (await sendRequest('POST', 'origin/clips', { stream: name, last_seconds: 10 })).json());
  const states = [rank < 0 ? 'Not listed for fans' : `Rank ${rank + 1}`, stopped && 'stopped', ended && 'ended', !stopped && !ended && 'enabled', floorKbps > 0 && `at least ${floorKbps} kbit/s`].filter(Boolean);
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
    Object.assign(raiseButton, { disabled: previousName === undefined, ariaLabel: `Rank ${title} higher` }),
    restrictToRole('editor', createElement('span', 'buttons actions', ...buttons)),
  );
}

/** Reloads the cameras from the origin. Ended ones follow the others, whatever their ranks. */
export async function updateStreams() {
  const { streams, archived } = await fetchJson('origin/streams');
  const names = streams.map(({ name }) => name);
  const findPreviousName = (name, ended) => streams.slice(0, Math.max(0, names.indexOf(name))).findLast((other) => ended || !other.ended)?.name;
  const rows = [...streams.toSorted((first, second) => first.ended - second.ended), ...archived].map(({ name, title, stopped, ended, floor_kbps: floorKbps }) => (
    { name, title, stopped, ended, floorKbps, names, previousName: findPreviousName(name, ended) }
  ));
  storeStreamTitles(rows);
  renderGuarded(() => updateList(getElement('streams'), rows, createStreamRow));
}
