// Checks a history.jsonl against the promises, and recomputes the main figures of its report.json.
// The harness's own judgements (head_lost, failover_clock) are ignored.
import {
  DEADLINE_TOLERANCE_MS,
  getSegmentKey,
  groupItems,
  hasMotion,
  hasReferenceFrames,
  hasWrongRendition,
  indexSegments,
  isOriginSilenced,
  listClipSegments,
  selectEvents,
} from "./common.js";
import { checkFailover } from "./failover-rules.js";

/** A request has no promised duration; it must be served if the run continues for this long. */
const REQUEST_TIMEOUT_MS = 25_000;
const STEADY_STATE_MS = 16_000;
const PUBLISH_LAG_LIMIT_MS = 100;

function getCaptureStartMs(capture) {
  return capture.t_ms - capture.duration_ms;
}

function getDeliveryKey(event) {
  return `phone ${event.phone} ${getSegmentKey(event)}`;
}

function getPercentile(values, share) {
  return [...values].sort((left, right) => left - right)[Math.ceil(share * values.length) - 1];
}

function listOnlineIntervals(events) {
  const intervals = [];
  const openIntervals = new Map();
  for (const event of selectEvents(events, "online", "offline")) {
    if (openIntervals.has(event.phone)) openIntervals.get(event.phone).endMs = event.t_ms;
    openIntervals.delete(event.phone);
    if (event.event === "online") {
      intervals.push({ ...event, startMs: event.t_ms, endMs: Infinity });
      openIntervals.set(event.phone, intervals.at(-1));
    }
  }
  return intervals;
}

/** Lists the phone-segments whose phone is online from the start of the group of pictures to the deadline. */
export function listScoredSegments(events, scenario) {
  const publications = indexSegments(events, "published");
  const plays = groupItems(selectEvents(events, "played"), getDeliveryKey);
  const intervals = listOnlineIntervals(events);
  const groupStartsMs = new Map();
  return selectEvents(events, "captured").flatMap((capture) => {
    if (capture.key_frame) groupStartsMs.set(capture.stream, getCaptureStartMs(capture));
    const startMs = groupStartsMs.get(capture.stream);
    if (getCaptureStartMs(capture) < 1000 * (scenario.warmup_s ?? 6)) return [];
    const publication = publications.get(getSegmentKey(capture));
    const deadlineMs = (publication ?? capture).t_ms + (scenario.playout_delay_ms ?? 2000);
    if (deadlineMs > 1000 * (scenario.duration_s ?? 60)) return [];
    return intervals
      .filter((interval) => interval.stream === capture.stream)
      .filter((interval) => interval.startMs <= startMs && interval.endMs >= deadlineMs)
      .map(({ phone, cluster }) => {
        const key = getDeliveryKey({ ...capture, phone });
        const play = plays.get(key)?.find((event) => event.t_ms <= deadlineMs + DEADLINE_TOLERANCE_MS);
        return { key, cluster, capture, publication, play, deadlineMs };
      });
  });
}

function listClipSources(events, { from }, { segment_sha256: hashes, renditions }) {
  if (!from) {
    return hashes.map((sha256, index) => ({
      sha256,
      renditions: renditions.map((rendition) => ({ sha256: rendition.segment_sha256[index] })),
    }));
  }
  const captures = selectEvents(events, "captured").filter(({ stream }) => stream === from.stream);
  return listClipSegments(captures, from.first, from.last);
}

function* checkIntegrity(events, scenario) {
  const sources = indexSegments(events, "captured");
  const publications = indexSegments(events, "published");
  for (const event of selectEvents(events, "clip_published")) {
    const settings = scenario.clips.find(({ name }) => name === event.clip);
    listClipSources(events, settings, event).forEach((source, segment) =>
      sources.set(getSegmentKey({ clip: event.clip, segment }), source),
    );
  }
  for (const event of selectEvents(events, "published", "played", "fetched")) {
    if (event.outcome === "skipped") continue;
    const top = sources.get(getSegmentKey(event));
    const source = event.rendition ? top?.renditions[event.rendition - 1] : top;
    const expected = event.outcome === "key_only" ? source?.key_sha256 : source?.sha256;
    if (!expected || event.sha256 !== expected) {
      yield ["integrity", `${event.event} ${getDeliveryKey(event)} has sha256 ${event.sha256}, expected ${expected}`];
    }
    if (hasWrongRendition(event)) {
      yield ["rendition", `${event.outcome ?? event.event} ${getDeliveryKey(event)} has rendition ${event.rendition}`];
    }
    if (event.stream && !(publications.get(getSegmentKey(event))?.t_ms <= event.t_ms)) {
      yield ["unpublished", `${getDeliveryKey(event)} was delivered before its publication`];
    }
  }
}

/** Lists the intervals in which a fault may keep one phone, or all if `phone` is undefined, from the edges. */
function listTowerFaults(events, scenario) {
  const setsTower = /tower|downlink/.test(JSON.stringify((scenario.events ?? []).map(({ values }) => values)));
  const intervals = [];
  for (const { event, action, nodes, links = [], t_ms } of selectEvents(events, "fault", "fault_ended")) {
    for (const node of nodes.length ? nodes : ["venue"]) {
      if (!/edge/.test(node) && !links.includes("tower") && !(action === "set" && setsTower)) continue;
      const key = `${action} ${links} ${node}`;
      const phone = typeof node === "number" ? node : undefined;
      if (event === "fault") intervals.push({ key, phone, startMs: t_ms, endMs: Infinity });
      else intervals.find((interval) => interval.key === key && interval.endMs === Infinity).endMs = t_ms;
    }
  }
  return intervals;
}

function* checkPlayout(events, scenario) {
  const playoutDelayMs = scenario.playout_delay_ms ?? 2000;
  const publicationsMs = selectEvents(events, "published").map(({ t_ms }) => t_ms);
  const originFaultsMs = selectEvents(events, "fault")
    .filter(({ action, nodes }) => ["crash", "pause", "cut"].includes(action) && /origin/.test(nodes))
    .map(({ t_ms }) => t_ms);
  const towerFaults = listTowerFaults(events, scenario);
  for (const { key, publication, play, deadlineMs } of listScoredSegments(events, scenario)) {
    if (publication && !play) yield ["missing-outcome", `${key} has no outcome by ${deadlineMs} ms`];
  }
  const publications = indexSegments(events, "published");
  const captures = indexSegments(events, "captured");
  const lastPlays = new Map();
  for (const event of events) {
    if (event.event === "fault" && event.action === "crash") event.nodes.forEach((node) => lastPlays.delete(node));
    const previous = lastPlays.get(event.phone);
    if (event.event === "online" && previous?.stream !== event.stream) lastPlays.delete(event.phone);
    if (event.event !== "played") continue;
    if (previous?.stream === event.stream && previous.segment >= event.segment) {
      yield ["order", `${getDeliveryKey(event)} follows segment ${previous.segment}`];
    }
    const capture = captures.get(getSegmentKey(event));
    if (hasMotion(event) && capture?.key_frame === false && !hasReferenceFrames(event, event.segment - 1, previous)) {
      yield ["reference", `${getDeliveryKey(event)} played without its reference frames`];
    }
    lastPlays.set(event.phone, event);
    const publishedMs = publications.get(getSegmentKey(event))?.t_ms;
    // Only a phone that can reach an edge can learn that a segment is not published yet.
    const isForced = () =>
      isOriginSilenced(event.t_ms, playoutDelayMs, originFaultsMs, publicationsMs) ||
      towerFaults.some(
        ({ phone, startMs, endMs }) =>
          (phone ?? event.phone) === event.phone && startMs <= event.t_ms && event.t_ms <= endMs + playoutDelayMs,
      );
    if (event.outcome === "skipped" && event.t_ms < publishedMs && !isForced()) {
      yield ["premature-skip", `${getDeliveryKey(event)} was skipped at ${event.t_ms} ms, before its publication`];
    }
    if (event.outcome === "skipped" && event.t_ms < capture?.t_ms) {
      yield ["lost-future", `${getDeliveryKey(event)} was skipped at ${event.t_ms} ms, before its capture ended`];
    }
    const deadlineMs = publishedMs + playoutDelayMs;
    if (event.outcome !== "skipped" && event.t_ms > deadlineMs + DEADLINE_TOLERANCE_MS) {
      const latenessMs = Math.round(event.t_ms - deadlineMs);
      yield ["late-play", `${getDeliveryKey(event)} played ${latenessMs} ms after its deadline`];
    }
  }
}

/** Lists the first request of each phone for each segment, and whether it was served. */
function listRequests(events) {
  const fetchedKeys = new Set(selectEvents(events, "fetched").map(getDeliveryKey));
  return [...groupItems(selectEvents(events, "requested"), getDeliveryKey)].map(([key, [request]]) => ({
    ...request,
    served: fetchedKeys.has(key),
  }));
}

/** Returns whether `request` is for a clip and its phone crashed later; a restarted phone does not repeat it. */
function isCancelledByCrash(request, events, scenario) {
  return (
    request.clip !== undefined &&
    scenario.crashCancelsClips &&
    selectEvents(events, "fault").some(
      ({ action, nodes, t_ms }) => action === "crash" && nodes.includes(request.phone) && t_ms >= request.t_ms,
    )
  );
}

function* checkDurability(events, scenario) {
  const publications = indexSegments(events, "published");
  for (const settings of scenario.clips ?? []) {
    const publication = selectEvents(events, "clip_published").find(({ clip }) => clip === settings.name);
    const count = publication?.segment_sha256.length;
    if (!publication || count !== listClipSources(events, settings, publication).length) {
      yield ["lost-clip", `clip ${settings.name} was published with ${count ?? "no"} segments`];
    }
  }
  for (const key of indexSegments(events, "captured").keys()) {
    if (!publications.has(key)) yield ["lost-capture", `${key} was never published`];
  }
  for (const request of listRequests(events)) {
    const overdue = !request.served && events.at(-1).t_ms - request.t_ms >= REQUEST_TIMEOUT_MS;
    if (overdue && !isCancelledByCrash(request, events, scenario)) {
      yield ["recovery", `${getDeliveryKey(request)}, requested at ${request.t_ms} ms, was never fetched`];
    }
  }
}

/** Requires whole segments for those that were captured in the last STEADY_STATE_MS of the feed. */
export function* checkSteadyState(events, scenario) {
  const startMs = selectEvents(events, "captured").at(-1).t_ms - STEADY_STATE_MS;
  for (const { key, capture, play } of listScoredSegments(events, scenario)) {
    if (capture.t_ms > startMs && !hasMotion(play)) {
      yield ["steady-state", `${key} has outcome ${play?.outcome}, expected full or reduced`];
    }
  }
}

/** Rejects every skip, for faults that leave a path from the camera to each phone. */
export function* checkStalls(events, scenario) {
  for (const { key, play } of listScoredSegments(events, scenario)) {
    if (play?.outcome === "skipped") yield ["stall", `${key} was skipped, expected a picture`];
  }
}

/** Returns whether the scenario's only events take heads away. Each such scenario leaves spare phones. */
export function losesOnlyHeads({ events = [] }) {
  const isDrain = (values) => values !== undefined && Object.keys(values).every((path) => path.startsWith("phones.battery"));
  const isHeadLoss = ({ action, target, values }) =>
    target?.role === "head" && (["crash", "pause", "cut", "walk"].includes(action) || isDrain(values));
  return events.length > 0 && events.every(isHeadLoss);
}

export function listFaultedNodes(events) {
  return new Set(selectEvents(events, "fault").flatMap(({ nodes }) => nodes));
}

/** Rejects every skip of a phone that no fault has affected. */
export function* checkHeadLossSkips(events, scenario) {
  const faultedNodes = listFaultedNodes(events);
  for (const { key, play } of listScoredSegments(events, scenario)) {
    if (play?.outcome === "skipped" && !faultedNodes.has(play.phone)) {
      yield ["head-loss-skip", `${key} was skipped, although only heads were lost`];
    }
  }
}

/** Requires that a clip's segments arrive in order, and that its rendition changes only at a key frame. */
function* checkClipOrder(events, scenario) {
  const lastFetches = new Map();
  for (const event of selectEvents(events, "fetched").filter(({ clip }) => clip)) {
    const previous = lastFetches.get(`${event.phone} ${event.clip}`);
    lastFetches.set(`${event.phone} ${event.clip}`, event);
    if (event.segment === 0) continue;
    const { from, segment_ms: uploadSegmentMs } = scenario.clips.find(({ name }) => name === event.clip);
    const isDependent = from
      ? listClipSources(events, { from }, {})[event.segment]?.key_frame === false
      : (event.segment * (uploadSegmentMs ?? 2000)) % 2000 !== 0;
    if (previous?.segment !== event.segment - 1 || (isDependent && previous.rendition !== event.rendition)) {
      yield ["clip-order", `${getDeliveryKey(event)} follows ${previous?.segment} in rendition ${previous?.rendition}`];
    }
  }
}

function getPlayedMbps({ capture, play }) {
  if (!hasMotion(play)) return 0;
  const { bytes } = play.rendition ? capture.renditions[play.rendition - 1] : capture;
  return (8 * bytes) / (1000 * capture.duration_ms);
}

export function computeFigures(events, scenario) {
  const scored = listScoredSegments(events, scenario);
  const getShare = (items, predicate) => items.filter(predicate).length / items.length;
  const isFull = ({ play }) => play?.outcome === "full";
  const waitsMs = scored.map((item) => (hasMotion(item.play) ? item.play.t_ms - item.capture.t_ms : Infinity));
  const publications = indexSegments(events, "published");
  const lagsMs = selectEvents(events, "captured")
    .filter((capture) => getCaptureStartMs(capture) >= 1000 * (scenario.warmup_s ?? 6))
    .map((capture) => (publications.get(getSegmentKey(capture))?.t_ms ?? Infinity) - capture.t_ms);
  const clusters = [...groupItems(scored, ({ cluster }) => cluster).values()];
  const requests = listRequests(events);
  return {
    scored_count: scored.length,
    full_share: getShare(scored, isFull),
    motion_share: getShare(scored, ({ play }) => hasMotion(play)),
    key_share: getShare(scored, ({ play }) => play && play.outcome !== "skipped"),
    worst_cluster_full_share: Math.min(...clusters.map((items) => getShare(items, isFull))),
    worst_cluster_motion_share: Math.min(...clusters.map((items) => getShare(items, ({ play }) => hasMotion(play)))),
    played_mbps: scored.reduce((sum, item) => sum + getPlayedMbps(item), 0) / scored.length,
    wait_p50_ms: getPercentile(waitsMs, 0.5),
    wait_p99_ms: getPercentile(waitsMs, 0.99),
    publish_lag_p99_ms: getPercentile(lagsMs, 0.99),
    recovered_share: getShare(
      requests.filter(({ stream }) => stream),
      ({ served }) => served,
    ),
    clip_complete_share: getShare(
      requests.filter(({ clip }) => clip),
      ({ served }) => served,
    ),
  };
}

function* checkReport(events, scenario, report) {
  for (const [name, expected] of Object.entries(computeFigures(events, scenario))) {
    const actual = report[name] ?? NaN;
    if (report[name] === null && !Number.isFinite(expected)) continue;
    // The report's times come from histograms with three significant digits.
    const tolerance = name.endsWith("_ms") ? 0.1 + 0.002 * Math.min(actual, expected) : 1e-6;
    if (actual !== expected && !(Math.abs(actual - expected) <= tolerance)) {
      yield ["report", `${name} is ${actual}, expected ${expected}`];
    }
  }
  const hasOriginFault = /origin|camera/.test(JSON.stringify([scenario.origin, scenario.events]));
  if (!hasOriginFault && !(report.publish_lag_p99_ms <= PUBLISH_LAG_LIMIT_MS)) {
    yield ["publish-lag", `publish_lag_p99_ms is ${report.publish_lag_p99_ms}, expected at most 100`];
  }
  if (report.tower_collapses !== 0) yield ["tower", `tower_collapses is ${report.tower_collapses}, expected 0`];
}

/** Returns all violations as [rule, message]. */
export function checkHistory(events, scenario, report) {
  return [checkIntegrity, checkPlayout, checkClipOrder, checkDurability, checkFailover, checkReport].flatMap(
    (checkRule) => [...checkRule(events, scenario, report)],
  );
}
