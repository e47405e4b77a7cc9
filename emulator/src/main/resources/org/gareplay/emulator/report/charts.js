/* exported data, getElement, drawWaitChart, isInfinite, toOutcomePoints, toTimelinePoints */
"use strict";

const data = JSON.parse(document.getElementById("data").textContent);
const CHART = { width: 580, left: 46, right: 552, top: 8, axisHeight: 22 };

/** Appends an element. Text is never parsed as markup. */
function appendElement(parent, tag, text = "", attributes = {}) {
  const namespace = tag === "svg" ? "http://www.w3.org/2000/svg" : parent.namespaceURI;
  const element = parent.appendChild(document.createElementNS(namespace, tag));
  element.textContent = text;
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

function getElement(id) {
  return document.getElementById(id);
}

/** A report writes null for a duration that never ended, and for one without samples. */
function isInfinite(report, key) {
  return key.endsWith("_ms") && report[key] === null && !report.unsampled_keys?.includes(key);
}

function getMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value), -Infinity);
}

/** Returns round values from 0 to at least `maximum`. */
function createTicks(maximum, maxIntervalCount) {
  const minStep = (maximum > 0 ? maximum : 1) / maxIntervalCount;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((value) => value >= minStep);
  const length = Math.ceil((minStep * maxIntervalCount) / step - 1e-9) + 1;
  return Array.from({ length }, (_, index) => Number((index * step).toPrecision(6)));
}

function appendLegend(parent, entries) {
  const legend = appendElement(parent, "p", "", { class: "legend" });
  for (const { label, color } of entries) {
    const entry = appendElement(legend, "span");
    appendElement(entry, "i").style.background = color;
    entry.append(label);
  }
}

/** Appends an SVG with a horizontal axis, and returns it with the axis's scale function. */
function appendPlot(parent, bottom, maxX, unit) {
  const viewBox = `0 0 ${CHART.width} ${bottom + CHART.axisHeight}`;
  const label = parent.querySelector("h2").textContent;
  const svg = appendElement(parent, "svg", "", { viewBox, role: "img", "aria-label": label });
  const scaleX = (x) => CHART.left + ((CHART.right - CHART.left) * x) / maxX;
  for (const tick of createTicks(maxX, 8).filter((value) => value <= maxX)) {
    const x = scaleX(tick);
    appendElement(svg, "line", "", { x1: x, x2: x, y1: CHART.top, y2: bottom + 4 });
    appendElement(svg, "text", `${tick} ${unit}`, { x, y: bottom + 16, "text-anchor": "middle" });
  }
  return { svg, scaleX };
}

function splitAtGaps(points) {
  const parts = [[]];
  for (const point of points) {
    if (point[1] === null) parts.push([]);
    else parts.at(-1).push(point);
  }
  return parts.filter((part) => part.length > 0);
}

/** Draws series of the form {label, color, points: [[x, y], ...]}. A y of null interrupts the line. */
function drawLineChart(parent, series, { maxX, unit = "s", height = 120, filled = true, minTopY = 0 }) {
  appendLegend(parent, series);
  const { svg, scaleX } = appendPlot(parent, height, maxX, unit);
  const ticks = createTicks(getMaximum([minTopY, ...series.flatMap(({ points }) => points.map(([, y]) => y))]), 5);
  const scaleY = (y) => height - ((height - CHART.top) * y) / ticks.at(-1);
  for (const tick of ticks) {
    const y = scaleY(tick);
    appendElement(svg, "line", "", { x1: CHART.left, x2: CHART.right, y1: y, y2: y });
    appendElement(svg, "text", tick, { x: CHART.left - 6, y: y + 4, "text-anchor": "end" });
  }
  const lines = series.flatMap(({ color, points }) => splitAtGaps(points).map((part) => ({ color, points: part })));
  for (const { color, points } of lines) {
    const line = "M" + [points[0], ...points].map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join("L");
    if (filled) {
      const area = `${line}V${height}H${scaleX(points[0][0])}Z`;
      appendElement(svg, "path", "", { d: area, fill: color, opacity: 0.12 });
    }
    const stroke = { stroke: color, "stroke-width": 2, "stroke-linecap": "round" };
    appendElement(svg, "path", "", { d: line, fill: "none", "stroke-linejoin": "round", ...stroke });
  }
}

function toTimelinePoints(values = [], factor = 1) {
  return values.map((value, second) => [second + 0.5, value * factor]);
}

/** Returns the share of the first `levelCount` of the outcomes full, reduced and key-only. */
function toOutcomePoints(rows = [], levelCount = 1) {
  return rows.map(([timeS, full, keyOnly, skipped, reduced = 0]) => {
    const playedCount = [full, reduced, keyOnly].slice(0, levelCount).reduce((sum, count) => sum + count);
    const scoredCount = full + reduced + keyOnly + skipped;
    return [timeS, scoredCount === 0 ? null : (100 * playedCount) / scoredCount];
  });
}

/**
 * Draws series whose points are [percent, ms], with null for an infinite wait. Every curve runs to the right
 * edge on a scale of 100 %, so one that never gets there lies below the others.
 */
function drawWaitChart(parent, series, options) {
  const maxX = createTicks(getMaximum(series.flatMap(({ points }) => points.map(([, ms]) => ms ?? 0))), 8).at(-1);
  const curves = series.map(({ label, color, points }) => {
    const finite = points.filter(([, ms]) => ms !== null).map(([percent, ms]) => [ms, percent]);
    const reachedPercent = finite.at(-1)?.[1] ?? 0;
    return {
      label: finite.length < points.length ? `${label}: infinite above ${reachedPercent} %` : label,
      color,
      points: points.length === 0 ? [] : [...(finite.length > 0 ? finite : [[0, 0]]), [maxX, reachedPercent]],
    };
  });
  drawLineChart(parent, curves, { ...options, maxX, minTopY: 100, unit: "ms" });
}
