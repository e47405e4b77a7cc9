// Polling and background loops for the recorders.
import { setTimeout as sleep } from "node:timers/promises";
import { callApi, origins } from "./deployment.js";
import { listSavedNumbers } from "./workload.js";

export async function waitUntil(description, getResult) {
  for (const endMs = Date.now() + 60_000; Date.now() < endMs; await sleep(100)) {
    const result = await getResult();
    if (result) return result;
  }
  throw new Error(`timeout of 60 s while waiting for ${description}`);
}

/** Repeats `runStep` until the returned function is called, which waits for the last step. */
export function startLoop(intervalMs, runStep) {
  let running = true;
  const loop = (async () => {
    for (; running; await sleep(intervalMs)) await runStep();
  })();
  return () => {
    running = false;
    return loop;
  };
}

/** Waits for three healthy replicas and a new saved segment. Returns the replicas, leader first. */
export async function waitForOrigin() {
  const savedCount = listSavedNumbers().length;
  await waitUntil("a new saved segment", () => listSavedNumbers().length > savedCount);
  return waitUntil("one leader and two followers", async () => {
    const roles = await Promise.all(
      origins.map(async (origin) => (await callApi(origin, "status")).json.replica?.role),
    );
    const leader = origins[roles.indexOf("LEADER")];
    return (
      [...roles].sort().join() === "FOLLOWER,FOLLOWER,LEADER" && [
        leader,
        ...origins.filter((origin) => origin !== leader),
      ]
    );
  });
}
