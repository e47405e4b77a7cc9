// Prints docs/images/scale.svg from the reports that `benchmarks/scenarios` left in out/benchmarks.
import { readFileSync, readdirSync } from "node:fs";

const VENUES = ["cluster", "stand", "tier", "arena"];
const SERIES = [
  { name: "GaReplay", colour: "#0b6bcb", runs: VENUES },
  { name: "per-cluster", colour: "#c2410c", runs: VENUES.map((venue) => `${venue}-per-cluster`) },
  { name: "single-sender", colour: "#15803d", runs: VENUES.map((venue) => `${venue}-single-sender`) },
];
const PANELS = [
  { key: "full_share", maximum: 1 },
  { key: "tower_copies", maximum: 1.2 },
  { key: "control_airtime_share", maximum: 0.06 },
];
const PANEL_WIDTH = 310;

function readReport(run) {
  const directory = `out/benchmarks/${run}`;
  const paths = readdirSync(directory, { recursive: true }).filter((path) => path.endsWith("report.json"));
  return JSON.parse(readFileSync(`${directory}/${paths.sort()[0]}`, "utf8"));
}

function drawText(x, y, text, attributes = "") {
  return `<text x="${x}" y="${y}" ${attributes}>${text}</text>`;
}

function drawPanel({ key, maximum }, panelIndex) {
  const getX = (index) => panelIndex * PANEL_WIDTH + 55 + 75 * index;
  const getY = (value) => Math.round(200 - (160 * value) / maximum);
  const elements = [drawText(getX(1.5), 20, key, 'font-weight="bold"')];
  for (const tick of [0, maximum / 2, maximum]) {
    elements.push(`<path d="M${getX(0)} ${getY(tick)}H${getX(3)}" stroke="#ddd"/>`);
    elements.push(drawText(getX(0) - 25, getY(tick) + 4, tick));
  }
  for (const { colour, runs } of SERIES) {
    const points = runs.map((run, index) => [getX(index), getY(readReport(run)[key])]);
    elements.push(`<polyline points="${points.join(" ")}" fill="none" stroke="${colour}" stroke-width="2"/>`);
    elements.push(...points.map(([x, y]) => `<circle cx="${x}" cy="${y}" r="4" fill="${colour}"/>`));
  }
  SERIES[0].runs.forEach((run, index) =>
    elements.push(drawText(getX(index), 222, readReport(run).phone_count.toLocaleString("en"))),
  );
  return [...elements, drawText(getX(1.5), 240, "phones")].join("\n");
}

const legend = SERIES.map(({ name, colour }, index) => drawText(355 + 110 * index, 266, `● ${name}`, `fill="${colour}"`));
console.log(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 940 280" font-family="sans-serif" font-size="13" text-anchor="middle">
<rect width="940" height="280" fill="white"/>
${[...PANELS.map(drawPanel), ...legend].join("\n")}
</svg>`);
