// Usage: node check-processes.js RECORD_FILE. Checks the record, then corrupted copies of it.
import process from "node:process";
import { checkMutations, groupItems, printViolations, readJsonLines, removeEvents, selectEvents } from "./common.js";
import { checkRecord, listFailovers, listScoredSegments } from "./process-rules.js";

/** Returns the last event that has all of `fields`. */
function findEvent(events, fields) {
  return events.findLast((event) => Object.entries(fields).every(([name, value]) => event[name] === value)) ?? {};
}

const FULL = { outcome: "full" };
const MUTATIONS = [
  ["incomplete", (events) => removeEvents(events, ({ event }) => event === "ended")],
  ["integrity", (events) => (findEvent(events, FULL).sha256 = "00")],
  ["integrity", (events) => (findEvent(events, { event: "fetched" }).sha256 = "00")],
  ["integrity", (events) => (findEvent(events, { final: true }).sha256 = "00")],
  ["lost-segment", (events) => (findEvent(events, { final: true }).status = 404)],
  ["continuity", (events) => findEvent(events, { final: true }).sequences?.shift()],
  ["stale-read", (events) => (findEvent(events, { event: "listed" }).count = 1)],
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
];

function formatCounts(items, getKey) {
  return [...groupItems(items, getKey)].map(([key, group]) => `${group.length} ${key}`).join(", ");
}

const events = readJsonLines(process.argv[2]).sort((left, right) => left.t_ms - right.t_ms);
const operations = selectEvents(
  events,
  "fault",
  "saved",
  "served",
  "cut",
  "withdrawn",
  "rotated",
  "requested",
  "fetched",
);
console.log(
  `processes: ${formatCounts(operations, ({ event, status }) => (status === undefined ? event : `${event} (${status})`))}`,
);
console.log(`  scored: ${formatCounts(listScoredSegments(events), ({ play }) => play?.outcome ?? "missing")}`);
console.log(
  `  failover: ${listFailovers(events)
    .map(({ count, durationMs }) => `${count} in ${durationMs} ms`)
    .join(", ")}`,
);
const peakLoad = Math.max(0, ...selectEvents(events, "load").map((event) => event.load_per_core));
const drainMs = findEvent(events, { event: "fetched" }).t_ms - findEvent(events, { event: "faults_ended" }).t_ms;
console.log(`  last request served ${drainMs} ms after the faults; peak load ${peakLoad.toFixed(1)} per core`);
if (peakLoad > 1) console.log("  The host was overloaded; repeat late-outcome and failover violations on an idle one.");
const violations = [...checkRecord(events), ...checkMutations(events, MUTATIONS, checkRecord)];
printViolations(violations);
process.exitCode = violations.length ? 1 : 0;
