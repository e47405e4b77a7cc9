import { getElement } from './common.js';

let renderedKey = null;

export const findSubscribed = (state) => state?.streams.find(({ name }) => name === state.stream);

/** Returns the cameras that a fan can choose, the main one first. */
export const listCameras = (state) => state.streams.filter(({ stopped, ended }) => !stopped && !ended);

/** Returns the subscribed stream's name, or null if there is none or the venue has stopped it. */
export const getPlayableStream = (state) => (findSubscribed(state)?.stopped ? null : (state?.stream ?? null));

/**
 * Returns the stream to subscribe to. While the chosen camera has ended or does not exist, the main
 * one stands in for it; so it does while a camera of lower rank is stopped.
 */
export function selectStream(state, chosenStream) {
  const chosen = state.streams.find(({ name }) => name === chosenStream);
  const [main] = listCameras(state);
  const replaced = chosen?.stopped && main && state.streams.indexOf(main) < state.streams.indexOf(chosen);
  if (chosenStream === null || (chosen && !chosen.ended && !replaced)) return chosenStream;
  return main?.name ?? state.stream;
}

/** Lists the cameras by title. A tap calls onSelect with the stream's name. */
export function renderCameras(state, onSelect) {
  const cameras = listCameras(state);
  const key = JSON.stringify([cameras, state.stream]);
  if (key === renderedKey) return;
  renderedKey = key;
  const buttons = cameras.map(({ name, title }) => {
    const button = document.createElement('button');
    button.className = 'chip';
    button.textContent = title;
    button.setAttribute('aria-pressed', name === state.stream);
    button.onclick = () => onSelect(name);
    return button;
  });
  getElement('cameras').replaceChildren(...buttons);
}
