// Usage: node check-match.js RECORD_FILE. Checks the record of record-match.js, then corrupted copies of it.
import { findEvent, groupItems, removeEvents, selectEvents } from "./common.js";
import { checkRecord } from "./process-rules.js";
import { printOperations, printOutcomes, readRecord, reportVerdict } from "./record-summary.js";

const REVOCATION_LIMIT_MS = 60_000;
/** This checker's value for "at once". It includes the restart of the edges. */
const CONNECTED_REVOCATION_LIMIT_MS = 10_000;
const MIN_RADIO_SAMPLE_COUNT = 1000;

function listDeliveries(events, phone) {
  return selectEvents(events, "played", "fetched").filter(({ node, outcome }) => node === phone && outcome !== "skipped");
}

function* checkRevocations(events) {
  for (const { phone, t_ms: revokedMs, has_tower: hasTower, status } of selectEvents(events, "revoked")) {
    const endMs = findEvent(events, { event: "ticket_replaced", phone }).t_ms ?? Infinity;
    const timesMs = listDeliveries(events, phone).map(({ t_ms }) => t_ms);
    if (status !== 200 || !(timesMs[0] < revokedMs)) yield ["incomplete", `${phone} had no video to lose`];
    const delayMs = timesMs.findLast((timeMs) => timeMs < endMs) - revokedMs;
    if (delayMs > (hasTower ? CONNECTED_REVOCATION_LIMIT_MS : REVOCATION_LIMIT_MS)) {
      yield ["revocation", `${phone} got video ${delayMs} ms after the revocation`];
    }
  }
  const revokedTokens = selectEvents(events, "revoked").map(({ token }) => token);
  const [first, second] = selectEvents(events, "issued");
  for (const [seat, token] of first.tokens.entries()) {
    if (revokedTokens.includes(token) === (second?.tokens[seat] === token)) {
      yield ["ticket", `seat ${seat} must get a new token if and only if its token was revoked`];
    }
  }
  for (const { node, token, status } of selectEvents(events, "ticket_checked")) {
    if (revokedTokens.includes(token) ? ![401, 403].includes(status) : status !== 200) {
      yield ["ticket", `${node} answered ${status} to ${token}`];
    }
  }
}

function* checkEncryption(events) {
  const searches = selectEvents(events, "plaintext_searched");
  if (!searches.some(({ bytes, sample_count }) => bytes > 100_000 && sample_count >= MIN_RADIO_SAMPLE_COUNT)) {
    yield ["incomplete", "no segment was compared with the radio's source symbols"];
  }
  for (const { segment, match_count } of searches.filter((search) => search.match_count > 0)) {
    yield ["plaintext", `the radio carried ${match_count} parts of segment ${segment} unencrypted`];
  }
}

/** An unacknowledged edit may have taken effect, but then on all replicas and phones. */
function* checkEdits(events) {
  const edits = groupItems(selectEvents(events, "edited"), ({ clip }) => clip);
  const audits = groupItems(selectEvents(events, "audited"), ({ clip }) => clip);
  // Phones follow the newest 64 entries, and a clip takes up to four.
  const cuts = selectEvents(events, "cut").filter(({ status }) => status === 200);
  for (const [index, { clip, in_ms, out_ms }] of cuts.entries()) {
    const expected = { title: "Cut", rank: "official", in_ms, out_ms };
    for (const { status, change } of edits.get(clip) ?? []) {
      const isApplied = Object.entries(change).every(([name, value]) => audits.get(clip)?.[0][name] === value);
      if (status === 200 || isApplied) Object.assign(expected, change);
    }
    const entries = index >= cuts.length - 10 ? selectEvents(events, "catalogue") : [];
    const lastEntries = new Map(entries.filter((entry) => entry.clip === clip).map((entry) => [entry.node, entry]));
    for (const copy of [...(audits.get(clip) ?? []), ...lastEntries.values()]) {
      for (const [name, value] of Object.entries(expected).filter(([key, value]) => copy[key] !== value)) {
        yield ["lost-edit", `${copy.node} has ${name} ${copy[name]} for ${clip}, expected ${value}`];
      }
    }
  }
}

/** No clip is withdrawn here, so only the restore may end a request. */
function* checkRequestFailures(events) {
  const restoredMs = findEvent(events, { event: "restored" }).t_ms;
  for (const { node, clip, cause, t_ms } of selectEvents(events, "request_failed")) {
    if (!(cause === "MATCH_CHANGED" && t_ms > restoredMs)) yield ["false-failure", `${node} got ${cause} for ${clip}`];
  }
}

function* checkNextMatch(events) {
  const { phone } = findEvent(events, { event: "ticket_replaced" });
  const hashes = new Set(selectEvents(events, "saved").flatMap((event) => [event.sha256, event.key_sha256]));
  if (!listDeliveries(events, phone).some(({ sha256 }) => hashes.has(sha256))) {
    yield ["next-match", "the next match's ticket got no video"];
  }
  for (const { node, outcome, segment } of selectEvents(events, "played")) {
    if (node !== phone && outcome !== "skipped") yield ["next-match", `${node} played ${segment} with an old ticket`];
  }
  for (const { node, token, status } of selectEvents(events, "ticket_checked")) {
    if (![401, 403].includes(status)) yield ["next-match", `${node} answered ${status} to ${token}`];
  }
}

/** Omits the events of each revoked phone until it gets a replacement ticket. */
function selectEntitledEvents(events) {
  const intervals = new Map(
    selectEvents(events, "revoked").map(({ phone }) => [
      phone,
      findEvent(events, { event: "ticket_replaced", phone }).t_ms ?? Infinity,
    ]),
  );
  return events.filter(({ node, t_ms }) => !(t_ms < intervals.get(node)));
}

/** Returns the events of the first match and those of the next. */
function splitMatches(events) {
  const index = events.findIndex(({ event }) => event === "ended") + 1 || events.length;
  return [events.slice(0, index), events.slice(events.findIndex(({ event }) => event === "match_replaced"))];
}

function checkMatches(events) {
  const [match, nextMatch] = splitMatches(events);
  const entitled = selectEntitledEvents(match);
  return [
    ...checkRecord(entitled),
    ...checkRevocations(match),
    ...checkEncryption(match),
    ...checkEdits(entitled),
    ...checkRequestFailures(match),
    ...checkNextMatch(nextMatch),
  ];
}

function addLatePlay(events, fields, delayMs) {
  const { phone, t_ms } = findEvent(events, { event: "revoked", ...fields });
  events.push({ event: "played", node: phone, outcome: "full", t_ms: t_ms + delayMs });
}

/** Returns the first match's last event of `type` about the last acknowledged cut. */
function findClipEvent(events, type) {
  const { clip } = findEvent(events, { event: "cut", status: 200 });
  return findEvent(selectEntitledEvents(splitMatches(events)[0]), { event: type, clip });
}

const MUTATIONS = [
  ["revocation", (events) => addLatePlay(events, { has_tower: false }, 61_000)],
  ["revocation", (events) => addLatePlay(events, { phone: "phone-0" }, 11_000)],
  ["ticket", (events) => (events.find(({ event }) => event === "ticket_checked").status = 200)],
  ["ticket", (events) => (selectEvents(events, "issued")[1].tokens = selectEvents(events, "issued")[0].tokens)],
  ["plaintext", (events) => (findEvent(events, { event: "plaintext_searched" }).match_count = 1)],
  ["lost-edit", (events) => (findClipEvent(events, "audited").title = "")],
  ["lost-edit", (events) => findClipEvent(events, "catalogue").in_ms++],
  ["false-failure", (events) => events.unshift({ event: "request_failed", cause: "MATCH_CHANGED", t_ms: 0 })],
  ["lost-segment", (events) => (findEvent(events, { final: true }).status = 404)],
  ["next-match", (events) => (findEvent(events, { event: "ticket_checked" }).status = 200)],
  ["next-match", (events) => removeEvents(events, ({ event }) => event === "played")],
];

const events = readRecord();
const [match] = splitMatches(events);
printOperations(match, "fault saved cut edited requested fetched".split(" "));
printOutcomes("scored", selectEntitledEvents(match));
reportVerdict(events, MUTATIONS, checkMatches);
