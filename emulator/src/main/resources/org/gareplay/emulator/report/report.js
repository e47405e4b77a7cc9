/* global data, getElement, appendElement, getMaximum, drawLineChart, drawWaitChart */
/* global CHART, appendPlot, drawSeatMap, isInfinite, toOutcomePoints, toTimelinePoints */
"use strict";

const { report, figures, seats } = data;
const { run, series } = report;

function formatPercent(share, decimalCount) {
  const scale = 10 ** decimalCount;
  return share === null ? "n/a" : `${Math.floor(share * 100 * scale + 1e-7) / scale} %`;
}

function formatDuration(key) {
  if (isInfinite(report, key)) return "∞";
  return report[key] === null ? "n/a" : `${Math.round(report[key])} ms`;
}

function drawHeader() {
  getElement("description").textContent =
    `${run.protocol} · ${report.phone_count.toLocaleString("en")} phones in ${run.cluster_count} ` +
    `cluster${run.cluster_count === 1 ? "" : "s"} · ${run.width_mhz} MHz · ${run.duration_s} s · ` +
    `${run.driver}, seed ${run.seed}`;
  for (const [promise, count] of Object.entries(report.violation_counts)) {
    const text = count === 0 ? `✓ ${promise}` : `✗ ${promise}: ${count}`;
    appendElement(getElement("promises"), "span", text, { class: count ? "badge broken" : "badge" });
  }
  const problems = [
    ...report.findings,
    ...report.warnings.map((warning) => `Warning: ${warning}`),
    ...report.violations.map((entry) => `${entry.promise} at ${entry.t_ms} ms: ${entry.message}`),
  ];
  getElement("problems").hidden = problems.length === 0;
  problems.forEach((problem) => appendElement(getElement("problem-list"), "li", problem));
}

function drawFigures() {
  const tiles = {
    "Full quality": formatPercent(report.full_share, 3),
    "Moving video": formatPercent(report.motion_share, 3),
    "Played Mbit/s": report.played_mbps?.toFixed(2) ?? "n/a",
    "Worst cluster": formatPercent(report.worst_cluster_full_share, 3),
    "Wait, p99": formatDuration("wait_p99_ms"),
    "Tower copies": report.tower_copies?.toFixed(2) ?? "n/a",
    Collisions: formatPercent(report.collision_share, 2),
    "Control airtime": formatPercent(report.control_airtime_share, 2),
  };
  for (const [label, text] of Object.entries(tiles)) {
    const tile = appendElement(getElement("tiles"), "section");
    appendElement(tile, "p", label);
    appendElement(tile, "strong", text);
  }
  for (const [key, text] of Object.entries(figures)) {
    const row = appendElement(getElement("figures"), "div");
    [key, isInfinite(report, key) ? "∞" : text].forEach((cell) => appendElement(row, "span", cell));
  }
  getElement("scenario").textContent = JSON.stringify(run.scenario, null, 2);
}

function drawLostHeads(svg, scaleX, y) {
  for (const [timeS, count] of series.lost_heads) {
    const marker = appendElement(svg, "circle", "", { cx: scaleX(timeS), cy: y - 4, r: 4, fill: "var(--text)" });
    appendElement(marker, "title", `${count} lost at ${timeS} s`);
  }
  const totalCount = series.lost_heads.reduce((sum, [, count]) => sum + count, 0);
  if (totalCount > 0) appendElement(svg, "text", `lost heads (${totalCount})`, { x: 0, y });
}

/** Draws one row per action; the height of a bar is the number of affected nodes. */
function drawFaultChart(parent) {
  const rowHeight = 22;
  const actions = Object.entries(series.faults);
  if (actions.length === 0) {
    appendElement(parent, "p", "This run has no faults.");
    return;
  }
  const rowCount = actions.length + (series.lost_heads.length > 0 ? 1 : 0);
  const { svg, scaleX } = appendPlot(parent, CHART.top + rowHeight * rowCount, run.duration_s, "s");
  drawLostHeads(svg, scaleX, CHART.top + rowHeight * rowCount - 7);
  actions.forEach(([action, steps], row) => {
    const bottom = CHART.top + rowHeight * (row + 1) - 2;
    const maxCount = Math.max(1, getMaximum(steps.map(([, count]) => count)));
    steps.forEach(([startS, count], index) => {
      const width = Math.max(1, scaleX(steps[index + 1]?.[0] ?? run.duration_s) - scaleX(startS));
      const height = count > 0 ? 3 + ((rowHeight - 7) * count) / maxCount : 0;
      const box = { x: scaleX(startS), y: bottom - height, width, height };
      const bar = appendElement(svg, "rect", "", { ...box, fill: "var(--skipped)", opacity: 0.4 });
      appendElement(bar, "title", `${action}: ${count} from ${startS} s`);
    });
    appendElement(svg, "text", `${action} (${maxCount})`, { x: 0, y: bottom - 5 });
  });
}

function drawCharts() {
  const options = { maxX: run.duration_s };
  drawLineChart(getElement("outcomes"), [
    { label: "at least the key layer", color: "var(--key-only)", points: toOutcomePoints(series.outcomes, 3) },
    { label: "moving video", color: "var(--reduced)", points: toOutcomePoints(series.outcomes, 2) },
    { label: "full", color: "var(--full)", points: toOutcomePoints(series.outcomes) },
  ], options);
  drawLineChart(getElement("airtime"), [
    { label: "all frames", color: "var(--primary)", points: toTimelinePoints(series.airtime_share, 100) },
    { label: "control", color: "var(--key-only)", points: toTimelinePoints(series.control_airtime_share, 100) },
  ], options);
  drawLineChart(getElement("tower"), [
    { label: "downlink", color: "var(--primary)", points: toTimelinePoints(series.tower_downlink_mbps) },
    { label: "uplink", color: "var(--key-only)", points: toTimelinePoints(series.tower_uplink_mbps) },
  ], options);
  const points = report.scored_count === 0 ? [] : series.wait_percentiles;
  const label = "played with motion within this time after the end of the capture";
  drawWaitChart(getElement("wait"), [{ label, color: "var(--full)", points }]);
  drawFaultChart(getElement("faults"));
}

drawHeader();
drawFigures();
drawSeatMap(getElement("seats"), seats);
drawCharts();
