// Controls the processes of a venue in the working directory, and records their output.
import { Buffer } from "node:buffer";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { readJson } from "./common.js";

const PHONE_COUNT = 16;
const RADIO_URI = "multicast://239.255.77.1:7300?interface=lo";
const productHome = process.env.PRODUCT_HOME;
const gareplay = `${productHome}/bin/gareplay`;

export const events = [];

export function recordEvent(event, fields) {
  events.push({ event, t_ms: Date.now(), ...fields });
  appendFileSync("record.jsonl", `${JSON.stringify(events.at(-1))}\n`);
}

/** A process whose disk is the directory `name`. */
class NodeProcess {
  state = "stopped";

  constructor(name, command) {
    this.name = name;
    this.command = command;
    this.logDescriptor = openSync(`${name}.log`, "a");
  }

  /** `disk` is "same", "empty" or "old", which is the copy that backUpDisk made. */
  startProcess(disk = "same", extraArguments = []) {
    if (disk !== "same") rmSync(this.name, { recursive: true, force: true });
    if (disk === "old") cpSync(`${this.name}.backup`, this.name, { recursive: true });
    recordEvent("started", { node: this.name, disk });
    const [program, ...programArguments] = [...this.command, ...extraArguments];
    this.child = spawn(program, programArguments, { stdio: ["pipe", "pipe", this.logDescriptor] });
    this.state = "running";
    createInterface(this.child.stdout).on("line", (line) => {
      // Only the publisher's lines have no "event" field of their own.
      if (/^\{.*\}$/.test(line)) recordEvent("saved", { node: this.name, ...JSON.parse(line) });
    });
    this.closed = once(this.child, "close").then(([code]) => {
      if (this.state !== "stopped") recordEvent("failed", { node: this.name, cause: `exit code ${code}` });
      this.state = "stopped";
    });
  }

  async killProcess() {
    recordEvent("fault", { node: this.name, signal: "SIGKILL" });
    this.state = "stopped";
    this.child.kill("SIGKILL");
    await this.closed;
  }

  backUpDisk() {
    rmSync(`${this.name}.backup`, { recursive: true, force: true });
    cpSync(this.name, `${this.name}.backup`, { recursive: true });
    this.hasBackup = true;
  }

  async restartProcess(downtimeMs, disk, extraArguments) {
    await this.killProcess();
    await sleep(downtimeMs);
    this.startProcess(disk, extraArguments);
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

execFileSync(gareplay, ["keygen", "--tickets", "tickets.csv"]);
writeFileSync("venue.properties", execFileSync(gareplay, ["profile"]));
const venue = readJson("venue.json");
const adminToken = readFileSync("keys/admin.token", "utf8").trim();
const tickets = readFileSync("tickets.csv", "utf8")
  .split("\n")
  .slice(1, PHONE_COUNT + 1)
  .map((row) => row.split(",")[2]);

export const origins = [0, 1, 2].map(
  (id) => new NodeProcess(`origin-${id}`, [gareplay, "origin", "--id", id, "--data", `origin-${id}`]),
);
export const edges = [0, 1].map((id) => new NodeProcess(`edge-${id}`, [gareplay, "edge", "--id", id]));
export const publisher = new NodeProcess("publisher", [gareplay, "publish", "--built-in", "--spool", "publisher"]);
export const phones = tickets.map(
  (ticket, id) =>
    new NodeProcess(`phone-${id}`, [
      "java",
      "-XX:+UseSerialGC",
      "-XX:TieredStopAtLevel=1",
      "-XX:-UsePerfData",
      "-Xmx256m",
      "-cp",
      `classes:${productHome}/lib/*`,
      "PhoneProbe",
      "venue.properties",
      ticket,
      RADIO_URI,
      `phone-${id}`,
    ]),
);

/** Sends a GET, or a POST if `body` is given. The status is 0 if there was no response. */
export async function callApi(origin, path, body) {
  try {
    const response = await fetch(
      `http://127.0.0.1:${venue.origins[origins.indexOf(origin)].http_port}/api/v1/${path}`,
      {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${adminToken}` },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(12_000),
      },
    );
    const bytes = Buffer.from(await response.arrayBuffer());
    const json = response.headers.get("content-type")?.includes("json") ? JSON.parse(bytes) : {};
    return { status: response.status, bytes, json };
  } catch {
    return { status: 0, bytes: Buffer.alloc(0), json: {} };
  }
}
