// Runs a venue as real processes under load and faults, and writes record.jsonl. Started by
// ./record-processes, which provides the LAN and the keys.
import { randomInt } from "node:crypto";
import { availableParallelism, loadavg } from "node:os";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import {
  callApi,
  camera,
  cameraPublisher,
  clientHost,
  cutLinks,
  edges,
  events,
  getEvents,
  origins,
  phones,
  publisher,
  readStatus,
  recordEvent,
  SEGMENT_MS,
} from "./deployment.js";
import {
  interruptHeads,
  interruptPhone,
  interruptRandomPhone,
  listPhones,
  restartMajorityOnOldData,
} from "./faults.js";
import { listPendingRequests } from "./process-rules.js";
import { startLoop, waitForOrigin, waitUntil } from "./waiting.js";
import { auditReplica, cutClip, readReplica, requestClip, requestMissedSegments } from "./workload.js";

/** Sleeps until shortly before the next acknowledgement is due, so that a fault interrupts a commit. */
function waitForCommit() {
  const elapsedMs = Date.now() - getEvents("saved").at(-1).t_ms;
  return sleep(Math.max(0, SEGMENT_MS - (elapsedMs % SEGMENT_MS) - randomInt(50)));
}

async function restartOriginAndPublisher() {
  await Promise.all(origins.map((origin) => origin.killProcess()));
  await sleep(3000);
  await publisher.killProcess();
  for (const node of [...origins, publisher]) {
    node.backUpDisk();
    node.startProcess();
  }
}

/** Leaves no server that knows the match time, and no correct wall clock. */
async function restartAllServers() {
  const servers = [...origins, ...edges, publisher];
  await Promise.all(servers.map((server) => server.killProcess()));
  recordEvent("servers_stopped");
  servers.forEach((server, index) => server.setClockOffset(-3600 - 600 * index));
  await sleep(2000);
  for (const server of servers) server.startProcess();
}

async function rotateKey(origin) {
  recordEvent("rotated", { status: (await callApi(origin, "keys/rotate", {})).status });
}

/** Each step receives the replicas, leader first, and returns its concurrent faults. */
const SERVER_STEPS = [
  () => [restartOriginAndPublisher()],
  ([leader]) => [leader.pauseProcess(3000), edges[0].restartProcess(500)],
  ([leader]) => [leader.restartProcess(0, "empty")],
  ([leader]) => [rotateKey(leader).then(() => leader.restartProcess(0, "same")), edges[1].pauseProcess(3000)],
  ([leader, follower]) => [follower.restartProcess(0, "old"), leader.pauseProcess(5000)],
  ([leader]) => [leader.restartProcess(0, "old"), edges[0].pauseProcess(3000)],
  ([leader, follower]) => [follower.restartProcess(0, "empty"), leader.restartProcess(2000, "same")],
  () => [publisher.restartProcess(0, "old")],
  ([, follower]) => [follower.restartProcess(0, "old"), publisher.pauseProcess(2500)],
  () => [publisher.restartProcess(0, "empty")],
  ([, follower]) => [follower.pauseProcess(3000), ...edges.map((edge) => edge.restartProcess(0))],
  ([leader, ...followers]) => [cutLinks(leader, followers, 4000), cutLinks(edges[0], [clientHost], 3000)],
  ([leader]) => [cutLinks(publisher, origins, 3000), leader.restartProcess(1000, "same")],
  (replicas) => [restartMajorityOnOldData(replicas)],
];

async function stepClock(node, offsetSeconds) {
  node.setClockOffset(offsetSeconds);
  await sleep(2500);
  recordEvent("skew_queried", { node: node.name, status_output: await readStatus() });
  node.setClockOffset(0);
  await sleep(1000);
}

/** Faults that leave a path from the camera to each phone, in the form of SERVER_STEPS. */
const TOLERATED_STEPS = [
  () => [cutLinks(edges[0], origins, 20_000)],
  ([leader]) => [cutLinks(leader, edges, 6000)],
  ([leader]) => [cutLinks(leader, [publisher], 6000)],
  ([leader]) => [stepClock(leader, 600)],
  () => [stepClock(edges[0], 600)],
  ([leader]) => [stepClock(leader, -3)],
];

async function injectToleratedFaults() {
  for (const startStep of TOLERATED_STEPS) {
    const replicas = await waitForOrigin();
    const startMs = Date.now();
    await Promise.all(startStep(replicas));
    recordEvent("tolerated", { start_ms: startMs, step: `${startStep}` });
    // TCP resends a cut connection's data only after its backoff.
    await sleep(3000);
  }
}

/** Ends the network camera's connection, then leaves it open and silent. */
async function interruptCamera() {
  camera.startProcess();
  cameraPublisher.startProcess();
  await waitUntil("a segment of the network camera", () => getEvents("relayed").length);
  await camera.restartProcess(4000);
  await sleep(12_000);
  await camera.pauseProcess(10_000);
  await camera.restartProcess(0);
  await sleep(12_000);
  await Promise.all([camera.killProcess(), cameraPublisher.killProcess()]);
}

async function injectFaults() {
  // A restart takes about 2 s, so all three return about 59 s after their fault.
  await waitUntil("three members", () => listPhones(false).length >= 3);
  const members = listPhones(false);
  const rejoins = [
    ["pause", 59_000],
    ["same", 57_000],
    ["empty", 57_000],
  ].map(([mode, durationMs], index) => interruptPhone(members[index], mode, durationMs));
  rejoins.push(
    sleep(58_000).then(() => Promise.all(listPhones(true).map((head) => interruptPhone(head, "empty", 5000)))),
  );
  // Failover is timed only here, while the servers supply video.
  for (const [count, mode] of [
    [3, "pause"],
    [5, "pause"],
    [1, "pause"],
    [3, "same"],
    [2, "cut"],
  ]) {
    await interruptHeads(count, mode, 2500);
    await sleep(randomInt(2500, 3500));
  }
  const stopPhoneFaults = startLoop(5000, interruptRandomPhone);
  for (const startStep of SERVER_STEPS) {
    const replicas = await waitForOrigin();
    await waitForCommit();
    await Promise.all(startStep(replicas));
  }
  await Promise.all([stopPhoneFaults(), ...rejoins, waitForOrigin()]);
  await sleep(10_000);
  await Promise.all([injectToleratedFaults(), interruptCamera()]);
  await restartAllServers();
  await waitForOrigin();
}

recordEvent("configured", { segment_ms: SEGMENT_MS });
for (const node of [...origins, ...edges, ...phones, publisher]) node.startProcess();
startLoop(5000, () => recordEvent("load", { load_per_core: loadavg()[0] / availableParallelism() }));
await waitForOrigin();
const loops = [
  ...origins.map((origin) => startLoop(150, () => readReplica(origin))),
  ...origins.map(() => startLoop(1000, cutClip)),
  startLoop(1500, requestClip),
];
await sleep(10_000);
await injectFaults();
await Promise.all(loops.map((stopLoop) => stopLoop()));
recordEvent("faults_ended");
for (const phone of phones) requestMissedSegments(phone);
await sleep(24_000);
await publisher.killProcess();
await sleep(3000);
await Promise.all(origins.map(auditReplica));
await waitUntil("all requested segments", () => listPendingRequests(events).length === 0);
recordEvent("ended");
// The end of the PID namespace terminates the children.
process.exit(0);
