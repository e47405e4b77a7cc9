/* global data, getElement, appendElement, getMaximum, drawLineChart, drawWaitChart */
/* global isInfinite, toOutcomePoints, toTimelinePoints */
"use strict";

const { keys } = data;
const runs = data.runs.map((run) => (
  { ...run, label: run.label.includes(run.protocol) ? run.label : `${run.label} (${run.protocol})` }
));
const GOLDEN_ANGLE_DEGREES = 137.5;

function createSeries(getPoints) {
  return runs.map(({ label, report }, index) => ({
    label,
    color: `hsl(${(175 + index * GOLDEN_ANGLE_DEGREES) % 360} 70% 45%)`,
    points: getPoints(report.series ?? {}, report),
  }));
}

function drawCharts() {
  const maxX = getMaximum(runs.map(({ report }) => report.run?.duration_s ?? 1));
  const options = { maxX, height: 170, filled: false };
  const timelines = {
    outcomes: (series) => toOutcomePoints(series.outcomes),
    airtime: (series) => toTimelinePoints(series.airtime_share, 100),
    tower: (series) => toTimelinePoints(series.tower_downlink_mbps),
  };
  for (const [id, getPoints] of Object.entries(timelines)) {
    drawLineChart(getElement(id), createSeries(getPoints), options);
  }
  drawWaitChart(getElement("wait"), createSeries((series, report) => (report.scored_count === 0 ? [] : series.wait_percentiles ?? [])), options);
}

function drawTable() {
  const header = appendElement(getElement("table"), "tr");
  ["", ...runs.map(({ label }) => label)].forEach((label) => appendElement(header, "th", label));
  keys.forEach((key, index) => {
    const row = appendElement(getElement("table"), "tr");
    appendElement(row, "th", key);
    const maximum = getMaximum(runs.map(({ report }) => report[key] ?? 0)) || 1;
    for (const { report, texts } of runs) {
      const infinite = isInfinite(report, key);
      const cell = appendElement(row, "td", infinite ? "∞" : texts[index], { class: infinite ? "infinite" : "" });
      cell.style.setProperty("--bar", `${infinite ? 100 : (100 * (report[key] ?? 0)) / maximum}%`);
    }
  });
  for (const { label, report } of runs) {
    report.warnings?.forEach((text) => appendElement(getElement("warnings"), "li", `${label}: ${text}`));
  }
}

drawCharts();
drawTable();
