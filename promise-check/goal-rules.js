// Checks the record of record-goal.js. All times are from the one host's wall clock.
import { findEvent, getSegmentKey, groupItems, hasMotion, indexSegments, selectEvents } from "./common.js";
import {
  checkCompletion,
  checkFailover,
  checkIntegrity,
  checkMatchTime,
  checkPlayout,
  checkSegmentDurability,
  listPendingRequests,
  listScoredSegments,
  RECONNECT_TIMEOUT_MS,
  WITHDRAWAL_TIMEOUT_MS,
} from "./process-rules.js";

const REVOCATION_LIMIT_MS = 52_000;
const CUT_RESULT_LIMIT_MS = 10_000;
const FAN_CUT_MS = 10_000;
const REPORT_INTERVAL_MS = 10_000;
/** The documents promise no value for these, so they are this checker's own. */
const ANGLE_TOLERANCE_MS = 250;
const SCHEDULING_TOLERANCE_MS = 1000;

const getEntryName = (clip) => clip.split("~")[0];

/** Omits what a revoked phone did from its revocation on. */
function selectEntitledEvents(events) {
  const { phone, revoked_ms: revokedMs } = findEvent(events, { event: "revoked" });
  // Its requests and deadlines end as at a crash, up to one answer's duration before the acknowledgement.
  const end = { event: "fault", node: phone, signal: "SIGKILL", t_ms: revokedMs - 3000 };
  if (!phone) return events;
  return events
    .filter(({ node, event, t_ms }) => node !== phone || t_ms < (event === "played" ? revokedMs : end.t_ms))
    .concat(end)
    .sort((left, right) => left.t_ms - right.t_ms);
}

/** Returns the record of a run whose only stream is `stream`, under the name that process-rules.js expects. */
export function selectStreamEvents(events, stream) {
  const subscriptions = new Map();
  return events.flatMap((event) => {
    if (event.event === "subscribed") {
      const previous = subscriptions.get(event.node);
      subscriptions.set(event.node, event.stream);
      if (event.stream !== stream) return [{ ...event, event: "fault" }];
      // A change of camera restarts the order.
      if (previous !== stream) return [{ ...event, event: "started" }, event];
    }
    if (event.event === "resumed") return subscriptions.get(event.node) === stream ? [event] : [];
    if (event.clip !== undefined || (event.stream ?? stream) !== stream) return [];
    return [event.stream ? { ...event, stream: "live" } : event];
  });
}

function listCameras(events) {
  return findEvent(events, { event: "configured" }).cameras;
}

function* checkStreams(events) {
  const steadyMs = findEvent(events, { event: "faults_ended" }).t_ms + RECONNECT_TIMEOUT_MS;
  for (const stream of new Set(selectEvents(events, "manifest", "saved", "played").map((event) => event.stream))) {
    const streamEvents = selectStreamEvents(events, stream);
    const violations = [...checkIntegrity(streamEvents)];
    if (listCameras(events).includes(stream)) {
      // The allocator may choose a lower rendition for any of several cameras.
      violations.push(...checkSegmentDurability(streamEvents), ...checkPlayout(streamEvents, hasMotion));
      violations.push(...checkMatchTime(streamEvents));
      const isSteady = ({ item }) => item.capturedMs > steadyMs;
      if (stream === "live" && !listScoredSegments(streamEvents).some(isSteady)) {
        violations.push(["incomplete", "no segment was scored after the faults"]);
      }
    }
    for (const [rule, message] of violations) yield [rule, `${stream}: ${message}`];
  }
}

export function listPendingSegments(events) {
  const types = ["requested", "fetched", "unused", "fault"];
  return listPendingRequests(selectEvents(selectEntitledEvents(events), ...types));
}

/** Lists the clip requests that no last segment, SIGKILL or withdrawal has ended. */
export function listPendingClips(events) {
  const entitled = selectEntitledEvents(events);
  const withdrawnClips = new Set(selectEvents(events, "withdrawn").map(({ clip }) => clip));
  const ends = selectEvents(entitled, "fault", "fetched").filter(
    ({ signal, segment, segment_count }) => signal === "SIGKILL" || segment === segment_count - 1,
  );
  return selectEvents(entitled, "clip_requested").filter(
    ({ node, clip, t_ms }) =>
      !withdrawnClips.has(getEntryName(clip)) &&
      !ends.some((end) => end.node === node && end.t_ms >= t_ms && (end.signal || end.clip === clip)),
  );
}

function* checkRequests(events) {
  for (const request of [...listPendingSegments(events), ...listPendingClips(events)]) {
    yield [
      "recovery",
      `${request.node} never got ${request.clip ?? getSegmentKey(request)}, requested at ${request.t_ms}`,
    ];
  }
  const withdrawals = new Map(selectEvents(events, "withdrawn").map((event) => [event.clip, event]));
  for (const { node, clip, cause } of selectEvents(events, "request_failed")) {
    if (cause !== "CLIP_WITHDRAWN" || !withdrawals.has(getEntryName(clip))) {
      yield ["false-failure", `${node} got ${cause} for ${clip}`];
    }
  }
  for (const { node, clip, t_ms } of selectEvents(events, "fetched").filter((event) => event.clip)) {
    const delayMs = t_ms - withdrawals.get(getEntryName(clip))?.t_ms;
    if (delayMs > WITHDRAWAL_TIMEOUT_MS)
      yield ["withdrawn-play", `${node} got ${clip} ${delayMs} ms after its withdrawal`];
  }
}

function indexStreamNames(events) {
  return new Map(selectEvents(events, "stream_audited").map(({ stream_id, name }) => [stream_id, name]));
}

/** Requires the source's bytes, in order, and a key frame at the start and at each change of rendition. */
function* checkClipSegments(events) {
  const streamNames = indexStreamNames(events);
  const references = groupItems(
    selectEvents(events, "saved", "manifest"),
    (event) => `${getSegmentKey(event)}/${event.rendition ?? 0}`,
  );
  const downloads = indexSegments(events, "served");
  const locations = new Map(selectEvents(events, "upload_located").map((event) => [event.sha256, event]));
  const uploads = new Set(selectEvents(events, "uploaded").map(({ clip }) => clip));
  const lastFetches = new Map();
  for (const fetch of selectEvents(events, "fetched").filter(({ clip }) => clip)) {
    const { node, clip, segment: index, rendition, sha256 } = fetch;
    const description = `${node} fetched segment ${index} of ${clip} at ${fetch.t_ms}`;
    const previous = index === 0 ? undefined : lastFetches.get(`${node} ${clip}`);
    lastFetches.set(`${node} ${clip}`, fetch);
    if (index !== (previous?.segment ?? -1) + 1) yield ["clip-order", `${description}, after ${previous?.segment}`];
    if (uploads.has(clip)) {
      const { first_frame: firstFrame = 0, frame_count: frameCount = 0 } = locations.get(previous?.sha256) ?? {};
      if (locations.get(sha256)?.first_frame !== firstFrame + frameCount) {
        yield ["clip-integrity", `${description}: it does not hold frame ${firstFrame + frameCount} of the upload`];
      }
      continue;
    }
    const key = `${streamNames.get(fetch.stream_id)}/${fetch.number}`;
    if (references.get(`${key}/${rendition}`)?.[0].sha256 !== sha256)
      yield ["clip-integrity", `${description}: not ${key}`];
    if (previous?.rendition !== rendition && !downloads.get(key)?.key_frame) {
      yield ["clip-reference", `${description}: rendition ${rendition} starts without a key frame`];
    }
  }
}

/** Maps each clip or angle to the stream and the saved segments of its last entry on any phone. */
function indexAngles(events) {
  const streamNames = indexStreamNames(events);
  const manifests = indexSegments(events, "manifest");
  return new Map(
    selectEvents(events, "angle")
      .filter(({ numbers }) => numbers.length)
      .sort((left, right) => left.numbers.length - right.numbers.length)
      .map(({ clip, stream_id, numbers }) => {
        const stream = streamNames.get(stream_id);
        return [clip, { stream, numbers, segments: numbers.map((number) => manifests.get(`${stream}/${number}`)) }];
      }),
  );
}

/** Returns the capture time of the picture at `positionMs` from the start of `segments`. */
function getCaptureMs(segments, positionMs) {
  let remainingMs = positionMs;
  for (const { captured_at_ms, duration_ms } of segments) {
    remainingMs -= duration_ms;
    if (remainingMs <= 0) return captured_at_ms + remainingMs;
  }
  return segments.at(-1).captured_at_ms + remainingMs;
}

function* checkStoredClip(events, clip, expected) {
  const audits = selectEvents(events, "clip_audited");
  for (const { node } of selectEvents(events, "audit_log")) {
    const audit = findEvent(audits, { node, clip });
    for (const [name, value] of Object.entries(expected)) {
      if (JSON.stringify(audit[name]) !== JSON.stringify(value)) {
        yield [
          "lost-clip",
          `${node} has ${name} ${JSON.stringify(audit[name])} for ${clip}, expected ${JSON.stringify(value)}`,
        ];
      }
    }
  }
}

function* checkMoments(events) {
  const angles = indexAngles(events);
  const audits = selectEvents(events, "clip_audited");
  for (const { title, at_ms: atMs, status, clip, repeated_clip, moment, error } of selectEvents(events, "moment")) {
    const names = new Set(audits.filter((audit) => audit.title === title).map((audit) => audit.clip));
    if (repeated_clip !== clip || names.size !== (status === 200 ? 1 : 0)) {
      yield [
        "idempotency",
        `${title} got ${status} ${clip ?? error}, then ${repeated_clip}, and is stored as [${[...names]}]`,
      ];
    }
    if (status !== 200) continue;
    const isWithdrawn = findEvent(events, { event: "withdrawn", clip }).status === 200;
    yield* checkStoredClip(events, clip, isWithdrawn ? { state: "withdrawn" } : { state: "published", moment });
    const listed = [...moment.angles.map(({ stream }) => stream), ...moment.omitted_streams];
    if (listed.sort().join() !== [...listCameras(events)].sort().join()) yield ["angle", `${title} names ${listed}`];
    for (const [index, { stream, in_ms, start_ms }] of moment.angles.entries()) {
      const angle = angles.get(index ? `${clip}~${index}` : clip);
      if (!angle && isWithdrawn) continue;
      const errorMs =
        angle?.stream === stream && getCaptureMs(angle.segments, in_ms + moment.instant_ms - start_ms) - atMs;
      if (errorMs === false || Math.abs(errorMs) > ANGLE_TOLERANCE_MS) {
        yield ["angle", `angle ${stream} of ${title} shows ${angle?.stream}, ${errorMs} ms from the instant`];
      }
    }
  }
}

function* checkFanCuts(events) {
  const angles = indexAngles(events);
  const results = selectEvents(events, "fan_cut");
  const faults = selectEvents(events, "fault");
  const manifests = indexSegments(events, "manifest");
  for (const { node, camera, last, t_ms } of selectEvents(events, "fan_cut_requested")) {
    const isInTime = (event) =>
      event.node === node && event.t_ms >= t_ms && event.t_ms <= t_ms + CUT_RESULT_LIMIT_MS + SCHEDULING_TOLERANCE_MS;
    if (!results.some(isInTime) && !faults.some(isInTime))
      yield ["fan-cut", `${node} got no result for ${camera}/${last}`];
  }
  for (const { node, camera, last, result, text } of results) {
    const description = `${node} got ${result} "${text}" for ${camera}/${last}`;
    if (!["SAVED", "UNCONFIRMED", "WITHDRAWN"].includes(result)) yield ["fan-cut", description];
    if (result !== "SAVED") continue;
    yield* checkStoredClip(events, text, { state: "published" });
    const { stream, numbers = [], segments = [] } = angles.get(text) ?? {};
    const durationMs = segments
      .filter((item) => item?.segment <= last)
      .reduce((sum, item) => sum + item.duration_ms, 0);
    const isWhole = durationMs >= FAN_CUT_MS || !manifests.has(`${camera}/${numbers[0] - 1}`);
    if (stream !== camera || !numbers.includes(last) || !isWhole) {
      yield ["fan-cut", `${description}, which holds ${stream}/${numbers[0]} to ${numbers.at(-1)}`];
    }
  }
}

function* checkUploads(events) {
  for (const { clip, status, end_offset, stored_bytes, read_clip } of selectEvents(events, "piece")) {
    if (status !== 200 || read_clip !== clip || stored_bytes !== end_offset) {
      yield ["lost-upload", `${clip} got ${status} at ${end_offset} bytes, and then ${read_clip} had ${stored_bytes}`];
    }
  }
  for (const { clip, title, state, error, status, frame_count } of selectEvents(events, "uploaded")) {
    if (state !== "accepted" || status !== 200)
      yield ["lost-upload", `${clip} is ${state} (${error}); approval got ${status}`];
    yield* checkStoredClip(events, clip, { state: "published", title });
    for (const audit of selectEvents(events, "upload_audited").filter((event) => event.clip === clip)) {
      if (audit.frame_count !== frame_count) {
        yield ["lost-upload", `${audit.node} has ${audit.frame_count} frames of ${clip}, expected ${frame_count}`];
      }
    }
  }
}

function* checkFeeds(events) {
  const audits = selectEvents(events, "stream_audited");
  for (const { clip, status, error, accepted_frame_count, sent_frame_count } of selectEvents(events, "filmed")) {
    yield* checkStoredClip(events, clip, { state: "ended" });
    for (const { node } of selectEvents(events, "audit_log")) {
      const { frame_count: frameCount = 0 } = findEvent(audits, { node, name: clip });
      if (frameCount < accepted_frame_count || frameCount > sent_frame_count) {
        const expected = `expected ${accepted_frame_count} to ${sent_frame_count}`;
        yield ["lost-feed", `${node} has ${frameCount} frames of ${clip}, ${expected}; its end got ${status} ${error}`];
      }
    }
  }
}

function* checkAccess(events) {
  for (const { subject, valid, status, t_ms } of selectEvents(events, "token_checked")) {
    if (valid ? status !== 200 : ![401, 403].includes(status)) {
      yield ["access", `the ${valid ? "valid" : "void"} token of ${subject} got ${status} at ${t_ms}`];
    }
  }
  const actions = { account_added: "add_operator", account_removed: "remove_operator" };
  for (const { node, entries } of selectEvents(events, "audit_log")) {
    for (const { event, name } of selectEvents(events, ...Object.keys(actions))) {
      const count = entries.filter((entry) => entry === `${actions[event]} ${name}`).length;
      if (count !== 1) yield ["audit-log", `${node} has ${count} entries ${actions[event]} ${name}, expected 1`];
    }
  }
  const { phone, revoked_ms: revokedMs } = findEvent(events, { event: "revoked" });
  const deliveries = selectEvents(events, "played", "fetched").filter(
    ({ node, outcome }) => node === phone && outcome !== "skipped",
  );
  if (!(deliveries[0]?.t_ms < revokedMs)) yield ["incomplete", "no phone with video was revoked"];
  const delayMs = deliveries.at(-1)?.t_ms - revokedMs;
  if (delayMs > REVOCATION_LIMIT_MS) yield ["revocation", `${phone} got video ${delayMs} ms after the revocation`];
}

/** Returns the duration that phones played of `stream`, and how much of it they may have been unable to report. */
export function sumWatchedMs(events, stream) {
  const manifests = indexSegments(events, "manifest");
  const { phone, revoked_ms: revokedMs } = findEvent(events, { event: "revoked" });
  const ends = events
    .filter(({ signal }) => signal === "SIGKILL")
    .concat({ node: phone, t_ms: revokedMs + REPORT_INTERVAL_MS });
  const plays = selectEvents(events, "played").filter((play) => play.stream === stream && play.outcome !== "skipped");
  const isUnreported = (play) =>
    ends.some(
      ({ node, t_ms }) => node === play.node && t_ms >= play.t_ms && t_ms <= play.t_ms + 2 * REPORT_INTERVAL_MS,
    );
  const sumDurations = (items) =>
    items.reduce((sum, play) => sum + (manifests.get(getSegmentKey(play))?.duration_ms ?? 0), 0);
  return { watchedMs: sumDurations(plays), unreportedMs: sumDurations(plays.filter(isUnreported)) };
}

function* checkReports(events) {
  for (const { cameras, missing, exit_code, lost_edges } of selectEvents(events, "reported")) {
    if ((exit_code === 1) !== missing.length > 0 || (lost_edges.length && !missing.length)) {
      yield ["report", `exit code ${exit_code} with lost edges [${lost_edges}] and missing [${missing}]`];
    }
    for (const stream of listCameras(events)) {
      const { watchedMs, unreportedMs } = sumWatchedMs(events, stream);
      const reportedMs = 60_000 * (cameras.find(({ name }) => name === stream)?.minutes_watched ?? 0);
      // A crash of an edge loses about a second of its counts.
      const toleranceMs = 3000;
      const minimumMs = lost_edges.length ? 0 : watchedMs - unreportedMs - toleranceMs;
      if (reportedMs > watchedMs + toleranceMs || reportedMs < minimumMs) {
        yield ["report", `${stream} has ${reportedMs} ms watched, expected ${minimumMs} to ${watchedMs + toleranceMs}`];
      }
    }
  }
}

/** Requires that the run has exercised each feature. */
function* checkCoverage(events) {
  for (const fields of [
    { event: "moment", status: 200 },
    { event: "fan_cut", result: "SAVED" },
    { event: "upload_located" },
    { event: "filmed" },
    { event: "account_removed" },
    { event: "reported" },
  ]) {
    if (!findEvent(events, fields).event) yield ["incomplete", `no event has ${JSON.stringify(fields)}`];
  }
  if (!selectEvents(events, "compacted").some(({ size_bytes }) => size_bytes > 0)) {
    yield ["incomplete", "no replica restarted on a compacted log"];
  }
}

/** Returns all violations as [rule, message]. */
export function checkGoals(events) {
  const entitled = selectEntitledEvents(events);
  return [
    ...[checkCompletion, checkFailover, checkStreams, checkFanCuts].flatMap((checkRule) => [...checkRule(entitled)]),
    ...[
      checkCoverage,
      checkRequests,
      checkClipSegments,
      checkMoments,
      checkUploads,
      checkFeeds,
      checkAccess,
      checkReports,
    ].flatMap((checkRule) => [...checkRule(events)]),
  ];
}
