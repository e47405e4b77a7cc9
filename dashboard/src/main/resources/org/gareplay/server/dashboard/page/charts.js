import { getElement } from './elements.js';
import { getOutcomeShare } from './outcomes.js';

const HEIGHT_PX = 118;
const WINDOW_S = 120;

const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const toPercent = (share) => (share === null ? null : 100 * share);
const formatTime = (timeS) => new Date(1000 * timeS).toTimeString().slice(0, 8);

/** Returns a function that draws samples. The y axis reaches at least `minimumRange`. */
function createChart(id, minimumRange, lines) {
  const container = getElement(id);
  const axis = { stroke: getColor('muted'), font: '11px system-ui', ticks: { show: false }, grid: { stroke: getColor('border'), width: 1 } };
  const plot = new uPlot(
    {
      width: container.clientWidth,
      height: HEIGHT_PX,
      padding: [8, 24, 0, 0],
      cursor: { show: false },
      legend: { live: false },
      scales: {
        x: { range: (_plot, _minimum, maximum) => [maximum - WINDOW_S, maximum] },
        y: { range: (_plot, _minimum, maximum) => [0, 1.05 * Math.max(minimumRange, maximum)] },
      },
      axes: [
        { ...axis, size: 24, space: 110, values: (_plot, times) => times.map(formatTime) },
        { ...axis, size: 54, space: 22 },
      ],
      series: [
        {},
        ...lines.map(({ label, color, dash }) => ({
          label,
          dash,
          width: 2,
          stroke: getColor(color),
          fill: dash ? undefined : `${getColor(color)}1c`,
          points: { show: false },
        })),
      ],
    },
    [[], ...lines.map(() => [])],
    container,
  );
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: HEIGHT_PX })).observe(container);
  return (samples) => plot.setData([samples.map((sample) => sample.time_ms / 1000), ...lines.map((line) => samples.map(line.getValue))]);
}

/** Creates the three charts, and returns a function that draws samples on all of them. */
export function createCharts(emulated) {
  const readOutcome = (outcome) => (sample) => toPercent(getOutcomeShare(sample.playback, outcome));
  const emulatorLines = [
    { label: 'Channel busy', color: 'blue', getValue: (sample) => toPercent(sample.busy_share) },
    { label: 'Collisions', color: 'skipped', getValue: (sample) => toPercent(sample.collision_share) },
  ];
  const charts = [
    createChart('tower-chart', 10, [
      { label: 'Actual', color: 'accent', getValue: (sample) => sample.tower_mbps },
      { label: 'Unicast would need', color: 'muted', dash: [6, 5], getValue: (sample) => sample.unicast_mbps },
    ]),
    createChart('outcome-chart', 100, [
      { label: 'Full', color: 'full', getValue: readOutcome('full') },
      { label: 'Reduced', color: 'blue', getValue: readOutcome('reduced') },
      { label: 'Key frames only', color: 'key-only', getValue: readOutcome('key_only') },
      { label: 'No video', color: 'skipped', getValue: readOutcome('skipped') },
    ]),
    createChart('airtime-chart', 100, [
      { label: 'Demand', color: 'accent', dash: emulated ? [6, 5] : undefined, getValue: (sample) => toPercent(sample.airtime_demand) },
      ...(emulated ? emulatorLines : []),
    ]),
  ];
  return (samples) => charts.forEach((drawChart) => drawChart(samples));
}
