/* global data, appendElement, appendLegend, getElement, getMaximum */
"use strict";

/** The bounds lie midway between the renditions. */
const BANDS = [
  { minMbps: 3.6, label: "4", color: "#0f9488" },
  { minMbps: 2.8, label: "3.2", color: "#7cb518" },
  { minMbps: 2, label: "2.4", color: "#e6d32e" },
  { minMbps: 1.2, label: "1.6", color: "#e9a21b" },
  { minMbps: 0.6, label: "0.8", color: "#d6336c" },
  { minMbps: 0, label: "0.4 or less", color: "#6b1d4a" },
];
const UNSCORED = { label: "no surviving phone, or not selected", color: "#b9c2ce" };
const MARGIN_M = 3;
const SEAT_SIZE_M = 0.8;
const MARK_SIZE_M = 4;
const MAX_MARK_PX = 40;

function drawMap() {
  const seats = data.blocks.flatMap((block) => block.seats);
  const [left, right, bottom, top] = [0, 1].flatMap((axis) => [
    -getMaximum(seats.map((seat) => -seat[axis])) - MARGIN_M,
    getMaximum(seats.map((seat) => seat[axis])) + MARGIN_M,
  ]);
  const canvas = getElement("map");
  const scale = canvas.width / Math.max(right - left, top - bottom);
  canvas.height = Math.ceil((top - bottom) * scale);
  const context = canvas.getContext("2d");
  const { blockMbps, stands } = data.results[getElement("width").selectedIndex];
  const stand = getElement("stand").value;
  const size = Math.max(2, SEAT_SIZE_M * scale);
  // Higher blocks cover lower ones, and the selected stand covers all others.
  const blocks = data.blocks
    .map((block, index) => ({ ...block, mbps: blockMbps[index], selected: stand === "" || block.stand === stand }))
    .sort((first, second) => first.selected - second.selected || first.zM - second.zM);
  for (const block of blocks) {
    const scored = block.selected && block.mbps !== null;
    context.fillStyle = (scored ? BANDS.find(({ minMbps }) => block.mbps >= minMbps) : UNSCORED).color;
    for (const [x, y] of block.seats) {
      context.fillRect((x - left) * scale - size / 2, (top - y) * scale - size / 2, size, size);
    }
  }
  const marksByName = new Map(stands.slice(1).map((score) => [score.name, getMark(score)]));
  context.font = `bold ${Math.min(MAX_MARK_PX, MARK_SIZE_M * scale)}px sans-serif`;
  context.textAlign = "center";
  context.textBaseline = "middle";
  context.fillStyle = getComputedStyle(canvas).getPropertyValue("--text");
  for (const block of blocks.filter(({ selected }) => selected)) {
    context.fillText(marksByName.get(block.stand), (block.xM - left) * scale, (top - block.yM) * scale);
  }
}

function appendRow(header, cells) {
  const row = appendElement(getElement("stands"), "tr");
  appendElement(row, "th", header);
  return cells.map((text) => appendElement(row, "td", text));
}

/** A question mark means that the sample cannot decide. */
function getMark({ meetsTarget, mayMeetTarget }) {
  if (meetsTarget) return "";
  return mayMeetTarget ? "?" : "✕";
}

function formatStand(score) {
  const { playedMbps, motionShare, meetsTarget } = score;
  return `${meetsTarget ? "" : `${getMark(score)}\u00a0`}${(Math.floor(playedMbps * 100) / 100).toFixed(2)} (${Math.floor(motionShare * 1000) / 10}\u00a0%)`;
}

data.conclusions.forEach((text) => appendElement(getElement("conclusions"), "li", text));
data.assumptions.forEach((text) => appendElement(getElement("assumptions"), "li", text));
appendRow("Radio", ["", ...data.results.map(({ radio }) => radio)]);
appendRow("Tower capacity per sector, Mbit/s", ["", ...data.results.map(({ sectorMbps }) => sectorMbps)]);
appendRow("Stand", ["Seats", ...data.results.map(({ widthMhz }) => `${widthMhz} MHz`)]);
data.results[0].stands.forEach(({ name, seatCount }, index) => {
  const scores = data.results.map(({ stands }) => stands[index]);
  const [, ...cells] = appendRow(name, [seatCount, ...scores.map(formatStand)]);
  cells.forEach((cell, column) => cell.classList.toggle("missed", !scores[column].mayMeetTarget));
  if (index > 0) {
    appendElement(getElement("stand"), "option", name, { value: name });
  }
});
appendRow("Simulated phones", ["", ...data.results.map(({ phoneCount }) => phoneCount)]);
appendRow("Tower traffic in the busiest second, Mbit/s", ["", ...data.results.map(({ towerPeakMbps }) => towerPeakMbps?.toFixed(1) ?? "sample too small")]);
appendRow("Promise violations", ["", ...data.results.map(({ violationCount }) => violationCount)]);
for (const { radio, widthMhz, sectorMbps, selected } of data.results) {
  appendElement(getElement("width"), "option", `${radio}, ${widthMhz} MHz, ${sectorMbps} Mbit/s per sector`).selected = selected;
}
appendLegend(getElement("seats"), [...BANDS, UNSCORED]);
getElement("seats").addEventListener("change", drawMap);
drawMap();
