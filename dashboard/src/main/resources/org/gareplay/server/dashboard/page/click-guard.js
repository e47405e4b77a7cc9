/** Longer than an operator's reaction time, and than the interval of a double click. */
const SETTLE_DURATION_MS = 1000;
const timers = new WeakMap();

const listButtons = () => [...document.querySelectorAll('.rows button')];

function getPosition(button) {
  const { x, y } = button.getBoundingClientRect();
  return `${Math.round(x)},${Math.round(y)}`;
}

/**
 * Runs `render`, then briefly blocks each list button that it added or moved: a click that lands on
 * such a button was aimed at what was there before. Every change to the page's layout goes through here.
 */
export function renderGuarded(render) {
  const positions = new Map(listButtons().map((button) => [button, getPosition(button)]));
  render();
  for (const button of listButtons().filter((candidate) => positions.get(candidate) !== getPosition(candidate))) {
    button.ariaDisabled = 'true';
    clearTimeout(timers.get(button));
    timers.set(button, setTimeout(() => (button.ariaDisabled = null), SETTLE_DURATION_MS));
  }
}

/** Returns whether a click is the first of its series, on a button that has stayed in position. */
export const isDeliberate = (event) => event.detail <= 1 && event.currentTarget.ariaDisabled !== 'true';
