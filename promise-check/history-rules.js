// Checks a history.jsonl against the promises, and recomputes the main figures of its report.json.
// The harness's own judgements (head_lost, failover_clock) are ignored.
import {
  DEADLINE_TOLERANCE_MS,
  FAILOVER_LIMIT_MS,
  getSegmentKey,
  groupItems,
  indexSegments,
  selectEvents,
} from "./common.js";


/** A request has no promised duration; it must be served if the run continues for this long. */
const REQUEST_TIMEOUT_MS = 25_000;
const STEADY_STATE_MS = 16_000;

function getCaptureStartMs(capture) {
  return capture.t_ms - capture.duration_ms;
}

function hasMotion(play) {
  return play?.outcome === "full" || play?.outcome === "reduced";
}

function getDeliveryKey(event) {
  return `phone ${event.phone} ${getSegmentKey(event)}`;
}

function getPercentile(values, share) {
  return values.toSorted((left, right) => left - right)[Math.ceil(share * values.length) - 1];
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

function* checkIntegrity(events, scenario) {
  const sources = indexSegments(events, "captured");
  const publications = indexSegments(events, "published");
  for (const { clip, segment_sha256: hashes, renditions } of selectEvents(events, "clip_published")) {
    const { from } = scenario.clips.find(({ name }) => name === clip);
    hashes.forEach((sha256, segment) => {
      const source = from
        ? [...sources.values()].find((capture) => capture?.stream === from.stream && capture.sha256 === sha256)
        : { sha256, renditions: renditions.map((rendition) => ({ sha256: rendition.segment_sha256[segment] })) };
      sources.set(getSegmentKey({ clip, segment }), source);
    });
  }
  for (const event of selectEvents(events, "published", "played", "fetched")) {
    if (event.outcome === "skipped") continue;
    const top = sources.get(getSegmentKey(event));
    const source = event.rendition ? top?.renditions[event.rendition - 1] : top;
    const expected = event.outcome === "key_only" ? source?.key_sha256 : source?.sha256;
    if (!expected || event.sha256 !== expected) {
      yield ["integrity", `${event.event} ${getDeliveryKey(event)} has sha256 ${event.sha256}, expected ${expected}`];
    }
    if (event.stream && !(publications.get(getSegmentKey(event))?.t_ms <= event.t_ms)) {
      yield ["unpublished", `${getDeliveryKey(event)} was delivered before its publication`];
    }
  }
}

function* checkPlayout(events, scenario) {
  // Only a phone that can reach an edge can learn that a segment is not published yet.
  const alwaysConnected = !/tower|edge|downlink/.test(JSON.stringify(scenario.events ?? []));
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
    const hasReference =
      hasMotion(previous) && previous.segment === event.segment - 1 && previous.rendition === event.rendition;
    if (hasMotion(event) && captures.get(getSegmentKey(event))?.key_frame === false && !hasReference) {
      yield ["reference", `${getDeliveryKey(event)} played without its reference frames`];
    }
    lastPlays.set(event.phone, event);
    const publishedMs = publications.get(getSegmentKey(event))?.t_ms;
    if (alwaysConnected && event.outcome === "skipped" && event.t_ms < publishedMs) {
      yield ["premature-skip", `${getDeliveryKey(event)} was skipped at ${event.t_ms} ms, before its publication`];
    }
    const deadlineMs = publishedMs + (scenario.playout_delay_ms ?? 2000);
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

/** Pairs each head that the scenario disables with the head_started that replaces it. */
function listFailovers(events, scenario) {
  const headFaults = (scenario.events ?? []).filter(
    ({ action, target }) => target?.role === "head" && ["crash", "pause", "cut"].includes(action),
  );
  const headClusters = new Map();
  const failovers = [];
  for (const event of selectEvents(events, "fault", "head_started")) {
    if (event.event === "head_started") {
      headClusters.set(event.phone, event.cluster);
      const failover = failovers.find(
        ({ phone, durationMs }) => phone === event.replaces && durationMs === Infinity,
      );
      if (failover) failover.durationMs = event.t_ms - failover.fault.t_ms;
    } else if (
      headFaults.some(({ at_s, action }) => action === event.action && Math.abs(1000 * at_s - event.t_ms) < 100)
    ) {
      for (const phone of event.nodes.filter((node) => headClusters.has(node))) {
        failovers.push({ phone, cluster: headClusters.get(phone), fault: event, durationMs: Infinity });
        headClusters.delete(phone);
      }
    }
  }
  return failovers;
}

function* checkFailover(events, scenario) {
  for (const { phone, fault, durationMs } of listFailovers(events, scenario)) {
    if (durationMs > FAILOVER_LIMIT_MS) {
      const cause = [fault.action, ...(fault.links ?? [])].join(" ");
      yield [
        "failover",
        `head ${phone} (${cause} at ${fault.t_ms} ms) was replaced after ${Math.round(durationMs)} ms`,
      ];
    }
  }
}

/** Requires full playback of the segments that were captured in the last STEADY_STATE_MS of the feed. */
export function* checkSteadyState(events, scenario) {
  const startMs = selectEvents(events, "captured").at(-1).t_ms - STEADY_STATE_MS;
  for (const { key, capture, play } of listScoredSegments(events, scenario)) {
    if (capture.t_ms > startMs && play?.outcome !== "full") {
      yield ["steady-state", `${key} has outcome ${play?.outcome}, expected full`];
    }
  }
}

/** Rejects every skip, because one frame ends a failover even if the cluster receives no video. */
export function* checkStalls(events, scenario) {
  for (const { key, play } of listScoredSegments(events, scenario)) {
    if (play?.outcome === "skipped") yield ["stall", `${key} was skipped, expected full or key_only`];
  }
}

export function getMaxFailoverMs(events, scenario) {
  return Math.max(0, ...listFailovers(events, scenario).map(({ durationMs }) => durationMs));
}

export function computeFigures(events, scenario) {
  const scored = listScoredSegments(events, scenario);
  const getShare = (items, predicate) => (items.length ? items.filter(predicate).length / items.length : 1);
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
    const actual = report[name] === null ? Infinity : report[name];
    // The report's times come from histograms with three significant digits.
    const tolerance = name.endsWith("_ms") ? 0.1 + 0.002 * Math.min(actual, expected) : 1e-6;
    if (actual !== expected && !(Math.abs(actual - expected) <= tolerance)) {
      yield ["report", `${name} is ${actual}, expected ${expected}`];
    }
  }
  if (report.tower_collapses !== 0) yield ["tower", `tower_collapses is ${report.tower_collapses}, expected 0`];
}

/** Returns all violations as [rule, message]. */
export function checkHistory(events, scenario, report) {
  return [checkIntegrity, checkPlayout, checkDurability, checkFailover, checkReport].flatMap((checkRule) => [
    ...checkRule(events, scenario, report),
  ]);
}
