// Runs a match as real processes through revocations, replay edits, the loss of a replica, a restore
// from a backup and `match new`, and writes record.jsonl. Started by ./record-processes.
import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { rmSync } from "node:fs";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { URL } from "node:url";
import {
  callApi,
  createPhoneCommand,
  edges,
  gareplay,
  getEvents,
  origins,
  phones,
  publisher,
  RADIO_URI,
  recordEvent,
  SEGMENT_MS,
} from "./deployment.js";
import { startLoop, waitForOrigin, waitUntil } from "./waiting.js";
import { auditReplica, listSavedNumbers, pickRandom, readReplica, requestClip, writeClip } from "./workload.js";

const SAMPLE_BYTES = 16;
const SEATS = phones.map((_, seat) => ({ block: 0, seat }));
/** The first loses its ticket and keeps trying it. The second gets the seat's replacement. */
const [revokedPhone, replacedPhone, revokedOfflinePhone, offlinePhone] = phones;

/** Part of each source symbol on the radio, by its first four bytes. */
const radioSamples = new Map();

function recordRadio() {
  const { hostname, port } = new URL(RADIO_URI);
  const socket = createSocket({ type: "udp4", reuseAddr: true });
  socket.bind(Number(port), () => socket.addMembership(hostname, "127.0.0.1"));
  socket.on("message", (frame) => {
    // A Data frame has its symbolId at offset 21. Below 256, the payload is the generation's own bytes.
    if (frame.length < 1000 || ![1, 64, 65, 66].includes(frame[1] & 0x7f) || frame.readUInt32BE(21) > 255) return;
    const sample = frame.subarray(500, 500 + SAMPLE_BYTES);
    if (new Set(sample).size > SAMPLE_BYTES / 2) radioSamples.set(sample.readInt32BE(), sample.toString("hex"));
  });
}

function countRadioSamples(bytes) {
  let count = 0;
  for (let offset = 0; offset + SAMPLE_BYTES <= bytes.length; offset++) {
    const sample = radioSamples.get(bytes.readInt32BE(offset));
    if (sample && sample === bytes.toString("hex", offset, offset + SAMPLE_BYTES)) count++;
  }
  return count;
}

/** Searches every tenth segment's plaintext for what the radio carried. */
async function searchPlaintext() {
  for (const segment of listSavedNumbers().filter((number) => number % 10 === 5)) {
    const { bytes } = await callApi(origins[0], `streams/live/segments/${segment}`);
    const counts = { sample_count: radioSamples.size, match_count: countRadioSamples(bytes) };
    recordEvent("plaintext_searched", { segment, bytes: bytes.length, ...counts });
  }
}

let clipCount = 0;

/** Cuts between two points, then renames, pins and unpins the clip, each on a random replica. */
async function editClip() {
  const saved = getEvents("saved");
  const lastIndex = Math.max(1, saved.length - 1 - randomInt(6));
  const [first, last] = [saved[lastIndex - 1], saved[lastIndex]];
  const firstStartMs = saved.slice(0, lastIndex - 1).reduce((sum, { duration_ms }) => sum + duration_ms, 0);
  const [inMs, outMs] = [randomInt(first.duration_ms), first.duration_ms + 1 + randomInt(last.duration_ms)];
  const clip = `clip-${clipCount++}`;
  const body = { stream: "live", name: clip, title: "Cut", in_ms: firstStartMs + inMs, out_ms: firstStartMs + outMs };
  const fields = { clip, first: first.segment, last: last.segment, in_ms: inMs, out_ms: outMs };
  let status = await writeClip("cut", pickRandom(origins), "clips", body, fields);
  const edits = [
    ["title", "PUT", { title: `Title of ${clip}` }, { title: `Title of ${clip}` }],
    ["pin", "POST", {}, { rank: "pinned" }],
    ...(clipCount % 10 === 0 ? [] : [["unpin", "POST", {}, { rank: "official" }]]),
  ];
  for (const [path, method, editBody, change] of edits) {
    if (status !== 200) return;
    ({ status } = await callApi(pickRandom(origins), `clips/${clip}/${path}`, editBody, { method }));
    recordEvent("edited", { clip, status, change });
  }
}

async function issueTickets() {
  const { tokens } = (await callApi(origins[0], "tickets", { seats: SEATS })).json;
  recordEvent("issued", { tokens });
  return tokens;
}

function startPhone(phone, token) {
  const isOffline = [revokedOfflinePhone, offlinePhone].includes(phone);
  phone.command = createPhoneCommand(phone.name, token, isOffline ? "offline.properties" : "venue.properties");
  phone.startProcess();
}

/** The replica that acknowledges the revocation loses its disk at once, and the edges restart. */
async function revokeTickets(tokens) {
  const [leader] = await waitForOrigin();
  const revoked = [revokedPhone, replacedPhone, revokedOfflinePhone];
  const revokedTokens = revoked.map((phone) => tokens[phones.indexOf(phone)]);
  const { status } = await callApi(leader, "tickets/revoke", { tokens: revokedTokens });
  for (const [index, phone] of revoked.entries()) {
    const fields = { token: revokedTokens[index], has_tower: phone !== revokedOfflinePhone };
    recordEvent("revoked", { phone: phone.name, status, ...fields });
  }
  await Promise.all([leader.restartProcess(0, "empty"), ...edges.map((edge) => edge.restartProcess(0))]);
  await waitForOrigin();
  await sleep(12_000);
  await Promise.all([revokedPhone.restartProcess(0, "same"), replacedPhone.killProcess()]);
  recordEvent("ticket_replaced", { phone: replacedPhone.name });
  startPhone(replacedPhone, (await issueTickets())[phones.indexOf(replacedPhone)]);
}

async function recordTicketChecks(tokens) {
  for (const origin of origins) {
    for (const token of tokens) {
      const { status } = await callApi(origin, "streams", undefined, { token });
      recordEvent("ticket_checked", { node: origin.name, token, status });
    }
  }
}

async function waitForPublication() {
  const savedCount = listSavedNumbers().length;
  await waitUntil("three new saved segments", () => listSavedNumbers().length >= savedCount + 3);
}

const killProcesses = (nodes) => Promise.all(nodes.map((node) => node.killProcess()));

/** Follows each row of docs/origin.md about a lost replica. */
async function loseReplica() {
  const [lost, first, second] = await waitForOrigin();
  await first.backUpRunningDisk();
  await lost.killProcess();
  await waitForPublication();
  await sleep(2000);
  await second.backUpRunningDisk();
  await Promise.all([first, second].map((origin) => origin.restartProcess(500, "same")));
  await waitForPublication();
  await Promise.all([first.restartProcess(500, "same"), second.restartProcess(500, "old")]);
  await waitForPublication();
  // The excluded replica and a disk from before the exclusion are a majority without acknowledged data.
  await killProcesses([first, second]);
  lost.startProcess();
  first.startProcess("old");
  await sleep(9000);
  second.startProcess();
  const [leader, ...followers] = await waitForOrigin();
  await waitForPublication();
  await killProcesses(origins);
  followers[0].startProcess("same", ["--disk-is-current"]);
  followers[1].startProcess();
  await waitForPublication();
  leader.startProcess("empty");
  await waitForOrigin();
}

function runMatchCommand(...options) {
  return new Promise((resolve) =>
    execFile(gareplay, ["match", ...options], (error, stdout, stderr) => {
      if (error) recordEvent("failed", { node: `match ${options[0]}`, cause: stderr });
      resolve(stdout);
    }),
  );
}

async function stopServers(servers) {
  for (const server of servers) await server.killProcess("SIGTERM");
}

/** Deletes all three data directories. The edges, the phones and the publisher keep running. */
async function restoreFromBackup() {
  await stopServers(origins);
  await runMatchCommand("backup", "--data", "origin-2", "origin-backup");
  await runMatchCommand("verify", "origin-backup");
  for (const { name } of origins) rmSync(name, { recursive: true });
  await runMatchCommand("restore", "origin-backup", "--data", "origin-2");
  recordEvent("restored");
  for (const origin of origins) origin.startProcess();
  await waitForOrigin();
}

/** The phones keep the previous match's tickets. */
async function startNextMatch(tokens) {
  await stopServers([...origins, ...edges]);
  await runMatchCommand("new", ...origins.map(({ name }) => name), publisher.name);
  recordEvent("match_replaced");
  const savedCount = getEvents("saved").length;
  for (const server of [...origins, ...edges, publisher]) server.startProcess();
  await waitUntil("a segment of the next match", () => getEvents("saved").length > savedCount);
  await phones.at(-1).killProcess();
  recordEvent("ticket_replaced", { phone: phones.at(-1).name });
  startPhone(phones.at(-1), (await issueTickets()).at(-1));
  await sleep(12_000);
  await recordTicketChecks(tokens);
}

recordEvent("configured", { segment_ms: SEGMENT_MS });
recordRadio();
for (const node of [...origins, ...edges, publisher]) node.startProcess();
await waitForOrigin();
const tokens = await issueTickets();
phones.forEach((phone, index) => startPhone(phone, tokens[index]));
await sleep(12_000);
const loops = [
  ...origins.map((origin) => startLoop(150, () => readReplica(origin))),
  ...origins.map(() => startLoop(2500, editClip)),
  startLoop(3000, requestClip),
];
await revokeTickets(tokens);
await loseReplica();
await restoreFromBackup();
await Promise.all(loops.map((stopLoop) => stopLoop()));
recordEvent("faults_ended");
await sleep(24_000);
await publisher.killProcess();
await sleep(3000);
await Promise.all(origins.map(auditReplica));
await recordTicketChecks(tokens);
await searchPlaintext();
recordEvent("ended");
await startNextMatch(tokens);
// The end of the PID namespace terminates the children.
process.exit(0);
