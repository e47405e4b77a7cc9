import { getElement } from './elements.js';
import { formatShare, getOutcomeShare } from './outcomes.js';

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const HEALTHY_SHARE = 0.99;
const HEAD_MARK_COUNT = 5;
let measuredBlocks;
let blockRadiusM;

function createCircle(className, x, y, radius, tooltip = '') {
  const circle = document.createElementNS(SVG_NAMESPACE, 'circle');
  Object.entries({ class: className, cx: x, cy: -y, r: radius }).forEach(([name, value]) => circle.setAttribute(name, value));
  circle.append(Object.assign(document.createElementNS(SVG_NAMESPACE, 'title'), { textContent: tooltip }));
  return circle;
}

function getBounds(points) {
  const [xs, ys] = [points.map((point) => point.x), points.map((point) => -point.y)];
  const [left, top] = [Math.min(...xs), Math.min(...ys)];
  return { left, top, width: Math.max(...xs) - left, height: Math.max(...ys) - top };
}

/** Keeps unchanged circles, so that an open tooltip stays. */
function showCircles({ left, top, width, height }, marginM, circles) {
  const map = getElement('seat-map');
  map.setAttribute('viewBox', `${left - marginM} ${top - marginM} ${width + 2 * marginM} ${height + 2 * marginM}`);
  const previous = [...map.children];
  circles.forEach((circle, index) => {
    if (index >= previous.length) map.append(circle);
    else if (!previous[index].isEqualNode(circle)) previous[index].replaceWith(circle);
  });
  previous.slice(circles.length).forEach((circle) => circle.remove());
}

/** Draws every phone; only an emulated venue knows their positions. */
export function drawSeats(seats) {
  const bounds = getBounds(seats);
  const radiusM = Math.max(bounds.width, bounds.height, 1) / Math.max(60, 7 * Math.sqrt(seats.length));
  const headsLast = [...seats.entries()].sort(([, first], [, second]) => first.head - second.head);
  const circles = headsLast.map(([phoneId, seat]) => {
    const state = seat.online ? (seat.outcome?.toLowerCase() ?? 'idle') : 'offline';
    const role = seat.head && seat.online ? 'head' : 'member';
    return createCircle(`${state} ${role}`, seat.x, seat.y, role === 'head' ? 1.6 * radiusM : radiusM, `Phone ${phoneId}: ${role}, ${state}`);
  });
  showCircles(bounds, 3 * radiusM, circles);
}

/** Returns the median distance from a block to its nearest neighbour, or 1 for a single block. */
function measureSpacingM(points) {
  const distances = points.map((point) => Math.min(...points.map((other) => Math.hypot(point.x - other.x, point.y - other.y) || Infinity)));
  const median = distances.sort((first, second) => first - second)[distances.length >> 1];
  return Number.isFinite(median) ? median : 1;
}

function classifyBlock(playback) {
  const fullShare = getOutcomeShare(playback, 'full');
  if (fullShare === null) return 'idle';
  if (fullShare >= HEALTHY_SHARE) return 'full';
  if (getOutcomeShare(playback, 'full', 'reduced') >= HEALTHY_SHARE) return 'reduced';
  return playback.key_only >= playback.skipped ? 'key_only' : 'skipped';
}

function createBlock({ x, y }, block, report) {
  if (!report) return [createCircle('offline', x, y, blockRadiusM, `Block ${block}: no phones`)];
  const tooltip =
    `Block ${block}: ${report.phone_count} phones, ${report.head_count} heads, ` +
    `${formatShare(getOutcomeShare(report.playback, 'full'))} full, ` +
    `${report.rate_mbps} Mbit/s modulation, ${formatShare(report.airtime_demand)} airtime demand`;
  const headMarks = Array.from({ length: report.head_count }, (_, index) => {
    const angle = (2 * Math.PI * index) / HEAD_MARK_COUNT;
    return createCircle('head-mark', x + 0.5 * blockRadiusM * Math.sin(angle), y + 0.5 * blockRadiusM * Math.cos(angle), 0.14 * blockRadiusM);
  });
  return [createCircle(classifyBlock(report.playback), x, y, blockRadiusM, tooltip), ...headMarks];
}

/** Draws every seat block, with one mark for each head. */
export function drawBlocks(venueBlocks, reports) {
  const points = venueBlocks.map((block) => ({ x: block.x_m, y: block.y_m }));
  if (measuredBlocks !== venueBlocks) blockRadiusM = 0.47 * measureSpacingM(points);
  measuredBlocks = venueBlocks;
  // During a failover two edges report the same block; the one with more phones is shown.
  const reportsByBlock = new Map(reports.toSorted((first, second) => first.phone_count - second.phone_count).map((report) => [report.block, report]));
  showCircles(getBounds(points), 2 * blockRadiusM, points.flatMap((point, block) => createBlock(point, block, reportsByBlock.get(block))));
}
