// Usage: node check-history.js SCENARIO_FILE RUN_DIRECTORY [--self-test]
// --self-test needs a run with a head fault and served recovery requests.
import { basename } from "node:path";
import process from "node:process";
import { checkMutations, groupItems, printViolations, readJson, readJsonLines, removeEvents } from "./common.js";
import {
  checkHistory,
  checkStalls,
  checkSteadyState,
  computeFigures,
  getMaxFailoverMs,
  listScoredSegments,
} from "./history-rules.js";

const findPlay = (events) => events.findLast((event) => event.outcome === "full");
const findEvent = (events, type) => events.findLast((event) => event.event === type);

const MUTATIONS = [
  ["integrity", (events) => (findPlay(events).sha256 = "00")],
  ["integrity", (events) => (findPlay(events).outcome = "key_only")],
  ["integrity", (events) => (findEvent(events, "fetched").sha256 = "00")],
  ["integrity", (events) => (findEvent(events, "published").sha256 = "00")],
  ["unpublished", (events) => (findPlay(events).t_ms -= 5000)],
  ["late-play", (events) => (findPlay(events).t_ms += 5000)],
  ["order", (events) => events.push({ ...findPlay(events) })],
  ["missing-outcome", (events) => (findPlay(events).event = "removed")],
  ["lost-capture", (events) => (findEvent(events, "published").event = "removed")],
  ["recovery", (events) => removeEvents(events, ({ event }) => event === "fetched")],
  ["failover", (events) => removeEvents(events, ({ event, t_ms }) => event === "head_started" && t_ms > 60_000)],
  ["report", (events) => (findPlay(events).outcome = "skipped")],
];

const STEADY_STATE_RULE = {
  checkRule: checkSteadyState,
  mutation: ["steady-state", (events) => (findPlay(events).outcome = "key_only")],
};
const STALL_RULE = { checkRule: checkStalls, mutation: ["stall", (events) => (findPlay(events).outcome = "skipped")] };

/** Rules that hold only for the faults of particular scenarios, by scenario name. */
const SCENARIO_RULES = {
  "low-battery": STALL_RULE,
  "remote-group": STEADY_STATE_RULE,
  "spent-tower-budget": STALL_RULE,
  "walking-heads": STEADY_STATE_RULE,
};

/** Scenarios that crash phones during a clip. In all others, every clip request must be served. */
const CLIP_CRASH_SCENARIOS = ["overlapping-clips", "small-clips"];

/** Formats one character per captured segment: "#" if all played in full, else the full share in tenths. */
function formatTimeline(scored) {
  return [...groupItems(scored, ({ capture }) => capture.stream)]
    .map(([stream, items]) => {
      const digits = [...groupItems(items, ({ capture }) => capture.segment).values()].map((group) => {
        const fullCount = group.filter(({ play }) => play?.outcome === "full").length;
        return fullCount === group.length ? "#" : Math.floor((10 * fullCount) / group.length);
      });
      return `${stream} ${digits.join("")}`;
    })
    .join(", ");
}

const [scenarioFile, runDirectory, option] = process.argv.slice(2);
const scenarioName = basename(scenarioFile, ".json");
const scenario = { ...readJson(scenarioFile), crashCancelsClips: CLIP_CRASH_SCENARIOS.includes(scenarioName) };
const report = readJson(`${runDirectory}/report.json`);
const events = readJsonLines(`${runDirectory}/history.jsonl`);
const figures = computeFigures(events, scenario);
console.log(
  `${basename(runDirectory)}: full ${figures.full_share.toFixed(4)} of ${figures.scored_count},`,
  `recovered ${figures.recovered_share.toFixed(3)}, clips ${figures.clip_complete_share.toFixed(3)},`,
  `failover ${Math.round(getMaxFailoverMs(events, scenario))} ms (report: ${report.failover_max_ms}),`,
  formatTimeline(listScoredSegments(events, scenario)),
);
const scenarioRule = SCENARIO_RULES[scenarioName];
const checkEvents = (history) => [
  ...checkHistory(history, scenario, report),
  ...(scenarioRule?.checkRule(history, scenario) ?? []),
];
const ownViolations = checkEvents(events);
const violations = [
  ...ownViolations,
  // The product's own verdict is added if it counted more violations than this checker.
  ...(report.violations.length > ownViolations.length ? report.violations : []).map(({ message }) => [
    "reported",
    message,
  ]),
  ...(option === "--self-test" ? checkMutations(events, MUTATIONS, checkEvents) : []),
  ...(scenarioRule ? checkMutations(events, [scenarioRule.mutation], checkEvents) : []),
];
printViolations(violations);
process.exitCode = violations.length > 0 ? 1 : 0;
