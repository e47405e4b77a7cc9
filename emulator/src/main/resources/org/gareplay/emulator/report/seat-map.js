/* global appendElement, appendLegend, getMaximum */
/* exported drawSeatMap */
"use strict";

const SEAT_CLASSES = [
  { label: "not scored", variable: "--unscored" },
  { label: "all full", variable: "--full" },
  { label: "some reduced", variable: "--reduced" },
  { label: "some key-only", variable: "--key-only" },
  { label: "some skipped", variable: "--skipped" },
];

const MARK_LABELS = { head: "lost as a head", crash: "crashed" };

/** Returns the index in SEAT_CLASSES of the phone's worst outcome. */
function classifySeat({ full, reduced, keyOnly, skipped }) {
  return [full, reduced, keyOnly, skipped].findLastIndex((count) => count > 0) + 1;
}

/** Sizes the canvas and sets each seat's pixel position. */
function projectSeats(seats, canvas) {
  const size = 1200;
  const margin = 30;
  const minX = -getMaximum(seats.map((seat) => -seat.xM));
  const maxY = getMaximum(seats.map((seat) => seat.yM));
  const widthM = getMaximum(seats.map((seat) => seat.xM - minX));
  const heightM = getMaximum(seats.map((seat) => maxY - seat.yM));
  const pixelsPerM = (size - 2 * margin) / Math.max(widthM, heightM, 1);
  canvas.width = canvas.height = size;
  for (const seat of seats) {
    seat.x = size / 2 + (seat.xM - minX - widthM / 2) * pixelsPerM;
    seat.y = size / 2 + (maxY - seat.yM - heightM / 2) * pixelsPerM;
  }
  return `${widthM.toFixed(0)} m × ${heightM.toFixed(0)} m. Point at a phone for its outcomes.`;
}

/** Draws a ring around each lost head, and a cross on each phone that crashed. */
function drawMarks(parent, context, seats, radius) {
  context.strokeStyle = getComputedStyle(parent).getPropertyValue("--text");
  context.lineWidth = Math.max(1, radius / 4);
  context.beginPath();
  for (const { x, y, marks } of seats) {
    if (marks.includes("head")) {
      context.moveTo(x + radius + 4, y);
      context.arc(x, y, radius + 4, 0, 2 * Math.PI);
    }
    if (marks.includes("crash")) {
      for (const side of [-radius, radius]) {
        context.moveTo(x - side, y - radius);
        context.lineTo(x + side, y + radius);
      }
    }
  }
  context.stroke();
  const countMarks = (name) => seats.filter(({ marks }) => marks.includes(name)).length;
  if (seats.some(({ marks }) => marks.length > 0)) {
    const text = `○ ${MARK_LABELS.head}: ${countMarks("head")} · ✕ ${MARK_LABELS.crash}: ${countMarks("crash")}`;
    appendElement(parent, "p", text, { id: "mark-counts" });
  }
}

/** Draws on a canvas, because 100,000 SVG elements would freeze the page. */
function drawSeatMap(parent, rows) {
  const seats = rows.map(([xM, yM, cluster, full, keyOnly, skipped, reduced, marks], phone) => (
    { phone, xM, yM, cluster, full, reduced, keyOnly, skipped, marks: marks.split(" ").filter(Boolean) }
  ));
  const groups = SEAT_CLASSES.map(({ label, variable }, index) => {
    const members = seats.filter((seat) => classifySeat(seat) === index);
    const color = getComputedStyle(parent).getPropertyValue(variable);
    return { members, color, label: `${label}: ${members.length.toLocaleString("en")}` };
  });
  appendLegend(parent, groups.filter(({ members }) => members.length > 0));
  const canvas = appendElement(parent, "canvas", "", { role: "img", "aria-label": "Seat map" });
  const detail = appendElement(parent, "p", projectSeats(seats, canvas), { id: "seat-detail" });
  const radius = Math.min(13, Math.max(2, 220 / Math.sqrt(seats.length)));
  const context = canvas.getContext("2d");
  for (const { members, color } of groups) {
    context.fillStyle = color;
    // A rare outcome gets larger markers, so that it is visible among 40,000 phones.
    const groupRadius = Math.max(radius, Math.min(7, 50 / Math.sqrt(members.length)));
    for (const seat of members) {
      context.beginPath();
      context.arc(seat.x, seat.y, groupRadius, 0, 2 * Math.PI);
      context.fill();
    }
  }
  drawMarks(parent, context, seats, radius);
  canvas.addEventListener("pointermove", (event) => {
    const scale = canvas.width / canvas.clientWidth;
    const getDistance = ({ x, y }) => Math.hypot(x - event.offsetX * scale, y - event.offsetY * scale);
    const seat = seats.reduce((best, next) => (getDistance(next) < getDistance(best) ? next : best));
    detail.textContent =
      `Phone ${seat.phone}, cluster ${seat.cluster}, at (${seat.xM}, ${seat.yM}) m: ` +
      `${seat.full} full, ${seat.reduced} reduced, ${seat.keyOnly} key-only, ${seat.skipped} skipped` +
      seat.marks.map((mark) => `; ${MARK_LABELS[mark]}`).join("");
  });
}
