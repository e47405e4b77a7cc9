// Checks the record of a run of real processes. All times are from the one host's wall clock.
import {
  DEADLINE_TOLERANCE_MS,
  FAILOVER_LIMIT_MS,
  findEvent,
  getSegmentKey,
  groupItems,
  hasMotion,
  hasReferenceFrames,
  hasWrongRendition,
  indexSegments,
  isOriginSilenced,
  listClipSegments,
  MIN_HEAD_SHARE,
  selectEvents,
} from "./common.js";

const PLAYOUT_DELAY_MS = 2000;
/** As in docs/results.md, deadlines do not apply to the first 6 s. */
const WARMUP_MS = 6000;
/** A publisher is served through a follower within this time. */
const REROUTE_LIMIT_MS = 1000;
const OFFSET_WINDOW_MS = 20_000;
/** The origin publishes and acknowledges a segment at most this long before the time that its deadline assumes. */
const MAX_EARLINESS_MS = 50;
/** Edges send four timelines per playout delay. A phone asks for the newest one only just before it would skip. */
const TIMELINE_INTERVAL_MS = PLAYOUT_DELAY_MS / 4;
const CAMERA_RETURN_LIMIT_MS = 5000;
/** The documents promise no duration for these, so the values are this checker's own. */
export const WITHDRAWAL_TIMEOUT_MS = 20_000;
export const RECONNECT_TIMEOUT_MS = 10_000;

function describeDelivery(event) {
  return `${event.node} ${event.event} ${getSegmentKey(event)} at ${event.t_ms}`;
}

function selectAcknowledged(events, type) {
  return selectEvents(events, type).filter(({ status }) => status === 200);
}

/** Returns the time of the first fault of `node` after `timeMs`, or else the end of the record. */
function getNextFaultMs(events, node, timeMs) {
  return (
    events.find((event) => event.event === "fault" && event.node === node && event.t_ms >= timeMs) ?? events.at(-1)
  ).t_ms;
}

export function* checkCompletion(events) {
  if (!selectEvents(events, "ended").length) yield ["incomplete", "the recorder did not finish"];
  for (const { node, cause } of selectEvents(events, "failed")) yield ["failure", `${node}: ${cause}`];
}

/** Returns the host's time of an acknowledgement minus the match time of that publication. */
function getAcknowledgementLagMs({ t_ms, deadline_ms }) {
  return t_ms - (deadline_ms - PLAYOUT_DELAY_MS);
}

/**
 * Returns a function that converts match time to the host's clock, by the fastest tenth of the acknowledgements that
 * follow within OFFSET_WINDOW_MS. The very fastest can be MAX_EARLINESS_MS early, so it only gives an upper bound.
 * Match time starts equal to the host's clock, and jumps forward when all servers restart.
 */
function createTimeConverter(events) {
  const saved = selectEvents(events, "saved");
  return (matchMs) => {
    const isNear = ({ deadline_ms }) => deadline_ms >= matchMs && deadline_ms <= matchMs + OFFSET_WINDOW_MS;
    const near = saved.filter(isNear);
    const samples = near.length ? near : saved.filter(({ deadline_ms }) => deadline_ms < matchMs).slice(-8);
    const lagsMs = samples.map(getAcknowledgementLagMs).sort((left, right) => left - right);
    if (!lagsMs.length) return Infinity;
    return matchMs + Math.min(lagsMs[Math.floor(lagsMs.length / 10)], lagsMs[0] + MAX_EARLINESS_MS);
  };
}

/** Lists the stream's segments in order, with their times on the host's clock. */
function listSegments(events) {
  const convertTime = createTimeConverter(events);
  const saved = indexSegments(events, "saved");
  const listed = indexSegments(events, "manifest");
  const downloads = indexSegments(selectAcknowledged(events, "served"), "served");
  let groupStartMs;
  // A killed publisher may miss an acknowledgement; then only the replicas list the segment.
  return [...new Map([...listed, ...saved])]
    .sort(([, left], [, right]) => left.segment - right.segment)
    .map(([key, { segment, captured_at_ms, duration_ms, deadline_ms }], index, entries) => {
      const capturedMs = convertTime(captured_at_ms);
      const keyFrame = downloads.get(key)?.key_frame ?? true;
      if (keyFrame) groupStartMs = capturedMs - duration_ms;
      const times = { capturedMs, groupStartMs, deadlineMs: convertTime(deadline_ms), savedMs: saved.get(key)?.t_ms };
      return { stream: "live", segment, predecessor: entries[index - 1]?.[1].segment, key_frame: keyFrame, ...times };
    });
}

/** Maps each clip's name to its segments. */
function indexClips(events) {
  const segments = listSegments(events);
  const cuts = selectEvents(events, "cut");
  return new Map(cuts.map(({ clip, first, last }) => [clip, listClipSegments(segments, first, last)]));
}

export function* checkIntegrity(events) {
  // The publisher prints only the top rendition's hashes. For the others, the first listing is the reference.
  const references = groupItems(
    selectEvents(events, "saved", "manifest"),
    ({ segment, rendition }) => `${segment}/${rendition ?? 0}`,
  );
  const clips = indexClips(events);
  const deliveries = selectEvents(events, "saved", "manifest", "played", "fetched");
  for (const event of deliveries.concat(selectAcknowledged(events, "served"))) {
    if (event.outcome === "skipped") continue;
    const segment = event.clip ? clips.get(event.clip)[event.segment]?.segment : event.segment;
    const reference = references.get(`${segment}/${event.rendition ?? 0}`)?.[0];
    const expected = reference?.[event.outcome === "key_only" ? "key_sha256" : "sha256"];
    if (event.sha256 !== expected) {
      yield ["integrity", `${describeDelivery(event)}: sha256 ${event.sha256}, expected ${expected}`];
    }
    if (hasWrongRendition(event)) yield ["rendition", `${describeDelivery(event)} has rendition ${event.rendition}`];
  }
  for (const event of selectEvents(events, "unused").filter(({ segment }) => references.has(`${segment}/0`))) {
    yield ["false-gap", `${describeDelivery(event)}, but that segment is saved`];
  }
}

export function* checkSegmentDurability(events) {
  // The workload requests only segments that were acknowledged before the request.
  for (const event of selectEvents(events, "served").filter(({ final, status }) => !final && status === 404)) {
    yield ["false-404", `${describeDelivery(event)}: status 404 for an acknowledged segment`];
  }
  const downloads = selectEvents(events, "served").filter(({ final }) => final);
  for (const event of downloads.filter(({ status }) => status !== 200)) {
    yield ["lost-segment", `${describeDelivery(event)}: status ${event.status}`];
  }
  const copies = [...groupItems(downloads, ({ node, rendition }) => `${node} rendition ${rendition}`)];
  const manifests = indexSegments(events, "manifest");
  const describeCopy = (copy) => copy.map(({ segment, sequences }) => `${segment}:${sequences}`).join();
  for (const [name, copy] of copies) {
    if (describeCopy(copy) !== describeCopy(copies[0][1])) {
      yield ["lost-segment", `${name} has other segments or fragments than ${copies[0][0]}`];
    }
    // A fragment's number is its start in the camera's milliseconds, so a jump is lost or repeated video.
    let expected = copy[0].sequences[0];
    for (const event of copy) {
      const [sequence] = event.sequences;
      if (sequence !== copy[0].sequences[0] && !(Math.abs(sequence - expected) <= 1)) {
        yield ["continuity", `${describeDelivery(event)} starts with fragment ${sequence}, expected ${expected}`];
      }
      expected = sequence + manifests.get(getSegmentKey(event))?.duration_ms;
    }
  }
}

function* checkCatchUp(events) {
  const starts = selectEvents(events, "started");
  const saved = selectEvents(events, "saved");
  for (const { node, segment, t_ms, sent_ms } of selectEvents(events, "listed")) {
    const start = starts.findLast((event) => event.node === node && event.t_ms < sent_ms);
    const missing = saved.find((event) => event.t_ms < start.t_ms && event.segment > segment);
    if (missing) yield ["stale-read", `${node} (${start.disk} disk) lacked segment ${missing.segment} at ${t_ms}`];
  }
}

/** Requires that match time neither runs ahead of the host's clock nor falls behind it, and that skew is reported. */
export function* checkMatchTime(events) {
  const saved = selectEvents(events, "saved");
  const stoppedMs = findEvent(events, { event: "servers_stopped" }).t_ms ?? Infinity;
  for (const event of saved.filter(({ t_ms }) => t_ms < stoppedMs)) {
    const leadMs = -getAcknowledgementLagMs(event);
    if (leadMs > DEADLINE_TOLERANCE_MS) yield ["match-time", `${describeDelivery(event)}: ${leadMs} ms ahead`];
  }
  for (const { t_ms: endMs } of selectEvents(events, "tolerated", "ended")) {
    const recent = saved.filter(({ t_ms }) => t_ms < endMs).slice(-3);
    const lagMs = Math.min(...recent.map(getAcknowledgementLagMs));
    if (lagMs > DEADLINE_TOLERANCE_MS) yield ["match-time", `match time was ${lagMs} ms behind at ${endMs}`];
  }
  for (const { node, status_output: output } of selectEvents(events, "skew_queried")) {
    if (!new RegExp(`${node.replace("-", ".?")}.*clock`, "i").test(output)) {
      yield ["skew", `status did not report the clock of ${node}`];
    }
  }
}

/** Requires publication and playback to continue during the faults that leave a healthy path. */
function* checkToleratedFaults(events) {
  const segments = listSegments(events);
  const scored = listScoredSegments(events);
  const { segment_ms: segmentMs } = findEvent(events, { event: "configured" });
  // The capture times of video that is spooled across a jump of match time are estimates, and can precede the outage.
  const stoppedMs = findEvent(events, { event: "servers_stopped" }).t_ms ?? Infinity;
  const lastSegment = selectEvents(events, "saved").findLast(({ t_ms }) => t_ms < stoppedMs)?.segment;
  for (const { start_ms: startMs, t_ms: endMs, step } of selectEvents(events, "tolerated")) {
    const isAffected = ({ segment, capturedMs }) =>
      segment <= lastSegment && capturedMs >= startMs && capturedMs <= endMs;
    const affected = segments.filter(isAffected);
    const savedCount = affected.filter(({ savedMs, capturedMs }) => savedMs - capturedMs <= REROUTE_LIMIT_MS).length;
    const expectedCount = Math.max(affected.length, Math.floor((endMs - startMs) / segmentMs) - 1);
    if (savedCount < expectedCount) {
      yield ["publish-lag", `${savedCount} of ${expectedCount} segments were saved in time during ${step}`];
    }
    for (const { node, item } of scored.filter(({ item, play }) => isAffected(item) && play?.outcome === "skipped")) {
      yield ["stall", `${node} skipped segment ${item.segment} during ${step}`];
    }
  }
  for (const start of selectEvents(events, "started").filter(({ node }) => node === "camera").slice(1)) {
    const segment = selectEvents(events, "relayed").find(({ captured_at_ms }) => captured_at_ms > start.t_ms);
    if (!(segment?.t_ms - start.t_ms <= CAMERA_RETURN_LIMIT_MS + segmentMs)) {
      yield ["reconnect", `the first segment came ${segment?.t_ms - start.t_ms} ms after the camera's return`];
    }
  }
}

function* checkClips(events) {
  const withdrawals = new Map(selectEvents(events, "withdrawn").map((event) => [event.clip, event]));
  const audits = groupItems(selectEvents(events, "audited"), ({ clip }) => clip);
  for (const [type, state] of [
    ["cut", "published"],
    ["withdrawn", "withdrawn"],
  ]) {
    for (const { node, clip, read_status, read_state } of selectAcknowledged(events, type)) {
      if (read_status === 404 || (read_status === 200 && read_state !== state)) {
        yield ["read-own-write", `${node} shows ${clip} as ${read_state}, expected ${state}`];
      }
    }
  }
  for (const { clip, status } of selectEvents(events, "cut")) {
    const withdrawal = withdrawals.get(clip);
    // An unacknowledged change may have taken effect, but then on all replicas.
    let expected = audits.get(clip)?.[0].state;
    if ((withdrawal?.status ?? status) === 200) expected = withdrawal ? "withdrawn" : "published";
    for (const { node, state, intact } of audits.get(clip) ?? []) {
      if (state !== expected || intact === false)
        yield ["lost-clip", `${node} has ${clip} as ${state} (intact: ${intact}), expected ${expected}`];
    }
  }
  for (const event of selectEvents(events, "fetched")) {
    const withdrawal = withdrawals.get(event.clip);
    if (withdrawal?.status === 200 && event.t_ms > withdrawal.t_ms + WITHDRAWAL_TIMEOUT_MS) {
      yield ["withdrawn-play", `${describeDelivery(event)}, ${event.t_ms - withdrawal.t_ms} ms after the withdrawal`];
    }
  }
}

/** Compares each phone's catalogue at the end with the origin's. */
function* checkCatalogues(events) {
  const states = new Map(selectEvents(events, "audited").map(({ clip, state }) => [clip, state]));
  // Phones follow only the newest 64 entries, and a clip takes up to two.
  const recentClips = [...states.keys()].slice(-28);
  for (const [node, group] of groupItems(selectEvents(events, "started", "catalogue"), (event) => event.node)) {
    if (!node.startsWith("phone")) continue;
    const entries = group.slice(group.findLastIndex(({ event }) => event === "started") + 1);
    const listed = new Map(entries.map(({ clip, withdrawn }) => [clip, !withdrawn]));
    for (const [clip, state] of states) {
      if (listed.get(clip) ? state !== "published" : state === "published" && recentClips.includes(clip)) {
        yield ["catalogue", `${node} ${listed.get(clip) ? "lists" : "lacks"} ${clip}, which is ${state}`];
      }
    }
  }
}

/** Lists the unserved requests that no later SIGKILL of the phone and no withdrawal has cancelled. */
export function listPendingRequests(events) {
  const withdrawnClips = new Set(selectEvents(events, "withdrawn").map(({ clip }) => clip));
  const fetches = groupItems(selectEvents(events, "fetched", "unused"), getSegmentKey);
  const clips = indexClips(events);
  const kills = events.filter(({ signal }) => signal === "SIGKILL");
  return selectEvents(events, "requested").filter((request) => {
    const key = getSegmentKey(request.clip ? { ...request, segment: clips.get(request.clip).length - 1 } : request);
    const followsRequest = ({ node, t_ms }) => node === request.node && t_ms >= request.t_ms;
    return (
      !withdrawnClips.has(request.clip) &&
      !kills.some(followsRequest) &&
      !fetches.get(key)?.some(followsRequest)
    );
  });
}

function* checkRecovery(events) {
  for (const request of listPendingRequests(events))
    yield ["recovery", `${describeDelivery(request)} was never served`];
}

/** Lists the segments from the start of whose group of pictures to whose deadline a phone ran without a fault. */
export function listScoredSegments(events) {
  const plays = groupItems(selectEvents(events, "played"), getSegmentKey);
  const segments = listSegments(events);
  return selectEvents(events, "subscribed", "resumed")
    .filter(({ node }) => node.startsWith("phone"))
    .flatMap(({ node, t_ms }) => {
      const endMs = getNextFaultMs(events, node, t_ms) - DEADLINE_TOLERANCE_MS;
      return segments
        .filter(({ groupStartMs, deadlineMs }) => groupStartMs >= t_ms && deadlineMs <= endMs)
        .map((item) => ({ node, item, play: plays.get(getSegmentKey(item))?.find((play) => play.node === node) }));
    });
}

/**
 * Returns a predicate for the skips of video that was captured while the phone could get no timeline for a playout
 * delay: because it was paused until the skip, or because all servers had stopped.
 */
function createIsolationPredicate(events) {
  const faults = selectEvents(events, "fault");
  const findFaultMs = (node, timeMs) => faults.findLast((fault) => fault.node === node && fault.t_ms <= timeMs)?.t_ms;
  const stoppedMs = findEvent(events, { event: "servers_stopped" }).t_ms;
  const edgesLostMs = findFaultMs("edge-1", stoppedMs);
  const outages = [
    ...selectEvents(events, "resumed").map(({ node, t_ms }) => ({
      phone: node,
      startMs: findFaultMs(node, t_ms),
      endMs: t_ms + DEADLINE_TOLERANCE_MS,
    })),
    // From one playout delay after the fault on, isOriginSilenced applies.
    { startMs: edgesLostMs, endMs: edgesLostMs + PLAYOUT_DELAY_MS },
  ];
  return ({ node, t_ms }, { capturedMs }) =>
    outages.some(({ phone = node, startMs, endMs }) => {
      const lastTimelineMs = startMs - TIMELINE_INTERVAL_MS - DEADLINE_TOLERANCE_MS;
      const isForced = t_ms >= lastTimelineMs + PLAYOUT_DELAY_MS && t_ms <= endMs;
      return phone === node && isForced && capturedMs >= lastTimelineMs;
    });
}

/** `isSteady` accepts an outcome after the faults have ended. */
export function* checkPlayout(events, isSteady = (play) => play?.outcome === "full") {
  const segments = new Map(listSegments(events).map((item) => [item.segment, item]));
  const stalls = groupItems(selectEvents(events, "stalled"), ({ node }) => node);
  // Time after the deadline in which the operating system did not run the phone is not counted.
  const getLatenessMs = (play, deadlineMs) =>
    (stalls.get(play.node) ?? []).reduce(
      (latenessMs, { t_ms, duration_ms }) =>
        latenessMs - Math.max(0, Math.min(t_ms, play.t_ms) - Math.max(t_ms - duration_ms, deadlineMs)),
      play.t_ms - deadlineMs,
    );
  const scored = listScoredSegments(events);
  const scoredPlays = new Set(scored.map(({ play }) => play));
  const steadyMs = selectEvents(events, "faults_ended")[0]?.t_ms + RECONNECT_TIMEOUT_MS;
  for (const { node, item, play } of scored) {
    if (!play) yield ["missing-outcome", `${node} has no outcome for segment ${item.segment}`];
    if (item.capturedMs > steadyMs && !isSteady(play)) {
      yield ["steady-state", `${node} segment ${item.segment} is ${play?.outcome} without a fault`];
    }
  }
  const warmupEndMs = segments.get(0)?.groupStartMs + WARMUP_MS;
  const publicationsMs = [...segments.values()].map(({ deadlineMs }) => deadlineMs - PLAYOUT_DELAY_MS);
  const originFaultsMs = selectEvents(events, "fault")
    .filter(({ node }) => node.startsWith("origin"))
    .map(({ t_ms }) => t_ms);
  const isIsolated = createIsolationPredicate(events);
  const lastPlays = new Map();
  for (const event of selectEvents(events, "started", "played")) {
    const previous = lastPlays.get(event.node);
    lastPlays.set(event.node, event);
    if (previous?.segment >= event.segment) yield ["order", `${describeDelivery(event)} follows ${previous.segment}`];
    const item = segments.get(event.segment);
    if (!item) continue;
    if (hasMotion(event) && !item.key_frame && !hasReferenceFrames(event, item.predecessor, previous)) {
      yield ["reference", `${describeDelivery(event)} lacks its reference frames`];
    }
    if (event.outcome === "skipped") {
      if (event.t_ms < item.capturedMs) yield ["lost-future", `${describeDelivery(event)}: skipped before its capture`];
      const isForced = () =>
        isOriginSilenced(event.t_ms, PLAYOUT_DELAY_MS, originFaultsMs, publicationsMs) || isIsolated(event, item);
      if (event.t_ms < item.deadlineMs - PLAYOUT_DELAY_MS && !isForced()) {
        yield ["premature-skip", `${describeDelivery(event)}: skipped before its publication`];
      }
      if (!scoredPlays.has(event)) continue;
    }
    const latenessMs = getLatenessMs(event, item.deadlineMs);
    if (item.groupStartMs >= warmupEndMs && latenessMs > DEADLINE_TOLERANCE_MS) {
      yield ["late-outcome", `${describeDelivery(event)}: ${event.outcome}, ${latenessMs} ms late`];
    }
  }
}

/** Returns each timed head fault, with the time until as many other phones began to send a head's share. */
export function listFailovers(events) {
  const reportsByNode = groupItems(selectEvents(events, "transmitted"), ({ node }) => node);
  const selectReports = (node, startMs, durationMs) =>
    reportsByNode.get(node).filter(({ t_ms }) => t_ms >= startMs && t_ms <= startMs + durationMs);
  const countBytes = (reports) => reports.at(-1).total_bytes - reports[0].total_bytes;
  return selectEvents(events, "heads_interrupted").map((fault) => {
    const listReportsBefore = (node) => selectReports(node, fault.t_ms - 1000, 1000);
    const oldHeads = [...reportsByNode.keys()].filter((node) => listReportsBefore(node).length);
    const meanBytes = oldHeads.reduce((sum, node) => sum + countBytes(listReportsBefore(node)), 0) / oldHeads.length;
    const startsShare = ({ node, t_ms }) =>
      t_ms > fault.t_ms && countBytes(selectReports(node, t_ms, 1000)) >= MIN_HEAD_SHARE * meanBytes;
    const startsMs = [...reportsByNode]
      .filter(([node]) => !oldHeads.includes(node))
      .map(([, reports]) => reports.find(startsShare)?.t_ms ?? Infinity)
      .sort((left, right) => left - right);
    return { ...fault, durationMs: (startsMs[fault.count - 1] ?? Infinity) - fault.t_ms };
  });
}

export function* checkFailover(events) {
  for (const { count, mode, t_ms, durationMs } of listFailovers(events)) {
    if (durationMs > FAILOVER_LIMIT_MS)
      yield ["failover", `${count} heads (${mode} at ${t_ms}) were replaced after ${durationMs} ms`];
  }
}

/** Returns all violations as [rule, message]. */
export function checkRecord(events) {
  return [
    checkCompletion,
    checkIntegrity,
    checkSegmentDurability,
    checkCatchUp,
    checkMatchTime,
    checkToleratedFaults,
    checkClips,
    checkCatalogues,
    checkRecovery,
    checkPlayout,
    checkFailover,
  ].flatMap((checkRule) => [...checkRule(events)]);
}
