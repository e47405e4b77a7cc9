// Times head failovers in a history. The harness's own judgements (head_lost, failover_clock) are
// ignored, and each head_started is compared with the "transmitted" events of the radio trace.
import { FAILOVER_LIMIT_MS, groupItems, MIN_HEAD_SHARE, selectEvents } from "./common.js";

const WITHHOLD_LIMIT_MS = 2000;
const SHARE_WINDOW_MS = 1000;
const REFERENCE_WINDOW_MS = 4000;

/** Lists the fault events that disable the heads that the scenario selects. */
function listHeadFaults(events, scenario) {
  const settings = (scenario.events ?? []).filter(
    ({ action, target }) => target?.role === "head" && ["crash", "pause", "cut", "withhold"].includes(action),
  );
  const faults = selectEvents(events, "fault").filter(({ nodes }) => typeof nodes[0] === "number");
  return faults.filter((fault) =>
    settings.some(({ at_s, action }) => action === fault.action && Math.abs(1000 * at_s - fault.t_ms) < 100),
  );
}

/** Pairs each head that the scenario disables with the head_started that replaces it. */
function listFailovers(events, scenario) {
  const headFaults = new Set(listHeadFaults(events, scenario));
  const heads = new Set();
  const failovers = [];
  for (const event of selectEvents(events, "fault", "head_started")) {
    if (event.event === "head_started") {
      heads.add(event.phone);
      const failover = failovers.find(({ phone, start }) => phone === event.replaces && !start);
      if (failover) Object.assign(failover, { start: event, durationMs: event.t_ms - failover.fault.t_ms });
    } else if (headFaults.has(event)) {
      for (const phone of event.nodes.filter((node) => heads.delete(node))) {
        failovers.push({ phone, fault: event, durationMs: Infinity });
      }
    }
  }
  return failovers;
}

export function getMaxFailoverMs(events, scenario) {
  const failovers = listFailovers(events, scenario).filter(({ fault }) => fault.action !== "withhold");
  return Math.max(0, ...failovers.map(({ durationMs }) => durationMs));
}

export function* checkFailover(events, scenario) {
  const transmissions = groupItems(selectEvents(events, "transmitted"), ({ phone }) => phone);
  const countBytes = (phone, startMs, durationMs) =>
    (transmissions.get(phone) ?? [])
      .filter(({ t_ms }) => t_ms >= startMs && t_ms < startMs + durationMs)
      .reduce((sum, { bytes }) => sum + bytes, 0);
  const failovers = listFailovers(events, scenario);
  for (const { phone, fault, start, durationMs } of failovers) {
    const description = `head ${phone} (${[fault.action, ...(fault.links ?? [])].join(" ")} at ${fault.t_ms} ms)`;
    if (durationMs > (fault.action === "withhold" ? WITHHOLD_LIMIT_MS : FAILOVER_LIMIT_MS)) {
      yield ["failover", `${description} was replaced after ${Math.round(durationMs)} ms`];
    }
    // `emulate` writes no trace, and a replacement that fails early cannot send its share.
    if (!start || transmissions.size === 0) continue;
    const isInterrupted = selectEvents(events, "fault").some(
      ({ nodes, t_ms }) => nodes.includes(start.phone) && t_ms >= start.t_ms && t_ms < start.t_ms + SHARE_WINDOW_MS,
    );
    const referenceBytes = countBytes(phone, fault.t_ms - REFERENCE_WINDOW_MS, REFERENCE_WINDOW_MS);
    const expectedBytes = Math.max(1, (MIN_HEAD_SHARE * referenceBytes * SHARE_WINDOW_MS) / REFERENCE_WINDOW_MS);
    const byteCount = countBytes(start.phone, start.t_ms - 1, SHARE_WINDOW_MS);
    if (!isInterrupted && byteCount < expectedBytes) {
      yield ["head-share", `${start.phone} replaced ${description} with ${byteCount} bytes, expected ${expectedBytes}`];
    }
  }
  for (const fault of listHeadFaults(events, scenario)) {
    // A replacement that is lost before its start leaves no second vacancy.
    if (!failovers.some(({ fault: { t_ms }, durationMs }) => t_ms <= fault.t_ms && fault.t_ms <= t_ms + durationMs)) {
      yield ["untimed", `none of the heads ${fault.nodes} that failed at ${fault.t_ms} ms had a head_started`];
    }
  }
}
