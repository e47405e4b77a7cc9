// The clients of the recorded run: HTTP readers and writers, and the applications on the phones.
import { createHash, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { findEvent, listClipSegments } from "./common.js";
import { callApi, getEvents, origins, phones, recordEvent, SEGMENT_MS } from "./deployment.js";

/** The default ladder of `publish`. */
const RENDITION_COUNT = 8;
const SEGMENTS_PER_GROUP = 2000 / SEGMENT_MS;
let clipCount = 0;

export function pickRandom(items) {
  return items.length ? items[randomInt(items.length)] : undefined;
}

/** Lists the acknowledged segment numbers in ascending order. */
export function listSavedNumbers(beforeMs = Infinity, stream = "live") {
  const saved = getEvents("saved").filter((event) => event.stream === stream && event.t_ms < beforeMs);
  return [...new Set(saved.map(({ segment }) => segment))].sort((left, right) => left - right);
}

function hashBytes(bytes) {
  return createHash("sha256").update(bytes).digest("hex");
}

/** Lists the top-level boxes of `type` in an fMP4 file. */
function listBoxes(bytes, type) {
  const boxes = [];
  for (let offset = 0; offset + 8 <= bytes.length; ) {
    const endOffset = offset + Math.max(8, bytes.readUInt32BE(offset));
    if (bytes.toString("latin1", offset + 4, offset + 8) === type) boxes.push(bytes.subarray(offset, endOffset));
    offset = endOffset;
  }
  return boxes;
}

/**
 * Hashes the samples of an fMP4 file, as [video, audio]. Unlike their timestamps, a clip's preview leaves them
 * unchanged. Each trun box has a data offset, and each of its entries starts with a duration and a size.
 */
export function hashSamples(bytes) {
  const tracks = [[], []];
  for (const moof of listBoxes(bytes, "moof")) {
    for (const traf of listBoxes(moof.subarray(8), "traf")) {
      const hashes = tracks[listBoxes(traf.subarray(8), "tfhd")[0].readUInt32BE(12) - 1];
      for (const trun of listBoxes(traf.subarray(8), "trun")) {
        const sampleCount = trun.readUInt32BE(12);
        let offset = moof.byteOffset - bytes.byteOffset + trun.readInt32BE(16);
        for (let index = 0; index < sampleCount; index++) {
          const size = trun.readUInt32BE(24 + (index * (trun.length - 20)) / sampleCount);
          hashes.push(hashBytes(bytes.subarray(offset, (offset += size))));
        }
      }
    }
  }
  return tracks;
}

/** A preview has all video samples of `segments`, and may lack an audio sample where it aligns the tracks. */
function isPreviewIntact(bytes, segments) {
  const [video, audio] = hashSamples(bytes);
  const [expectedVideo, expectedAudio] = [0, 1].map((track) => segments.flatMap(({ tracks }) => tracks[track]));
  const missingAudio = expectedAudio.filter((hash) => !audio.includes(hash));
  return video.length > 0 && video.join() === expectedVideo.join() && missingAudio.length <= 2;
}

/** Records one download. Only a segment that starts with a key frame has an init segment. */
export async function readSegment(origin, segment, rendition, final, stream = "live") {
  const { status, bytes } = await callApi(origin, `streams/${stream}/segments/${segment}?rendition=${rendition}`);
  const fields = { node: origin.name, stream, segment, rendition, status, final };
  const keyFrame = listBoxes(bytes, "moov").length > 0;
  const sequences = listBoxes(bytes, "moof").map((box) => box.readUInt32BE(20));
  recordEvent("served", { ...fields, sha256: hashBytes(bytes), key_frame: keyFrame, sequences });
  return { segment, key_frame: keyFrame, tracks: final && rendition === 0 && hashSamples(bytes) };
}

/** Asks for the newest segment that was saved before `origin` started, then downloads a random older one. */
export async function readReplica(origin) {
  const sentMs = Date.now();
  const first = listSavedNumbers(findEvent(getEvents("started"), { node: origin.name }).t_ms).at(-1) ?? 0;
  const { status, json } = await callApi(origin, `streams/live/segments?first=${first}&limit=1`);
  if (status !== 200 && status !== 404) return;
  recordEvent("listed", { node: origin.name, sent_ms: sentMs, segment: json.segments?.[0]?.segment ?? -1 });
  await readSegment(origin, pickRandom(listSavedNumbers()), randomInt(RENDITION_COUNT), false);
}

export async function writeClip(event, origin, path, body, fields) {
  const sentMs = Date.now();
  const { status } = await callApi(origin, path, body);
  const readBack = status === 200 ? await callApi(origin, `clips/${fields.clip}`) : undefined;
  recordEvent(event, {
    ...fields,
    node: origin.name,
    sent_ms: sentMs,
    status,
    read_status: readBack?.status,
    read_state: readBack?.json.state,
  });
  return status;
}

/** Cuts a clip on a random replica, and withdraws every third clip on another random one. */
export async function cutClip() {
  const numbers = listSavedNumbers();
  const lastIndex = Math.max(0, numbers.length - 1 - randomInt(6 * SEGMENTS_PER_GROUP));
  const firstIndex = Math.max(0, lastIndex - randomInt(2 * SEGMENTS_PER_GROUP));
  const range = { first: numbers[firstIndex], last: numbers[lastIndex] };
  const clip = `clip-${clipCount++}`;
  const status = await writeClip(
    "cut",
    pickRandom(origins),
    "clips",
    { stream: "live", name: clip, ...range },
    { clip, ...range },
  );
  if (status === 200 && randomInt(3) === 0) {
    await sleep(randomInt(3000));
    await writeClip("withdrawn", pickRandom(origins), `clips/${clip}/withdraw`, {}, { clip });
  }
}

/** Makes a random phone request a random acknowledged clip, which may have been withdrawn. */
export function requestClip() {
  const phone = pickRandom(phones.filter(({ state }) => state === "running"));
  const cut = pickRandom(getEvents("cut").filter(({ status }) => status === 200));
  if (!phone || !cut) return;
  recordEvent("requested", { node: phone.name, clip: cut.clip });
  phone.child.stdin.write(`clip ${cut.clip}\n`);
}

/** Requests each number of the last `windowMs` that `phone` has not received in full, and the first of each gap. */
export function requestMissedSegments(phone, windowMs = 60_000) {
  const stream = phone.command.at(-1);
  const receivedSegments = new Set(
    getEvents("played")
      .concat(getEvents("fetched"))
      .filter((event) => event.node === phone.name && event.stream === stream && (event.outcome ?? "full") === "full")
      .map(({ segment }) => segment),
  );
  const startMs = Date.now() - windowMs;
  const saved = getEvents("saved").filter((event) => event.stream === stream && event.t_ms >= startMs);
  const newestSegment = listSavedNumbers(Infinity, stream).at(-1);
  for (const segment of new Set(saved.flatMap((event) => [event.segment, event.segment + 1]))) {
    if (receivedSegments.has(segment) || segment > newestSegment) continue;
    recordEvent("requested", { node: phone.name, stream, segment });
    phone.child.stdin.write(`segment ${stream} ${segment}\n`);
  }
}

/** Records the manifests of one rendition, and returns their numbers. */
export async function readManifests(origin, rendition, stream = "live") {
  const numbers = [];
  for (;;) {
    const query = `first=${(numbers.at(-1) ?? -1) + 1}&limit=500&rendition=${rendition}`;
    const { segments } = (await callApi(origin, `streams/${stream}/segments?${query}`)).json;
    if (!segments?.length) return numbers;
    for (const manifest of segments) recordEvent("manifest", { node: origin.name, rendition, ...manifest });
    numbers.push(...segments.map(({ segment }) => segment));
  }
}

/** Downloads every rendition of every acknowledged or listed segment, and every clip, from `origin`. */
export async function auditReplica(origin) {
  const downloadRendition = async (rendition) => {
    const numbers = new Set([...listSavedNumbers(), ...(await readManifests(origin, rendition))]);
    const downloads = [];
    for (const segment of [...numbers].sort((left, right) => left - right)) {
      downloads.push(await readSegment(origin, segment, rendition, true));
    }
    return downloads;
  };
  const [segments] = await Promise.all([...Array(RENDITION_COUNT).keys()].map(downloadRendition));
  for (const { clip, first, last } of getEvents("cut")) {
    const { status, json } = await callApi(origin, `clips/${clip}`);
    const { state, title, rank, in_ms, out_ms } = json;
    const preview = state === "published" ? await callApi(origin, `clips/${clip}/preview`) : undefined;
    const intact = preview && isPreviewIntact(preview.bytes, listClipSegments(segments, first, last));
    const fields = { state, title, rank, in_ms, out_ms, intact, preview_status: preview?.status };
    recordEvent("audited", { node: origin.name, clip, status, ...fields });
  }
}
