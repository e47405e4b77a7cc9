// Usage: node check-history.js SCENARIO_NAME RUN_DIRECTORY. The directory also holds scenario.json.
import { existsSync, readFileSync } from "node:fs";
import { basename } from "node:path";
import process from "node:process";
import {
  checkMutations,
  findEvent,
  groupItems,
  hasMotion,
  printViolations,
  readJson,
  readJsonLines,
  removeEvents,
} from "./common.js";
import { getMaxFailoverMs } from "./failover-rules.js";
import {
  checkHeadLossSkips,
  checkHistory,
  checkStalls,
  checkSteadyState,
  computeFigures,
  listFaultedNodes,
  listScoredSegments,
  losesOnlyHeads,
} from "./history-rules.js";

const findPlay = (events) => events.findLast(hasMotion);
const findClipFetch = (events) => events.findLast(({ event, clip }) => event === "fetched" && clip);

const STEADY_STATE_RULE = {
  checkRule: checkSteadyState,
  mutation: ["steady-state", (events) => (findPlay(events).outcome = "key_only")],
};
const STALL_RULE = { checkRule: checkStalls, mutation: ["stall", (events) => (findPlay(events).outcome = "skipped")] };

function skipOnHealthyPhone(events) {
  const faultedNodes = listFaultedNodes(events);
  findPlay(events.filter(({ phone }) => !faultedNodes.has(phone))).outcome = "skipped";
}

const HEAD_LOSS_RULE = { checkRule: checkHeadLossSkips, mutation: ["head-loss-skip", skipOnHealthyPhone] };

/** Rules that hold only for the faults of particular scenarios, by scenario name. */
const SCENARIO_RULES = {
  "camera-gaps": STEADY_STATE_RULE,
  "clock-step-restarts": STEADY_STATE_RULE,
  "clock-steps": STALL_RULE,
  "low-battery": STALL_RULE,
  "old-disks": STEADY_STATE_RULE,
  "origin-link-cuts": STALL_RULE,
  "remote-group": STEADY_STATE_RULE,
  "spent-tower-budget": STALL_RULE,
  "walking-heads": STEADY_STATE_RULE,
};

/** Corruptions that the named rule must report, by the run whose history has the necessary events. */
const MUTATIONS = {
  "simulate-rejoin-59s-basic": [
    ["integrity", (events) => (findPlay(events).sha256 = "00")],
    ["integrity", (events) => (findPlay(events).outcome = "key_only")],
    ["integrity", (events) => (findEvent(events, { event: "fetched" }).sha256 = "00")],
    ["integrity", (events) => (findEvent(events, { event: "published" }).sha256 = "00")],
    ["unpublished", (events) => (findPlay(events).t_ms -= 5000)],
    ["late-play", (events) => (findPlay(events).t_ms += 5000)],
    ["order", (events) => events.push({ ...findPlay(events) })],
    ["missing-outcome", (events) => (findPlay(events).event = "removed")],
    ["lost-capture", (events) => (findEvent(events, { event: "published" }).event = "removed")],
    ["recovery", (events) => removeEvents(events, ({ event }) => event === "fetched")],
    ["failover", (events) => removeEvents(events, ({ event, t_ms }) => event === "head_started" && t_ms > 60_000)],
    ["report", (events) => (findPlay(events).outcome = "skipped")],
  ],
  "simulate-uneven-clusters-short": [
    ["integrity", (events) => (findPlay(events).rendition = (findPlay(events).rendition ?? 0) === 1 ? 2 : 1)],
    ["integrity", (events) => findClipFetch(events).segment--],
    ["rendition", (events) => Object.assign(findPlay(events), { outcome: "full", rendition: 1 })],
    ["rendition", (events) => Object.assign(findPlay(events), { outcome: "reduced", rendition: undefined })],
    ["reference", (events) => removeEvents(events, ({ event, segment }) => event === "played" && segment % 10 === 0)],
    ["lost-future", (events) => Object.assign(findPlay(events), { outcome: "skipped", t_ms: 0 })],
    ["premature-skip", (events) => Object.assign(findPlay(events), { outcome: "skipped", t_ms: 0 })],
    ["clip-order", (events) => events.push({ ...findClipFetch(events) })],
    ["lost-clip", (events) => (findEvent(events, { event: "clip_published", clip: "cut" }).segment_sha256 = [])],
    ["head-share", (events) => removeEvents(events, ({ event, t_ms }) => event === "transmitted" && t_ms > 20_700)],
    ["untimed", (events) => removeEvents(events, ({ event }) => event === "head_started")],
  ],
};

/** Scenarios that crash phones during a clip. In all others, every clip request must be served. */
const CLIP_CRASH_SCENARIOS = ["goal-stand", "overlapping-clips", "small-clips"];

/** Formats one character per 2 s: "#" if all outcomes are full, "+" if whole, else the whole share in tenths. */
function formatTimeline(scored) {
  return [...groupItems(scored, ({ capture }) => capture.stream)]
    .map(([stream, items]) => {
      const digits = [...groupItems(items, ({ capture }) => Math.ceil(capture.t_ms / 2000)).values()].map((group) => {
        const wholeCount = group.filter(({ play }) => hasMotion(play)).length;
        if (wholeCount < group.length) return Math.floor((10 * wholeCount) / group.length);
        return group.every(({ play }) => play.outcome === "full") ? "#" : "+";
      });
      return `${stream} ${digits.join("")}`;
    })
    .join(", ");
}

/** Returns the trace's video frames of heads as "transmitted" events. */
function readHeadTransmissions(path) {
  if (!existsSync(path)) return [];
  const [header, ...rows] = readFileSync(path, "utf8").trim().split("\n");
  const columns = ["time_us", "sender", "head_video", "bytes"].map((name) => header.split(",").indexOf(name));
  return rows
    .map((row) => row.split(","))
    .map((fields) => columns.map((column) => Number(fields[column])))
    .filter(([, , headVideo]) => headVideo)
    .map(([timeUs, phone, , bytes]) => ({ event: "transmitted", t_ms: timeUs / 1000, phone, bytes }));
}

const [scenarioName, runDirectory] = process.argv.slice(2);
const runName = basename(runDirectory);
const scenario = {
  ...readJson(`${runDirectory}/scenario.json`),
  crashCancelsClips: CLIP_CRASH_SCENARIOS.includes(scenarioName),
};
const report = readJson(`${runDirectory}/report.json`);
const events = readJsonLines(`${runDirectory}/history.jsonl`)
  .concat(readHeadTransmissions(`${runDirectory}/transmissions.csv`))
  .sort((left, right) => left.t_ms - right.t_ms);
const figures = computeFigures(events, scenario);
console.log(
  `${runName}: full ${figures.full_share.toFixed(4)}, motion ${figures.motion_share.toFixed(4)}`,
  `of ${figures.scored_count}, recovered ${figures.recovered_share.toFixed(3)},`,
  `clips ${figures.clip_complete_share.toFixed(3)},`,
  `failover ${Math.round(getMaxFailoverMs(events, scenario))} ms (report: ${report.failover_max_ms}),`,
  formatTimeline(listScoredSegments(events, scenario)),
);
const scenarioRules = [SCENARIO_RULES[scenarioName], losesOnlyHeads(scenario) && HEAD_LOSS_RULE].filter(Boolean);
const checkEvents = (history) => [
  ...checkHistory(history, scenario, report),
  ...scenarioRules.flatMap(({ checkRule }) => [...checkRule(history, scenario)]),
];
const ownViolations = checkEvents(events);
const mutations = [...(MUTATIONS[runName] ?? []), ...scenarioRules.map(({ mutation }) => mutation)];
const violations = [
  ...ownViolations,
  // The product's own verdict is added if it counted more violations than this checker.
  ...(report.violations.length > ownViolations.length ? report.violations : []).map(({ message }) => [
    "reported",
    message,
  ]),
  ...(mutations.length ? checkMutations(events, mutations, checkEvents) : []),
];
printViolations(violations);
process.exitCode = violations.length > 0 ? 1 : 0;
