import { renderChoices } from './common.js';

export const findSubscribed = (state) => state?.streams.find(({ name }) => name === state.stream);

/** Returns the cameras that a fan can choose, the main one first. */
export const listCameras = (state) => state.streams.filter(({ stopped, ended }) => !stopped && !ended);

/** Returns the subscribed stream's name, or null if there is none or the venue has stopped it. */
export const getPlayableStream = (state) => (findSubscribed(state)?.stopped ? null : (state?.stream ?? null));

/** Returns the stream to subscribe to. The main camera stands in while the chosen one is not listed. */
export function selectStream(state, chosenStream) {
  const cameras = listCameras(state);
  if (chosenStream === null || cameras.some(({ name }) => name === chosenStream)) return chosenStream;
  return cameras[0]?.name ?? state.stream;
}

/** Lists the cameras by title. A tap calls onSelect with the stream's name. */
export const renderCameras = (state, onSelect) => renderChoices('cameras', listCameras(state), state.stream, onSelect);
