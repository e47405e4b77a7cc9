// Controls the processes of a venue in the working directory, and records their output.
import { Buffer } from "node:buffer";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { readJson } from "./common.js";

export const SEGMENT_MS = Number(process.env.SEGMENT_MS);
const PHONE_COUNT = 16;
export const RADIO_URI = "multicast://239.255.77.1:7300?interface=lo";
const productHome = process.env.PRODUCT_HOME;
export const gareplay = `${productHome}/bin/gareplay`;

export const events = [];
const eventsByType = new Map();

/** Returns the recorded events of `type` without a scan, which would delay the timestamps of later ones. */
export function getEvents(type) {
  if (!eventsByType.has(type)) eventsByType.set(type, []);
  return eventsByType.get(type);
}

export function recordEvent(event, fields) {
  events.push({ event, t_ms: Date.now(), ...fields });
  getEvents(events.at(-1).event).push(events.at(-1));
  appendFileSync("record.jsonl", `${JSON.stringify(events.at(-1))}\n`);
}

/** Returns the variables with which libfaketime moves a process's wall clock, and no other clock. */
function createClockEnvironment(offsetFile) {
  return {
    LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME_TIMESTAMP_FILE: offsetFile,
    FAKETIME_CACHE_DURATION: "1",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
  };
}

/** A process whose disk is the directory `name`. A server runs on its own `host` of the LAN. */
export class NodeProcess {
  state = "stopped";

  constructor(name, command, host) {
    this.name = name;
    this.host = host;
    this.command = host ? ["ip", "netns", "exec", `host${host}`, ...command] : command;
    this.environment = { ...process.env, ...(host && createClockEnvironment(`${name}.clock`)) };
    this.logDescriptor = openSync(`${name}.log`, "a");
    writeFileSync(`${name}.clock`, "+0");
  }

  /** Takes effect within 1 s, and lasts across restarts. */
  setClockOffset(offsetSeconds) {
    recordEvent("clock_set", { node: this.name, offset_s: offsetSeconds });
    writeFileSync(`${this.name}.clock.new`, `${offsetSeconds < 0 ? "" : "+"}${offsetSeconds}`);
    renameSync(`${this.name}.clock.new`, `${this.name}.clock`);
  }

  /** `disk` is "same", "empty" or "old", which is the copy that backUpDisk made. */
  startProcess(disk = "same", options = []) {
    if (disk !== "same") rmSync(this.name, { recursive: true, force: true });
    if (disk === "old") cpSync(`${this.name}.backup`, this.name, { recursive: true });
    recordEvent("started", { node: this.name, disk });
    const [program, ...programArguments] = [...this.command, ...options];
    const stdio = ["pipe", "pipe", this.logDescriptor];
    this.child = spawn(program, programArguments, { env: this.environment, stdio });
    this.state = "running";
    createInterface(this.child.stdout).on("line", (line) => {
      if (!/^\{.*\}$/.test(line)) return;
      // Only the publishers' lines have no "event" field of their own.
      const fields = JSON.parse(line);
      recordEvent(fields.stream === "camera" ? "relayed" : "saved", { node: this.name, ...fields });
    });
    this.closed = once(this.child, "close").then(([code]) => {
      if (this.state !== "stopped") recordEvent("failed", { node: this.name, cause: `exit code ${code}` });
      this.state = "stopped";
    });
  }

  async killProcess(signal = "SIGKILL") {
    recordEvent("fault", { node: this.name, signal });
    this.state = "stopped";
    this.child.kill(signal);
    await this.closed;
  }

  backUpDisk() {
    rmSync(`${this.name}.backup`, { recursive: true, force: true });
    cpSync(this.name, `${this.name}.backup`, { recursive: true });
    this.hasBackup = true;
  }

  async backUpRunningDisk() {
    const pause = this.pauseProcess(0);
    this.backUpDisk();
    await pause;
  }

  async restartProcess(downtimeMs, disk) {
    await this.killProcess();
    await sleep(downtimeMs);
    this.startProcess(disk);
  }

  async pauseProcess(durationMs) {
    recordEvent("fault", { node: this.name, signal: "SIGSTOP" });
    this.state = "paused";
    this.child.kill("SIGSTOP");
    await sleep(durationMs);
    this.child.kill("SIGCONT");
    this.state = "running";
    recordEvent("resumed", { node: this.name });
  }
}

const venue = readJson("venue.json");
const adminToken = readFileSync("keys/admin.token", "utf8").trim();
export const tickets = readFileSync("tickets.csv", "utf8")
  .split("\n")
  .slice(1, PHONE_COUNT + 1)
  .map((row) => row.split(",")[2]);

export const origins = [0, 1, 2].map(
  (id) => new NodeProcess(`origin-${id}`, [gareplay, "origin", "--id", id, "--data", `origin-${id}`], 1 + id),
);
export const edges = [0, 1].map((id) => new NodeProcess(`edge-${id}`, [gareplay, "edge", "--id", id], 4 + id));
const publishCommand = [gareplay, "publish", "--segment-ms", SEGMENT_MS];
export const publisher = new NodeProcess("publisher", [...publishCommand, "--built-in", "--spool", "publisher"], 6);

/** A network camera, and the publisher of its stream, which no phone watches. */
const CAMERA_URL = "tcp://192.0.2.100:9000";
export const camera = new NodeProcess("camera", [
  ..."ffmpeg -v error -nostdin -re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=r=48000".split(" "),
  ..."-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f mpegts".split(" "),
  `${CAMERA_URL}?listen=1`,
]);
export const cameraPublisher = new NodeProcess(
  "camera-publisher",
  [...publishCommand, CAMERA_URL, ..."--stream camera --width 320 --height 180 --mbps 0.3".split(" ")],
  7,
);

export function createPhoneCommand(name, ticket, profileFile = "venue.properties", stream = "live") {
  return [
    ..."java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xmx256m".split(" "),
    ...["-cp", `classes:${productHome}/lib/*`, "PhoneProbe", profileFile, ticket, RADIO_URI, name, stream],
  ];
}

export const phones = tickets.map(
  (ticket, id) => new NodeProcess(`phone-${id}`, createPhoneCommand(`phone-${id}`, ticket)),
);

/** The host of the phones and of the HTTP clients. */
export const clientHost = { name: "clients", host: 100 };

/** Silently discards the packets between `node` and each of `peers`, by sending them to an unused MAC address. */
export async function cutLinks(node, peers, durationMs) {
  const changeNeighbours = (action, options) => {
    for (const [from, to] of peers.flatMap((peer) => [[node, peer], [peer, node]])) {
      const [namespace, device] = from === clientHost ? [[], "lan"] : [["-n", `host${from.host}`], "eth0"];
      execFileSync("ip", [...namespace, "neighbour", action, `192.0.2.${to.host}`, "dev", device, ...options]);
    }
  };
  recordEvent("fault", { node: node.name, peers: peers.map(({ name }) => name) });
  changeNeighbours("replace", ["lladdr", "02:00:00:00:00:00", "nud", "permanent"]);
  await sleep(durationMs);
  changeNeighbours("delete", []);
}

/** Returns what the `status` command prints. */
export function readStatus() {
  return new Promise((resolve) => execFile(gareplay, ["status"], (_, stdout, stderr) => resolve(stdout + stderr)));
}

/** By default, sends a GET, or a POST if `body` is given. The status is 0 if there was no response. */
export async function callApi(origin, path, body, options = {}) {
  const { method = body ? "POST" : "GET", token = adminToken, timeoutMs = 12_000 } = options;
  try {
    const { host, http_port: port } = venue.origins[origins.indexOf(origin)];
    const response = await fetch(`https://${host}:${port}/api/v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${token}` },
      body: Buffer.isBuffer(body) ? body : JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    const bytes = Buffer.from(await response.arrayBuffer());
    const json = response.headers.get("content-type")?.includes("json") ? JSON.parse(bytes) : {};
    return { status: response.status, bytes, json };
  } catch {
    return { status: 0, bytes: Buffer.alloc(0), json: {} };
  }
}
