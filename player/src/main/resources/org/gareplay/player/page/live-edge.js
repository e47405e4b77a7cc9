/** Waits are remembered for this long, so the player expects about one hold per window. */
const WINDOW_MS = 60_000;
/** Waits this close together have one cause. It spans three of the longest parts. */
const INCIDENT_MS = 4500;
/** Longer waits are not jitter, so a chain of them is one incident however long it lasts. */
const MAX_JITTER_MS = 500;
/** Covers the waits that the first few parts have not shown yet; shrinks with each part. */
const START_MARGIN_MS = 400;

/**
 * Estimates from the arrival times of live parts how close to the live edge playback can run.
 *
 * A part's offset is its arrival time minus its position on the media timeline. Offsets are
 * comparable within a run of parts without a pause, and a part's wait is its offset above the
 * lowest before it in its run. One late part costs a hold. Several enlarge the buffer while the
 * incident lasts, and a second incident enlarges it for the whole window.
 */
export class LiveEdge {
  #arrivals = [];
  #run = 0;
  #offsetMs = 0;

  /** Records a part, as described by the phone, that became available at arrivalMs. */
  addArrival(part, arrivalMs) {
    if (part.resumed) this.#run++;
    this.#arrivals = this.#arrivals.filter((other) => arrivalMs - other.arrivalMs < WINDOW_MS);
    const offsetMs = arrivalMs - part.start_ms;
    const earlierMs = this.#arrivals.filter(({ run }) => run === this.#run).map((other) => other.offsetMs);
    const lowestMs = Math.min(offsetMs, ...earlierMs);
    // No buffer would have saved a skipped part, and a queued one repeats its predecessor's wait.
    const predictive = part.outcome !== 'skipped' && offsetMs > earlierMs.at(-1) - part.duration_ms / 2;
    this.#arrivals.push({ run: this.#run, arrivalMs, offsetMs, predictive, waitMs: offsetMs - lowestMs });
    this.#offsetMs = lowestMs + this.#estimateWaitMs(arrivalMs);
  }

  /** Returns the position on the media timeline up to which parts are expected by nowMs. */
  getExpectedEndMs(nowMs) {
    return nowMs - this.#offsetMs;
  }

  #estimateWaitMs(nowMs) {
    const waits = this.#arrivals.filter(({ predictive }) => predictive);
    const sorted = [...waits].sort((first, second) => second.waitMs - first.waitMs);
    const current = sorted.filter(({ arrivalMs }) => nowMs - arrivalMs < INCIDENT_MS)[1];
    let startMs = sorted[0]?.arrivalMs;
    let endMs = startMs;
    const isInWorstIncident = ({ arrivalMs }) => arrivalMs > startMs - INCIDENT_MS && arrivalMs < endMs + INCIDENT_MS;
    const longWaits = waits.filter(({ waitMs }) => waitMs > MAX_JITTER_MS);
    for (const wait of [...longWaits, ...[...longWaits].reverse()]) {
      if (!isInWorstIncident(wait)) continue;
      startMs = Math.min(startMs, wait.arrivalMs);
      endMs = Math.max(endMs, wait.arrivalMs);
    }
    const recurring = sorted.find((wait) => !isInWorstIncident(wait));
    return Math.max(current?.waitMs ?? 0, recurring?.waitMs ?? 0) + START_MARGIN_MS / (waits.length + 1);
  }
}
