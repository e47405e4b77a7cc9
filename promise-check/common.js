// Helpers shared by the recorder and the checkers. Nothing here comes from the product.
import { readFileSync } from "node:fs";

export const DEADLINE_TOLERANCE_MS = 100;
export const FAILOVER_LIMIT_MS = 1000;
/** The lowest share of the lost head's rate that docs/emulator.md accepts from a replacement. */
export const MIN_HEAD_SHARE = 1 / 16;

export function readJson(path) {
  return JSON.parse(readFileSync(path, "utf8"));
}

export function readJsonLines(path) {
  return readFileSync(path, "utf8")
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}

/** Returns the last event that has all of `fields`, or an object that is not in `events`. */
export function findEvent(events, fields) {
  return events.findLast((event) => Object.entries(fields).every(([name, value]) => event[name] === value)) ?? {};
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

export function hasMotion(play) {
  return play?.outcome === "full" || play?.outcome === "reduced";
}

/** `full` and recovery mean rendition 0, and `reduced` means any other. */
export function hasWrongRendition({ event, stream, outcome, rendition }) {
  if (outcome === "reduced") return !rendition;
  return rendition > 0 && (outcome === "full" || (event === "fetched" && stream !== undefined));
}

/** Selects a cut from one stream's `segments`: it starts at a key frame and omits unused numbers. */
export function listClipSegments(segments, first, last) {
  const candidates = segments.filter(({ segment }) => segment <= last);
  const firstIndex = candidates.findIndex(({ segment }) => segment >= first);
  return candidates.slice(candidates.findLastIndex(({ key_frame }, index) => key_frame && index <= firstIndex));
}

/** Returns whether `play`, whose segment depends on segment `predecessor`, may follow the outcome `previous`. */
export function hasReferenceFrames(play, predecessor, previous) {
  return hasMotion(previous) && previous.segment === predecessor && previous.rendition === play.rendition;
}

/**
 * Returns whether a fault of the origin had stopped all publication one playout delay before `skipMs`.
 * No phone can tell a silent origin from one that it does not reach, so it must then skip on schedule.
 */
export function isOriginSilenced(skipMs, playoutDelayMs, originFaultsMs, publicationsMs) {
  const silenceStartMs = skipMs - playoutDelayMs;
  const lastPublicationMs = publicationsMs.findLast((timeMs) => timeMs < silenceStartMs) ?? 0;
  // A timeline is up to 100 ms old at the fault, and a phone skips early by its clock's uncertainty.
  const latestFaultMs = silenceStartMs + 100 + 2 * DEADLINE_TOLERANCE_MS;
  const earliestFaultMs = lastPublicationMs - DEADLINE_TOLERANCE_MS;
  return originFaultsMs.some((timeMs) => timeMs >= earliestFaultMs && timeMs <= latestFaultMs);
}

/** Maps each segment key to the first event of `type` for that segment. */
export function indexSegments(events, type) {
  return new Map(
    selectEvents(events, type)
      .reverse()
      .map((event) => [getSegmentKey(event), event]),
  );
}

export function formatCounts(items, getKey) {
  return [...groupItems(items, getKey)].map(([key, group]) => `${group.length} ${key}`).join(", ");
}

/** Prints the count and the first three messages of each rule in `violations`, a list of [rule, message]. */
export function printViolations(violations) {
  for (const [rule, group] of groupItems(violations, ([name]) => name)) {
    console.log(`  VIOLATION ${rule} (${group.length})`);
    for (const [, message] of group.slice(0, 3)) console.log(`    ${message}`);
  }
}

/**
 * Applies each of `mutations`, a list of [rule, mutateEvents], to shallow copies of `events`. Returns a
 * violation for each mutation after which `checkEvents` reports no additional violation of its rule.
 */
export function checkMutations(events, mutations, checkEvents) {
  const baseline = checkEvents(events);
  const countRule = (violations, rule) => violations.filter(([name]) => name === rule).length;
  const undetected = mutations.filter(([rule, mutateEvents]) => {
    const copy = events.map((event) => ({ ...event }));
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
