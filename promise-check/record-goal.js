// Runs four cameras through a series of goals, each with other faults, and writes record.jsonl. Started by
// ./record-processes.
import { randomInt } from "node:crypto";
import { copyFileSync, mkdirSync, rmSync, statSync, truncateSync } from "node:fs";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import {
  clientHost,
  createPhoneCommand,
  cutLinks,
  edges,
  events,
  gareplay,
  NodeProcess,
  origins,
  phones,
  publisher,
  recordEvent,
  SEGMENT_MS,
  tickets,
} from "./deployment.js";
import { interruptPhone, listPhones, restartMajorityOnOldData } from "./faults.js";
import { auditGoals, recordReport } from "./goal-audit.js";
import { listPendingClips, listPendingSegments } from "./goal-rules.js";
import {
  CAMERAS,
  changeAccount,
  cutMoment,
  cutOnPhones,
  filmFeed,
  revokeNewTicket,
  revokeTicket,
  uploadRecording,
} from "./goal-workload.js";
import { startLoop, waitForOrigin, waitUntil } from "./waiting.js";
import { pickRandom } from "./workload.js";

const RECOVERY_WINDOW_MS = 10_000;
/** No phone stays on the last camera, so edges must fetch its replays. */
const PHONE_STREAMS = [...Array(9).fill("live"), ...Array(4).fill("goal"), "side", "side", "live"];
const [revokedPhone, rejoiningPhone, feedViewer, switchingPhone] = [phones[0], ...phones.slice(-3)];

function createPublisher(stream, host, options) {
  const name = `publisher-${stream}`;
  return new NodeProcess(name, [gareplay, "publish", "--stream", stream, "--spool", name, ...options.split(" ")], host);
}

/** Each has another view or segment duration, so that no two share a hash. */
const publishers = [
  publisher,
  createPublisher("goal", 7, "--built-in=goal --mbps 1.6"),
  createPublisher("side", 8, "--built-in=main --mbps 0.8 --segment-ms 400"),
  createPublisher("corner", 9, "--built-in=goal --mbps 0.8 --segment-ms 1000"),
];

function interruptHeads(count, mode) {
  const heads = listPhones(true)
    .filter((phone) => phone !== revokedPhone)
    .slice(0, count);
  return heads.map((head) => interruptPhone(head, mode, 2500, RECOVERY_WINDOW_MS));
}

/** Failover is timed only while the servers supply video. */
function interruptTimedHeads(count, mode) {
  const interruptions = interruptHeads(count, mode);
  recordEvent("heads_interrupted", { count: interruptions.length, mode });
  return interruptions;
}

/** `changeDisk` gets the path of the replica's compacted log while the replica is down. */
async function restartOnChangedDisk(origin, changeDisk) {
  await origin.killProcess();
  const path = `${origin.name}/compacted-log`;
  recordEvent("compacted", { node: origin.name, size_bytes: statSync(path, { throwIfNoEntry: false })?.size ?? 0 });
  changeDisk(path);
  origin.startProcess();
}

/** Leaves a compacted log with entries that the log lacks. */
function revertLog(origin) {
  return restartOnChangedDisk(origin, () => copyFileSync(`${origin.name}.backup/log`, `${origin.name}/log`));
}

async function revokePhone() {
  const revokedMs = await revokeTicket(tickets[phones.indexOf(revokedPhone)]);
  recordEvent("revoked", { phone: revokedPhone.name, revoked_ms: revokedMs });
}

/** Each step receives the replicas, leader first, and returns the concurrent faults of one goal. */
const GOAL_STEPS = [
  () => [],
  () => interruptTimedHeads(3, "empty"),
  () => interruptTimedHeads(3, "pause"),
  ([leader]) => [leader.restartProcess(0, "same"), ...interruptHeads(1, "pause")],
  () => [edges[0].restartProcess(500, "same"), publishers[1].restartProcess(0, "same")],
  ([leader]) => [leader.pauseProcess(3000), edges[1].pauseProcess(3000), publishers[2].pauseProcess(2500)],
  ([leader]) => [revokePhone().then(() => leader.restartProcess(0, "empty")), edges[1].restartProcess(0, "same")],
  ([leader, ...followers]) => [cutLinks(leader, followers, 4000), cutLinks(edges[0], [clientHost], 3000)],
  ([leader]) => [leader.restartProcess(0, "old"), publishers[3].restartProcess(0, "old")],
  ([, follower]) => [revertLog(follower), cutLinks(edges[0], origins, 5000), ...interruptHeads(2, "cut")],
  ([leader, first, second]) => [
    restartOnChangedDisk(leader, (path) => truncateSync(path, statSync(path).size - 100)),
    restartOnChangedDisk(first, (path) => rmSync(path, { force: true })),
    restartOnChangedDisk(second, () => {}),
  ],
  () => [...edges.map((edge) => edge.restartProcess(0, "same")), ...interruptHeads(2, "same")],
  ([leader]) => [
    cutLinks(publishers[1], origins, 3000),
    cutLinks(leader, edges, 5000),
    publisher.restartProcess(0, "empty"),
  ],
  (replicas) => [restartMajorityOnOldData(replicas)],
  () => [],
];

/** A client that gets no answer for 60 s is a violation, and the run continues. */
async function runClient(client) {
  try {
    await client();
  } catch (error) {
    recordEvent("failed", { node: client.name, cause: error.message });
  }
}

async function runGoals() {
  // A restart takes about 2 s, so this phone returns about 59 s after its fault.
  const clients = [interruptPhone(rejoiningPhone, "empty", 57_000)];
  for (const startStep of GOAL_STEPS) {
    const replicas = await waitForOrigin();
    recordEvent("goal", { step: `${startStep}` });
    clients.push(...[cutMoment, uploadRecording].map(runClient), sleep(randomInt(2000)).then(cutOnPhones));
    await sleep(randomInt(3000));
    await Promise.all([...startStep(replicas), sleep(12_000)]);
  }
  await Promise.all(clients);
}

function switchCamera() {
  if (switchingPhone.state === "running") switchingPhone.child.stdin.write(`stream ${pickRandom(CAMERAS)}\n`);
}

mkdirSync("uploaded");
recordEvent("configured", { segment_ms: SEGMENT_MS, cameras: CAMERAS });
for (const [index, phone] of phones.entries()) {
  phone.command = createPhoneCommand(phone.name, tickets[index], undefined, PHONE_STREAMS[index]);
}
for (const node of [...origins, ...edges, ...phones, ...publishers]) node.startProcess();
await waitForOrigin();
await sleep(10_000);
for (const node of [...origins, ...edges, publishers[3]]) await node.backUpRunningDisk();
await sleep(10_000);
const loops = [
  startLoop(1000, () => runClient(changeAccount)),
  startLoop(2000, () => runClient(revokeNewTicket)),
  startLoop(15_000, () => runClient(filmFeed.bind(null, feedViewer))),
  startLoop(7000, switchCamera),
];
await runGoals();
await Promise.all(loops.map((stopLoop) => stopLoop()));
recordEvent("faults_ended");
await sleep(24_000);
await Promise.all(publishers.map((node) => node.killProcess("SIGTERM")));
await runClient(() =>
  waitUntil("all requests", () => !listPendingClips(events).length && !listPendingSegments(events).length),
);
// A phone's report is counted within 30 s.
await Promise.all([...origins.map(auditGoals), sleep(30_000)]);
await recordReport("report", { lost_edges: [] });
await edges[0].restartProcess(0, "old");
await sleep(8000);
await recordReport("report-old-disk", { lost_edges: [0] });
recordEvent("ended");
// The end of the PID namespace terminates the children.
process.exit(0);
