import { createElement, getElement } from './elements.js';
import { getStreamTitle } from './stream-titles.js';

/** Successive cameras are this far apart on the colour wheel, so that neighbours differ. */
const HUE_STEP_DEGREES = 137;

function createPart(tag, color, ...children) {
  const element = createElement(tag, '', ...children);
  element.style.setProperty('--color', color);
  return element;
}

/** Draws how a zone divides its capacity; `capacity` is null while no edge reports one. */
export function drawCapacity(capacity) {
  const { mbps: totalMbps = 0, camera_mbps: cameraMbps = {}, replay_mbps: replayMbps = 0 } = capacity ?? {};
  const used = [
    ...Object.entries(cameraMbps).map(([name, mbps], index) => ({ label: getStreamTitle(name), mbps, color: `hsl(${80 + HUE_STEP_DEGREES * index} 75% 62%)` })),
    { label: 'Replays', mbps: replayMbps, color: 'var(--text)' },
  ];
  const freeMbps = totalMbps - used.reduce((sum, { mbps }) => sum + mbps, 0);
  const parts = [...used, { label: 'Free', mbps: freeMbps, color: 'var(--idle)' }].filter(({ mbps }) => mbps > 0);
  getElement('capacity-total').textContent = capacity ? `${totalMbps.toFixed(1)} Mbit/s` : '–';
  getElement('capacity-bar').replaceChildren(...parts.map(({ mbps, color }) => {
    const element = createPart('span', color);
    element.style.flexGrow = mbps / totalMbps;
    return element;
  }));
  getElement('capacity-legend').replaceChildren(...parts.map(({ label, mbps, color }) => createPart('span', color, `${label} ${mbps.toFixed(1)}`)));
}
