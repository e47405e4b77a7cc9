// The input and the output that the checkers of real processes share.
import process from "node:process";
import { checkMutations, formatCounts, printViolations, readJsonLines, selectEvents } from "./common.js";
import { listFailovers, listScoredSegments } from "./process-rules.js";

/** Reads the record that the first argument names, in time order. */
export function readRecord() {
  return readJsonLines(process.argv[2]).sort((left, right) => left.t_ms - right.t_ms);
}

/** Prints the count of each of `types`, by HTTP status or result. */
export function printOperations(events, types) {
  const describeOperation = ({ event, status, result = status }) =>
    result === undefined ? event : `${event} (${result})`;
  console.log(formatCounts(selectEvents(events, ...types), describeOperation));
}

export function printOutcomes(label, events) {
  console.log(`  ${label}: ${formatCounts(listScoredSegments(events), ({ play }) => play?.outcome ?? "missing")}`);
}

export function printFailovers(events) {
  const durations = listFailovers(events).map(({ count, durationMs }) => `${count} in ${durationMs} ms`);
  console.log(`  failover: ${durations.join(", ")}`);
}

/** Prints the violations first, because a mutation can throw on an incomplete record. Sets the exit code. */
export function reportVerdict(events, mutations, checkEvents) {
  const violations = checkEvents(events);
  printViolations(violations);
  const undetected = checkMutations(events, mutations, checkEvents);
  printViolations(undetected);
  process.exitCode = violations.length + undetected.length ? 1 : 0;
}
