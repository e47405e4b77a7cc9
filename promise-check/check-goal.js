// Usage: node check-goal.js RECORD_FILE. Checks the record of record-goal.js, then corrupted copies of it.
import { findEvent, hasMotion, removeEvents, selectEvents } from "./common.js";
import { checkGoals, selectStreamEvents } from "./goal-rules.js";
import { printFailovers, printOperations, printOutcomes, readRecord, reportVerdict } from "./record-summary.js";

const GOAL_PLAY = { event: "played", stream: "goal" };
const isMomentFetch = ({ event, clip }) => event === "fetched" && clip?.includes("~");

function findSecondAngleFetch(events) {
  return events.findLast((event) => isMomentFetch(event) && event.segment === 1);
}

function findUploadFetch(events) {
  const uploads = selectEvents(events, "uploaded").map(({ clip }) => clip);
  return selectEvents(events, "fetched").findLast(({ clip, segment }) => uploads.includes(clip) && segment === 1);
}

function changeReport(events, factor) {
  const [report] = selectEvents(events, "reported");
  report.cameras = report.cameras.map((camera) => ({ ...camera, minutes_watched: camera.minutes_watched * factor }));
}

function addLateFetch(events, fields) {
  events.push({ ...events.findLast(isMomentFetch), ...fields, t_ms: events.at(-1).t_ms });
}

const MUTATIONS = [
  ["integrity", (events) => (events.findLast((event) => hasMotion(event) && event.stream === "goal").stream = "side")],
  ["lost-segment", (events) => (findEvent(events, { final: true, stream: "corner" }).status = 404)],
  [
    "missing-outcome",
    (events) => removeEvents(events, (event) => event.event === "played" && event.segment % 50 === 0),
  ],
  ["order", (events) => events.push({ ...findEvent(events, GOAL_PLAY) })],
  ["late-outcome", (events) => (events.findLast(hasMotion).t_ms += 5000)],
  ["match-time", (events) => (findEvent(events, { event: "saved", stream: "corner" }).t_ms -= 500)],
  ["failover", (events) => removeEvents(events, ({ event }) => event === "transmitted")],
  ["recovery", (events) => removeEvents(events, isMomentFetch)],
  ["recovery", (events) => removeEvents(events, ({ event, stream }) => event === "fetched" && stream)],
  ["false-failure", (events) => events.push({ event: "request_failed", clip: "a", cause: "CLIP_WITHDRAWN", t_ms: 0 })],
  ["withdrawn-play", (events) => addLateFetch(events, { clip: findEvent(events, { event: "withdrawn" }).clip })],
  ["clip-integrity", (events) => events.findLast(isMomentFetch).number--],
  ["clip-integrity", (events) => (findUploadFetch(events).sha256 = "00")],
  ["clip-order", (events) => (findSecondAngleFetch(events).event = "removed")],
  ["clip-reference", (events) => findSecondAngleFetch(events).rendition++],
  ["idempotency", (events) => (findEvent(events, { event: "moment", status: 200 }).repeated_clip = "other")],
  ["angle", (events) => (findEvent(events, { event: "moment", status: 200 }).at_ms += 600)],
  ["lost-clip", (events) => (findEvent(events, { kind: "moment", state: "withdrawn" }).state = "published")],
  ["lost-clip", (events) => removeEvents(events, ({ kind, node }) => kind === "cut" && node === "origin-1")],
  ["fan-cut", (events) => (findEvent(events, { result: "SAVED" }).last += 1000)],
  ["fan-cut", (events) => (findEvent(events, { event: "fan_cut" }).event = "removed")],
  ["lost-upload", (events) => findEvent(events, { event: "piece" }).stored_bytes--],
  ["lost-upload", (events) => findEvent(events, { event: "upload_audited" }).frame_count--],
  ["lost-feed", (events) => (findEvent(events, { event: "filmed" }).accepted_frame_count += 1000)],
  ["access", (events) => (findEvent(events, { valid: false }).status = 200)],
  ["audit-log", (events) => (findEvent(events, { event: "audit_log" }).entries = [])],
  ["revocation", (events) => addLateFetch(events, { node: findEvent(events, { event: "revoked" }).phone })],
  ["report", (events) => changeReport(events, 1.1)],
  ["report", (events) => changeReport(events, 0.8)],
  ["report", (events) => Object.assign(findEvent(events, { event: "reported" }), { missing: [], exit_code: 0 })],
  ["incomplete", (events) => removeEvents(events, ({ event }) => event === "compacted")],
];

const events = readRecord();
printOperations(events, "fault saved moment fan_cut uploaded filmed token_checked clip_requested requested".split(" "));
for (const stream of findEvent(events, { event: "configured" }).cameras) {
  printOutcomes(stream, selectStreamEvents(events, stream));
}
printFailovers(events);
reportVerdict(events, MUTATIONS, checkGoals);
