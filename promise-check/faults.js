// The faults that several recorders inject.
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { getEvents, phones, recordEvent } from "./deployment.js";
import { waitUntil } from "./waiting.js";
import { pickRandom, requestMissedSegments } from "./workload.js";

/** Leaves a majority without acknowledged data until the only replica that has it returns. */
export async function restartMajorityOnOldData([leader, follower, otherFollower]) {
  await otherFollower.killProcess();
  await follower.backUpRunningDisk();
  await sleep(6000);
  await Promise.all([leader.killProcess(), follower.killProcess()]);
  otherFollower.startProcess();
  follower.startProcess("old");
  await sleep(9000);
  leader.startProcess();
}

export function listPhones(head) {
  const isHead = ({ name }) =>
    getEvents("transmitted").some(({ node, t_ms }) => node === name && t_ms > Date.now() - 1000);
  return phones.filter((phone) => phone.state === "running" && isHead(phone) === head);
}

/** `mode` is "pause", "cut", or the disk to restart with. The phone then recovers the last `recoveryWindowMs`. */
export async function interruptPhone(phone, mode, durationMs, recoveryWindowMs) {
  if (mode === "pause") {
    await phone.pauseProcess(durationMs);
  } else if (mode === "cut") {
    phone.child.stdin.write(`cut ${durationMs}\n`);
    await sleep(durationMs);
  } else {
    await phone.killProcess();
    if (!phone.hasBackup) phone.backUpDisk();
    await sleep(durationMs);
    phone.startProcess(mode);
  }
  requestMissedSegments(phone, recoveryWindowMs);
}

export async function interruptHeads(count, mode, durationMs) {
  // During a handover, a recent sender may already have been replaced.
  await waitUntil("exactly five heads", () => listPhones(true).length === 5);
  const heads = listPhones(true).slice(0, count);
  recordEvent("heads_interrupted", { count: heads.length, mode });
  return Promise.all(heads.map((head) => interruptPhone(head, mode, durationMs)));
}

export async function interruptRandomPhone() {
  const phone = pickRandom(listPhones(randomInt(2) === 0));
  if (phone) await interruptPhone(phone, pickRandom(["pause", "same", "old", "empty"]), randomInt(200, 5000));
}
