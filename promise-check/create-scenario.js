// Usage: node create-scenario.js SCENARIO_FILE FORMAT. Prints the scenario in that stream format.
import process from "node:process";
import { readJson } from "./common.js";

/** The lower renditions, as shares of the top bitrate. */
const LADDER_SHARES = [0.8, 0.6, 0.4, 0.2, 0.1];
const SEGMENT_MS_BY_FORMAT = { ladder: 2000, short: 200 };

function createEncoding(mbps, segmentMs) {
  const renditions = LADDER_SHARES.map((share) => Math.round(1000 * share * mbps) / 1000);
  return { segment_ms: segmentMs, renditions_mbps: renditions.filter((renditionMbps) => renditionMbps >= 0.2) };
}

function convertClip(clip, segmentMs) {
  if (!clip.from) return { ...clip, ...createEncoding(4, segmentMs) };
  const factor = 2000 / segmentMs;
  // The first segment is the last one of its group of pictures, so the cut must extend back to the key frame.
  const [first, last] = [clip.from.first, clip.from.last].map((segment) => (segment + 1) * factor - 1);
  return { ...clip, from: { ...clip.from, first, last } };
}

const [scenarioFile, format] = process.argv.slice(2);
const scenario = readJson(scenarioFile);
if (format !== "basic") {
  const segmentMs = SEGMENT_MS_BY_FORMAT[format];
  if (!segmentMs) throw new Error(`format is ${format}, expected basic, ladder or short`);
  scenario.streams = (scenario.streams ?? [{ name: "live" }]).map((stream) => ({
    ...stream,
    ...createEncoding(stream.mbps ?? 4, segmentMs),
  }));
  scenario.clips = scenario.clips?.map((clip) => convertClip(clip, segmentMs));
}
if (process.env.SEED) scenario.seed = Number(process.env.SEED);
console.log(JSON.stringify(scenario, null, 2));
