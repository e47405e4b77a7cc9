// Helpers shared by the recorder and the checkers. Nothing here comes from the product.
import { readFileSync } from "node:fs";

export const DEADLINE_TOLERANCE_MS = 100;
export const FAILOVER_LIMIT_MS = 1000;

export function readJson(path) {
  return JSON.parse(readFileSync(path, "utf8"));
}

export function readJsonLines(path) {
  return readFileSync(path, "utf8")
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}

export function selectEvents(events, ...types) {
  return events.filter((event) => types.includes(event.event));
}

export function groupItems(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

/** Identifies a segment of a stream or of a clip. */
export function getSegmentKey(event) {
  return `${event.clip === undefined ? event.stream : `clip:${event.clip}`}/${event.segment}`;
}

/** Maps each segment key to the first event of `type` for that segment. */
export function indexSegments(events, type) {
  return new Map(
    selectEvents(events, type)
      .reverse()
      .map((event) => [getSegmentKey(event), event]),
  );
}

/** Prints the count and the first three messages of each rule in `violations`, a list of [rule, message]. */
export function printViolations(violations) {
  for (const [rule, group] of groupItems(violations, ([name]) => name)) {
    console.log(`  VIOLATION ${rule} (${group.length})`);
    for (const [, message] of group.slice(0, 3)) console.log(`    ${message}`);
  }
}

/**
 * Applies each of `mutations`, a list of [rule, mutateEvents], to a copy of `events`. Returns a
 * violation for each mutation after which `checkEvents` reports no additional violation of its rule.
 */
export function checkMutations(events, mutations, checkEvents) {
  const baseline = checkEvents(events);
  const countRule = (violations, rule) => violations.filter(([name]) => name === rule).length;
  const undetected = mutations.filter(([rule, mutateEvents]) => {
    const copy = structuredClone(events);
    mutateEvents(copy);
    copy.sort((left, right) => left.t_ms - right.t_ms);
    return countRule(checkEvents(copy), rule) <= countRule(baseline, rule);
  });
  console.log(`  self-test: ${mutations.length - undetected.length} of ${mutations.length} mutations detected`);
  return undetected.map(([rule, mutateEvents]) => ["self-test", `${rule} did not detect ${mutateEvents}`]);
}

/** Hides the events that match `predicate` from the checkers. */
export function removeEvents(events, predicate) {
  for (const event of events.filter(predicate)) event.event = "removed";
}
