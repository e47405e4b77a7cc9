/** Waits are remembered for this long, so the player expects about one hold per window. */
const WINDOW_MS = 60_000;
/** Covers the waits that the first few parts have not shown yet; shrinks with each part. */
const START_MARGIN_MS = 400;

/**
 * Estimates from the arrival times of live parts how close to the live edge playback can run.
 *
 * A part's offset is its arrival time minus its position on the media timeline. Offsets are
 * comparable within a run of parts without a pause, and a part's wait is its offset above the
 * lowest of its run. The player allows for the second-longest wait: a single late part costs a
 * hold, and recurring ones enlarge the buffer.
 */
export class LiveEdge {
  #arrivals = [];
  #run = 0;
  #offsetMs = 0;

  /** Records a part, as described by the phone, that became available at arrivalMs. */
  addArrival(part, arrivalMs) {
    const previous = this.#arrivals.at(-1);
    if (part.resumed) this.#run++;
    const offsetMs = arrivalMs - part.start_ms;
    const predictive =
      // No buffer would have saved a skipped part.
      part.outcome !== 'skipped' &&
      previous?.run === this.#run &&
      // A part that was queued behind its predecessor only repeats that part's wait.
      offsetMs > previous.offsetMs - part.duration_ms / 2;
    this.#arrivals = this.#arrivals.filter((other) => arrivalMs - other.arrivalMs < WINDOW_MS);
    this.#arrivals.push({ run: this.#run, arrivalMs, offsetMs, predictive });
    this.#offsetMs = this.#estimateOffsetMs();
  }

  /** Returns the position on the media timeline up to which parts are expected by nowMs. */
  getExpectedEndMs(nowMs) {
    return nowMs - this.#offsetMs;
  }

  #estimateOffsetMs() {
    const lowestByRun = new Map();
    for (const { run, offsetMs } of this.#arrivals) {
      lowestByRun.set(run, Math.min(offsetMs, lowestByRun.get(run) ?? Infinity));
    }
    const waitsMs = this.#arrivals
      .filter(({ predictive }) => predictive)
      .map(({ run, offsetMs }) => offsetMs - lowestByRun.get(run))
      .sort((first, second) => second - first);
    return lowestByRun.get(this.#run) + (waitsMs[1] ?? 0) + START_MARGIN_MS / (waitsMs.length + 1);
  }
}
