// Records what each replica and the match report hold after the goals.
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { readJson } from "./common.js";
import { callApi, gareplay, getEvents, recordEvent } from "./deployment.js";
import { CAMERAS } from "./goal-workload.js";
import { hashSamples, listSavedNumbers, readManifests, readSegment } from "./workload.js";

async function listPages(origin, path, field) {
  const items = [];
  for (let before = ""; before !== null;) {
    const { json } = await callApi(origin, `${path}?limit=500${before}`);
    items.push(...json[field]);
    before = json.next_before ? `&before=${json.next_before}` : null;
  }
  return items;
}

/** Lists every rendition, and downloads the top one. */
async function auditStream(origin, { name, stream_id, rendition_kbps }) {
  const numbers = new Set(listSavedNumbers(Infinity, name));
  for (const rendition of rendition_kbps.keys()) {
    for (const segment of await readManifests(origin, rendition, name)) numbers.add(segment);
  }
  let frameCount = 0;
  for (const segment of [...numbers].sort((left, right) => left - right)) {
    frameCount += (await readSegment(origin, segment, 0, true, name)).tracks[0].length;
  }
  recordEvent("stream_audited", { node: origin.name, name, stream_id, frame_count: frameCount });
}

/** Compares the pictures that phones got with those of the same rendition on `origin`. */
async function auditUpload(origin, clip) {
  const readPictures = async (rendition) =>
    hashSamples((await callApi(origin, `clips/${clip}/preview?rendition=${rendition}`)).bytes)[0];
  const pictures = new Map([[0, await readPictures(0)]]);
  const fetches = new Map(
    getEvents("fetched")
      .filter((event) => event.clip === clip)
      .map((event) => [event.sha256, event]),
  );
  for (const { sha256, rendition } of fetches.values()) {
    if (!pictures.has(rendition)) pictures.set(rendition, await readPictures(rendition));
    const [fetched] = hashSamples(readFileSync(`uploaded/${sha256}`));
    const firstFrame = pictures.get(rendition).join().indexOf(fetched.join()) / (sha256.length + 1);
    recordEvent("upload_located", { node: origin.name, sha256, first_frame: firstFrame, frame_count: fetched.length });
  }
  recordEvent("upload_audited", { node: origin.name, clip, frame_count: pictures.get(0).length });
}

export async function auditGoals(origin) {
  const node = origin.name;
  const { streams, archived = [] } = (await callApi(origin, "streams")).json;
  const [cameras, feeds] = [true, false].map((isCamera) =>
    [...streams, ...archived].filter(({ name }) => CAMERAS.includes(name) === isCamera),
  );
  // A replica serves four downloads at a time.
  await Promise.all(cameras.map((stream) => auditStream(origin, stream)));
  for (const stream of feeds) await auditStream(origin, stream);
  for (const { name, title, kind, state, moment, end_reason } of await listPages(origin, "clips", "clips")) {
    recordEvent("clip_audited", { node, clip: name, title, kind, state, moment, end_reason });
  }
  for (const { clip } of getEvents("uploaded")) await auditUpload(origin, clip);
  const entries = (await listPages(origin, "audit", "entries")).map(({ action, target }) => `${action} ${target}`);
  recordEvent("audit_log", { node, entries });
  const lastChecks = new Map(getEvents("token_checked").map((event) => [event.token, event]));
  for (const { subject, path, token, valid } of lastChecks.values()) {
    const { status } = await callApi(origin, path, undefined, { token });
    recordEvent("token_checked", { subject, path, token, valid, status });
  }
}

export async function recordReport(outputDirectory, fields) {
  const error = await new Promise((resolve) => execFile(gareplay, ["report", "--out", outputDirectory], resolve));
  const { cameras, missing } = readJson(`${outputDirectory}/match-report.json`);
  recordEvent("reported", { exit_code: error?.code ?? 0, cameras, missing, ...fields });
}
