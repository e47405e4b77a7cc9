// The clients of a goal: editors, moderators, and fans who cut, upload and film.
// Each repeats a request as the manual says.
import { execFileSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { callApi, getEvents, origins, phones, recordEvent } from "./deployment.js";
import { waitUntil } from "./waiting.js";
import { pickRandom } from "./workload.js";

export const CAMERAS = ["live", "goal", "side", "corner"];
const PIECE_BYTES = 256 * 1024;
const FEED_PIECE_FRAME_COUNT = 15;
let seatCount = 100;
let operationCount = 0;

/** Repeats a request on random replicas while its status is one of `retryStatuses`. */
export function callUntilAnswered(path, body, { retryStatuses = [0, 503], ...options } = {}) {
  return waitUntil(`an answer to ${path}`, async () => {
    const response = await callApi(pickRandom(origins), path, body, { timeoutMs: 3000, ...options });
    return !retryStatuses.includes(response.status) && response;
  });
}

function encodeVideo(file, options) {
  execFileSync(
    "ffmpeg",
    `-v error -f lavfi ${options} -c:v libx264 -preset ultrafast -pix_fmt yuv420p ${file}`.split(" "),
  );
  return readFileSync(file);
}

/** The number of frames identifies each recording. */
const RECORDINGS = [90, 105, 120].map((frameCount) => ({
  frameCount,
  bytes: encodeVideo(`upload-${frameCount}.mp4`, `-i testsrc2=s=320x180:r=30 -frames:v ${frameCount} -qp 4`),
}));
const FEED = encodeVideo(
  "feed.mp4",
  `-i testsrc2=s=160x90:r=30 -t 15 -g ${FEED_PIECE_FRAME_COUNT} ` +
    "-movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer",
);

/** Lists the end offset of each of the feed's fragments. */
function listFeedOffsets() {
  const offsets = [];
  for (let offset = 0; offset < FEED.length; offset += FEED.readUInt32BE(offset)) {
    if (FEED.toString("latin1", offset + 4, offset + 8) === "mdat") offsets.push(offset + FEED.readUInt32BE(offset));
  }
  return offsets;
}

async function issueTicket() {
  return (await callUntilAnswered("tickets", { seats: [{ block: 0, seat: seatCount++ }] })).json.tokens[0];
}

export function listRunningPhones() {
  return phones.filter(({ state }) => state === "running");
}

function requestClip(phone, clip) {
  recordEvent("clip_requested", { node: phone.name, clip });
  phone.child.stdin.write(`clip ${clip}\n`);
}

/** Every phone cuts the picture that it shows, and then plays the cut. */
export async function cutOnPhones() {
  const startMs = Date.now();
  for (const phone of listRunningPhones()) {
    const play = getEvents("played").findLast(({ node, outcome }) => node === phone.name && outcome !== "skipped");
    if (!CAMERAS.includes(play?.stream) || play.t_ms < startMs - 5000) continue;
    recordEvent("fan_cut_requested", { node: phone.name, camera: play.stream, last: play.segment });
    phone.child.stdin.write(`fan-cut ${play.stream} ${play.segment}\n`);
  }
  await sleep(4000);
  const cuts = getEvents("fan_cut").filter(({ t_ms, result }) => t_ms >= startMs && result === "SAVED");
  for (const phone of listRunningPhones().filter(() => randomInt(4) === 0)) {
    if (cuts.length) requestClip(phone, pickRandom(cuts).text);
  }
}

/** Cuts a moment twice with one key, has all phones play one of two angles, and withdraws every fourth. */
export async function cutMoment() {
  const title = `Moment ${operationCount++}`;
  const atMs = Date.now();
  const body = { at: new Date(atMs).toISOString(), before_s: 3, after_s: 1, streams: CAMERAS, title };
  const cutOnce = () => callUntilAnswered("moments", { ...body, idempotency_key: title }, { timeoutMs: 8000 });
  const { status, json } = await cutOnce();
  const repeatedClip = status === 200 ? (await cutOnce()).json.name : undefined;
  const { name: clip, moment, error } = json;
  recordEvent("moment", { title, at_ms: atMs, status, clip, repeated_clip: repeatedClip, moment, error });
  if (status !== 200) return;
  const angles = [clip, moment.angles.length > 1 ? `${clip}~${moment.angles.length - 1}` : clip];
  for (const phone of listRunningPhones()) requestClip(phone, pickRandom(angles));
  if (getEvents("moment").length % 4 !== 0) return;
  await sleep(randomInt(3000));
  recordEvent("withdrawn", { clip, status: (await callUntilAnswered(`clips/${clip}/withdraw`, {})).status });
}

/** Uploads in pieces, approves the clip, and has all phones play it. */
export async function uploadRecording() {
  const { frameCount, bytes } = pickRandom(RECORDINGS);
  const title = `Upload ${operationCount++}`;
  const options = { token: await issueTicket() };
  const start = { key: "recording", size_bytes: bytes.length, title };
  const { name: clip } = (await callUntilAnswered("uploads/start", start, options)).json;
  for (let offset = 0; offset < bytes.length; offset += PIECE_BYTES) {
    const piece = bytes.subarray(offset, offset + PIECE_BYTES);
    const { status } = await callUntilAnswered(`uploads/${clip}/data?offset=${offset}`, piece, options);
    const { json } = await callUntilAnswered("uploads/start", start, options);
    const storedBytes = json.state === "accepted" ? bytes.length : json.stored_bytes;
    recordEvent("piece", {
      clip,
      status,
      end_offset: offset + piece.length,
      stored_bytes: storedBytes,
      read_clip: json.name,
    });
  }
  const { state, error } = await waitUntil(`the check of ${clip}`, async () => {
    const { json } = await callUntilAnswered(`uploads/${clip}`, undefined, options);
    return json.state !== "checking" && json;
  });
  const { status } = await callUntilAnswered(`clips/${clip}/approve`, {}, { retryStatuses: [0, 202, 503] });
  recordEvent("uploaded", { clip, title, state, error, status, frame_count: frameCount });
  if (status === 200) for (const phone of listRunningPhones()) requestClip(phone, clip);
}

/** Sends an approved feed in real time, which `viewer` watches. A new recording follows each 412. */
export async function filmFeed(viewer) {
  const token = await issueTicket();
  const { name: clip } = (await callUntilAnswered("feeds", {}, { token, retryStatuses: [0, 429, 503] })).json;
  if ((await callUntilAnswered(`clips/${clip}/approve`, {})).status !== 200) return;
  if (viewer.state === "running") viewer.child.stdin.write(`stream ${clip}\n`);
  const endOffsets = listFeedOffsets();
  const counts = { accepted_frame_count: 0, sent_frame_count: 0 };
  for (let index = 0, sentCount = 0; sentCount < endOffsets.length; sentCount++) {
    const offset = endOffsets[index - 1] ?? 0;
    const piece = FEED.subarray(offset, endOffsets[index++]);
    const options = { token, retryStatuses: [0, 409, 429, 503] };
    const [{ status }] = await Promise.all([
      callUntilAnswered(`feeds/${clip}/data?offset=${offset}`, piece, options),
      sleep(500),
    ]);
    counts.sent_frame_count += FEED_PIECE_FRAME_COUNT;
    if (status === 200) counts.accepted_frame_count += FEED_PIECE_FRAME_COUNT;
    else if (status === 412 && (await callUntilAnswered(`feeds/${clip}/resume`, {}, { token })).status === 200)
      index = 0;
    else break;
  }
  const { status, json } = await callUntilAnswered(`feeds/${clip}`, undefined, {
    token,
    method: "DELETE",
    timeoutMs: 25_000,
  });
  recordEvent("filmed", { clip, status, error: json.error, ...counts });
}

/** Asks a random replica whether it accepts `token`, which it must know to be `valid` or not. */
async function checkToken(subject, path, token, valid) {
  const { status } = await callUntilAnswered(path, undefined, { token });
  recordEvent("token_checked", { subject, path, token, valid, status });
}

/** Adds an account, and removes every second one. The token of an unacknowledged account is lost. */
export async function changeAccount() {
  const name = `operator-${operationCount++}`;
  const { status, json } = await callApi(
    pickRandom(origins),
    "operators",
    { name, role: "viewer" },
    { timeoutMs: 3000 },
  );
  if (status !== 201) return;
  recordEvent("account_added", { name });
  await checkToken(name, "session", json.token, true);
  if (randomInt(2) === 0) return;
  await callUntilAnswered(`operators/${name}`, undefined, { method: "DELETE" });
  recordEvent("account_removed", { name });
  await checkToken(name, "session", json.token, false);
}

export async function revokeTicket(token) {
  await checkToken(token, "streams", token, true);
  await callUntilAnswered("tickets/revoke", { tokens: [token] });
  const revokedMs = Date.now();
  await checkToken(token, "streams", token, false);
  return revokedMs;
}

export async function revokeNewTicket() {
  await revokeTicket(await issueTicket());
}
