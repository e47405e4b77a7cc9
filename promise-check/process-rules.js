// Checks the record of a run of real processes. All times are from the one host's wall clock.
import {
  DEADLINE_TOLERANCE_MS,
  FAILOVER_LIMIT_MS,
  getSegmentKey,
  groupItems,
  indexSegments,
  selectEvents,
} from "./common.js";

const PLAYOUT_DELAY_MS = 2000;
/** As in docs/results.md, deadlines do not apply to the first 6 s. */
const WARMUP_SEGMENT_COUNT = 3;
/** The documents promise no duration for these, so the values are this checker's own. */
const WITHDRAWAL_TIMEOUT_MS = 20_000;
const RECONNECT_TIMEOUT_MS = 10_000;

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

function* checkCompletion(events) {
  if (!selectEvents(events, "ended").length) yield ["incomplete", "the recorder did not finish"];
  for (const { node, cause } of selectEvents(events, "failed")) yield ["failure", `${node}: ${cause}`];
}

function* checkIntegrity(events) {
  const saved = indexSegments(events, "saved");
  // A killed publisher may miss an acknowledgement; then the first download is the reference.
  const served = indexSegments(selectAcknowledged(events, "served"), "served");
  const cuts = new Map(selectEvents(events, "cut").map((cut) => [cut.clip, cut]));
  for (const event of [
    ...selectEvents(events, "saved", "played", "fetched"),
    ...selectAcknowledged(events, "served"),
  ]) {
    const key = `live/${event.segment + (event.clip ? cuts.get(event.clip).first : 0)}`;
    if (event.outcome === "skipped" || (event.outcome === "key_only" && !saved.has(key) && served.has(key))) continue;
    const expected = (saved.get(key) ?? served.get(key))?.[event.outcome === "key_only" ? "key_sha256" : "sha256"];
    if (event.sha256 !== expected)
      yield ["integrity", `${describeDelivery(event)}: sha256 ${event.sha256}, expected ${expected}`];
  }
}

function* checkSegmentDurability(events) {
  const downloads = selectEvents(events, "served").filter(({ final }) => final);
  for (const event of downloads.filter(({ status }) => status !== 200)) {
    yield ["lost-segment", `${describeDelivery(event)}: status ${event.status}`];
  }
  // Each camera process numbers its fragments consecutively, so a jump is lost or repeated video.
  for (const [first, ...rest] of groupItems(downloads, ({ node }) => node).values()) {
    let expected = first.sequences.at(-1) + 1;
    for (const event of rest) {
      if (![expected, first.sequences[0]].includes(event.sequences[0])) {
        yield [
          "continuity",
          `${describeDelivery(event)} starts with fragment ${event.sequences[0]}, expected ${expected}`,
        ];
      }
      expected = event.sequences.at(-1) + 1;
    }
  }
}

function* checkCatchUp(events) {
  const starts = selectEvents(events, "started");
  const saved = selectEvents(events, "saved");
  for (const { node, count, t_ms, sent_ms } of selectEvents(events, "listed")) {
    const start = starts.findLast((event) => event.node === node && event.t_ms < sent_ms);
    const missing = saved.find((event) => event.t_ms < start.t_ms && event.segment >= count);
    if (missing) yield ["stale-read", `${node} (${start.disk} disk) lacked segment ${missing.segment} at ${t_ms}`];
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
  const fetches = groupItems(selectEvents(events, "fetched"), getSegmentKey);
  const kills = events.filter(({ signal }) => signal === "SIGKILL");
  return selectEvents(events, "requested").filter((request) => {
    const followsRequest = ({ node, t_ms }) => node === request.node && t_ms >= request.t_ms;
    return (
      !withdrawnClips.has(request.clip) &&
      !kills.some(followsRequest) &&
      !fetches.get(getSegmentKey(request))?.some(followsRequest)
    );
  });
}

function* checkRecovery(events) {
  for (const request of listPendingRequests(events))
    yield ["recovery", `${describeDelivery(request)} was never served`];
}

/** Lists the segments from whose capture start to whose deadline a phone ran without a fault. */
export function listScoredSegments(events) {
  const plays = groupItems(selectEvents(events, "played"), getSegmentKey);
  const segments = [...indexSegments(events, "saved").values()];
  return selectEvents(events, "subscribed", "resumed")
    .filter(({ node }) => node.startsWith("phone"))
    .flatMap(({ node, t_ms }) => {
      const endMs = getNextFaultMs(events, node, t_ms) - DEADLINE_TOLERANCE_MS;
      return segments
        .filter((saved) => saved.captured_at_ms - saved.duration_ms >= t_ms && saved.deadline_ms <= endMs)
        .map((saved) => ({ node, saved, play: plays.get(getSegmentKey(saved))?.find((play) => play.node === node) }));
    });
}

function* checkPlayout(events) {
  const saved = indexSegments(events, "saved");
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
  for (const {
    node,
    saved: { segment, t_ms },
    play,
  } of scored) {
    if (!play) yield ["missing-outcome", `${node} has no outcome for segment ${segment}`];
    if (t_ms > steadyMs && play?.outcome !== "full")
      yield ["steady-state", `${node} segment ${segment} is ${play?.outcome} without a fault`];
  }
  const lastSegments = new Map();
  for (const event of selectEvents(events, "started", "played")) {
    if (lastSegments.get(event.node) >= event.segment)
      yield ["order", `${describeDelivery(event)} follows ${lastSegments.get(event.node)}`];
    lastSegments.set(event.node, event.segment);
    if (event.outcome === "skipped" && event.t_ms < saved.get(getSegmentKey(event))?.deadline_ms - PLAYOUT_DELAY_MS) {
      yield ["premature-skip", `${describeDelivery(event)}: skipped before its publication`];
    }
    if (event.event === "started" || (event.outcome === "skipped" && !scoredPlays.has(event))) continue;
    const latenessMs = getLatenessMs(event, saved.get(getSegmentKey(event))?.deadline_ms);
    if (event.segment >= WARMUP_SEGMENT_COUNT && latenessMs > DEADLINE_TOLERANCE_MS)
      yield ["late-outcome", `${describeDelivery(event)}: ${event.outcome}, ${latenessMs} ms late`];
  }
}

/** Returns each timed head fault, with the time until as many other phones began to send as heads. */
export function listFailovers(events) {
  const transmissions = selectEvents(events, "transmitted");
  return selectEvents(events, "heads_interrupted").map((fault) => {
    const oldHeads = new Set(
      transmissions.filter(({ t_ms }) => t_ms > fault.t_ms - 1000 && t_ms <= fault.t_ms).map(({ node }) => node),
    );
    const replacements = groupItems(
      transmissions.filter(({ node, t_ms }) => t_ms > fault.t_ms && !oldHeads.has(node)),
      ({ node }) => node,
    );
    return { ...fault, durationMs: ([...replacements.values()][fault.count - 1]?.[0].t_ms ?? Infinity) - fault.t_ms };
  });
}

function* checkFailover(events) {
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
    checkClips,
    checkCatalogues,
    checkRecovery,
    checkPlayout,
    checkFailover,
  ].flatMap((checkRule) => [...checkRule(events)]);
}
