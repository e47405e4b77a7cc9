// The clients of the recorded run: HTTP readers and writers, and the applications on the phones.
import { createHash, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { selectEvents } from "./common.js";
import { callApi, events, origins, phones, recordEvent } from "./deployment.js";

let clipCount = 0;

export function pickRandom(items) {
  return items.length ? items[randomInt(items.length)] : undefined;
}

export function getSavedCount() {
  return 1 + Math.max(-1, ...selectEvents(events, "saved").map(({ segment }) => segment));
}

/** Lists the offset and the mfhd sequence number of each moof box of an fMP4 file. */
function listFragments(bytes) {
  const fragments = [];
  for (let offset = 0; offset + 24 <= bytes.length; offset += Math.max(8, bytes.readUInt32BE(offset))) {
    if (bytes.toString("latin1", offset + 4, offset + 8) === "moof") {
      fragments.push({ offset, sequence: bytes.readUInt32BE(offset + 20) });
    }
  }
  return fragments;
}

/** Records one download, and returns its bytes without the init segment. */
async function readSegment(origin, segment, final) {
  const { status, bytes } = await callApi(origin, `streams/live/segments/${segment}`);
  const fragments = listFragments(bytes);
  recordEvent("served", {
    node: origin.name,
    stream: "live",
    segment,
    status,
    final,
    sha256: createHash("sha256").update(bytes).digest("hex"),
    sequences: fragments.map(({ sequence }) => sequence),
  });
  return bytes.subarray(fragments[0]?.offset);
}

export async function readReplica(origin) {
  const sentMs = Date.now();
  const { status, json } = await callApi(origin, "streams");
  if (status !== 200) return;
  const count = json.streams[0]?.segment_count ?? 0;
  recordEvent("listed", { node: origin.name, sent_ms: sentMs, count });
  if (count > 0) await readSegment(origin, randomInt(count), false);
}

async function writeClip(event, origin, path, body, fields) {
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
  const last = Math.max(0, getSavedCount() - 1 - randomInt(6));
  const range = { first: Math.max(0, last - randomInt(2)), last };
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
  const cut = pickRandom(selectEvents(events, "cut").filter(({ status }) => status === 200));
  if (!phone || !cut) return;
  recordEvent("requested", { node: phone.name, clip: cut.clip, segment: cut.last - cut.first });
  phone.child.stdin.write(`clip ${cut.clip}\n`);
}

/** Requests each segment of the last 60 s that `phone` has not received in full. */
export function requestMissedSegments(phone) {
  const receivedSegments = new Set(
    selectEvents(events, "played", "fetched")
      .filter(({ node, stream, outcome }) => node === phone.name && stream && (outcome ?? "full") === "full")
      .map(({ segment }) => segment),
  );
  for (const { stream, segment, t_ms } of selectEvents(events, "saved")) {
    if (receivedSegments.has(segment) || t_ms < Date.now() - 60_000) continue;
    recordEvent("requested", { node: phone.name, stream, segment });
    phone.child.stdin.write(`segment ${segment}\n`);
  }
}

/** Downloads every acknowledged segment and clip from `origin`. */
export async function auditReplica(origin) {
  const segments = [];
  for (let segment = 0; segment < getSavedCount(); segment++) segments.push(await readSegment(origin, segment, true));
  for (const { clip, first, last } of selectEvents(events, "cut")) {
    const {
      status,
      json: { state },
    } = await callApi(origin, `clips/${clip}`);
    const preview = state === "published" ? await callApi(origin, `clips/${clip}/preview`) : undefined;
    const intact = preview && segments.slice(first, last + 1).every((media) => preview.bytes.includes(media));
    recordEvent("audited", { node: origin.name, clip, status, state, intact });
  }
}
