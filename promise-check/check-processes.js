// Usage: node check-processes.js RECORD_FILE. Checks the record, then corrupted copies of it.
import { findEvent, hasMotion, removeEvents, selectEvents } from "./common.js";
import { checkRecord } from "./process-rules.js";
import { printFailovers, printOperations, printOutcomes, readRecord, reportVerdict } from "./record-summary.js";

/** Returns the events of `type` in the first fault that must cost no video. */
function selectToleratedEvents(events, type) {
  const [{ start_ms: startMs, t_ms: endMs } = {}] = selectEvents(events, "tolerated");
  return selectEvents(events, type).filter(({ t_ms }) => t_ms > startMs && t_ms < endMs);
}

/** Adds a skip by `node` at `timeMs` of the segment that is acknowledged `offset`-th after `timeMs`, from 0. */
function addEarlySkip(events, node, timeMs, offset) {
  const { stream, segment } = selectEvents(events, "saved").filter(({ t_ms }) => t_ms > timeMs).at(offset);
  events.push({ event: "played", t_ms: timeMs, node, stream, segment, outcome: "skipped" });
}

/** Adds a skip `delayMs` after the restart of all servers began. */
function skipInOutage(events, delayMs) {
  const { t_ms: stoppedMs } = findEvent(events, { event: "fault", node: "edge-1" });
  addEarlySkip(events, "phone-0", stoppedMs + delayMs, 0);
}

/** Adds a skip `delayMs` after the first pause of heads ended, which lasts 2.5 s. */
function skipAfterPause(events, delayMs, pausedNode) {
  const { node, t_ms } = selectEvents(events, "resumed")[0];
  addEarlySkip(events, pausedNode ? node : "phone-unpaused", t_ms + delayMs, 2);
}

const FULL = { outcome: "full" };
const MUTATIONS = [
  ["incomplete", (events) => removeEvents(events, ({ event }) => event === "ended")],
  ["integrity", (events) => (findEvent(events, FULL).sha256 = "00")],
  ["integrity", (events) => (findEvent(events, { event: "fetched" }).sha256 = "00")],
  ["integrity", (events) => (findEvent(events, { final: true }).sha256 = "00")],
  ["lost-segment", (events) => (findEvent(events, { final: true }).status = 404)],
  ["false-404", (events) => (findEvent(events, { event: "served", final: false }).status = 404)],
  ["continuity", (events) => (findEvent(events, { final: true }).sequences = [-1])],
  ["stale-read", (events) => (findEvent(events, { event: "listed" }).segment = 1)],
  ["read-own-write", (events) => (findEvent(events, { event: "cut", status: 200 }).read_status = 404)],
  ["lost-clip", (events) => (findEvent(events, { state: "withdrawn" }).state = "published")],
  [
    "withdrawn-play",
    (events) =>
      events.push({
        ...findEvent(events, { event: "withdrawn", status: 200 }),
        event: "fetched",
        t_ms: events.at(-1).t_ms,
      }),
  ],
  ["catalogue", (events) => removeEvents(events, ({ withdrawn }) => withdrawn)],
  ["recovery", (events) => removeEvents(events, ({ event }) => event === "fetched")],
  ["missing-outcome", (events) => (findEvent(events, FULL).event = "removed")],
  ["steady-state", (events) => (findEvent(events, FULL).outcome = "skipped")],
  ["premature-skip", (events) => Object.assign(findEvent(events, FULL), { outcome: "skipped", t_ms: events[0].t_ms })],
  ["order", (events) => events.push({ ...findEvent(events, FULL) })],
  ["late-outcome", (events) => (findEvent(events, FULL).t_ms += 5000)],
  ["failover", (events) => removeEvents(events, ({ event }) => event === "transmitted")],
  ["failover", (events) => selectEvents(events, "transmitted").forEach((event) => (event.total_bytes = -event.t_ms))],
  ["integrity", (events) => Object.assign(findEvent(events, FULL), { outcome: "reduced", rendition: 1 })],
  ["integrity", (events) => (findEvent(events, { event: "manifest", rendition: 3 }).sha256 = "00")],
  ["rendition", (events) => (findEvent(events, FULL).outcome = "reduced")],
  ["lost-segment", (events) => (findEvent(events, { final: true, rendition: 7 }).event = "removed")],
  ["false-gap", (events) => events.push({ ...findEvent(events, FULL), event: "unused" })],
  ["lost-future", (events) => Object.assign(findEvent(events, FULL), { outcome: "skipped", t_ms: events[0].t_ms })],
  ["premature-skip", (events) => skipInOutage(events, 1000)],
  ["premature-skip", (events) => skipAfterPause(events, 200, true)],
  ["premature-skip", (events) => skipAfterPause(events, 0, false)],
  ["match-time", (events) => selectToleratedEvents(events, "saved").forEach((event) => (event.deadline_ms += 3000))],
  ["match-time", (events) => selectEvents(events, "saved").forEach((event) => (event.deadline_ms -= 3_600_000))],
  ["match-time", (events) => (selectToleratedEvents(events, "saved")[0].t_ms -= 500)],
  ["publish-lag", (events) => selectToleratedEvents(events, "saved").forEach((event) => (event.t_ms += 1000))],
  ["stall", (events) => selectToleratedEvents(events, "played").forEach((event) => (event.outcome = "skipped"))],
  ["skew", (events) => (findEvent(events, { event: "skew_queried" }).status_output = "")],
  ["reconnect", (events) => removeEvents(events, ({ event }) => event === "relayed")],
  ["failure", (events) => events.push({ ...events.at(-1), event: "failed" })],
];
const SHORT_SEGMENT_MUTATION = [
  "reference",
  (events) => removeEvents(events, (event) => hasMotion(event) && event.segment % 7 === 0),
];

const events = readRecord();
printOperations(events, "fault saved served cut withdrawn rotated requested fetched unused".split(" "));
printOutcomes("scored", events);
printFailovers(events);
const peakLoad = Math.max(0, ...selectEvents(events, "load").map((event) => event.load_per_core));
const drainMs = findEvent(events, { event: "fetched" }).t_ms - findEvent(events, { event: "faults_ended" }).t_ms;
console.log(`  last request served ${drainMs} ms after the faults; peak load ${peakLoad.toFixed(1)} per core`);
if (peakLoad > 1) console.log("  The host was overloaded; repeat late-outcome and failover violations on an idle one.");
const hasShortSegments = findEvent(events, { event: "configured" }).segment_ms < 2000;
reportVerdict(events, hasShortSegments ? [...MUTATIONS, SHORT_SEGMENT_MUTATION] : MUTATIONS, checkRecord);
