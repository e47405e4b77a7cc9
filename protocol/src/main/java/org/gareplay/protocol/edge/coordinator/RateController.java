package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The state of the one loop that decides how much live video a zone carries. It travels in the
 * schedule, so a successor of the coordinator continues it.
 *
 * @param kbps the bitrate that live video may take; 0 until the first measurement
 * @param margin the share of the measured goodput that has proved usable
 * @param pressure the recent mean of the phones' distress; the load has failed at 1
 * @param peakKbps the highest load that phones may still be reporting on, seen at {@code peakAtUs};
 *     until a new plan is measured, the limit of the previous one
 * @param failedAtUs when a load last failed
 * @param startedAtUs when the zone was first measured; 0 before that
 */
public record RateController(
    double kbps,
    double margin,
    double pressure,
    double peakKbps,
    long peakAtUs,
    long failedAtUs,
    long startedAtUs) {
  static final RateController UNMEASURED = new RateController(0, 1, 0, 0, 0, 0, 0);

  /** The time constant of the pressure, and of the limit while it rises. It falls at once. */
  private static final double SMOOTHING_US = 2_000_000;

  /** Clipped to this, the misses of one fault do not make a load fail. */
  private static final double MAX_PRESSURE = 2;

  /** A load under pressure is lowered to this share of itself, which selects the next rendition. */
  private static final double STEP_FACTOR = 0.88;

  /** The margin grows ever faster after a failure: by a rendition in 20 s, and tenfold in 64 s. */
  private static final double RECOVERY_US = 30_000_000;

  /** From the start of a group of pictures to the report of its last outcome. */
  private static final long REPORT_LAG_US = 5_000_000;

  /** A load below this share of the goodput does not explain distress after a cold start. */
  private static final double MIN_STARTING_LOAD_SHARE = 0.6;

  /**
   * Returns the next state.
   *
   * @param goodputKbps what nearly every phone has just received, or would have from full turns
   * @param distress the demand for top-ups, or the misses, over what is tolerable
   * @param loadKbps the bitrate that is being relayed
   */
  RateController advance(
      long nowUs, long elapsedUs, double goodputKbps, double distress, double loadKbps) {
    if (kbps == 0) {
      // Phones still report on the previous plan, which is no load's fault.
      return startedAtUs == 0
          ? new RateController(goodputKbps, margin, 0, loadKbps, nowUs, failedAtUs, nowUs)
          : new RateController(
              margin * goodputKbps, margin, 0, Float.MAX_VALUE, nowUs, failedAtUs, startedAtUs);
    }
    boolean newPeak = loadKbps >= peakKbps || nowUs - peakAtUs > REPORT_LAG_US;
    double failedKbps = newPeak ? loadKbps : peakKbps;
    double gain = Math.min(1, elapsedUs / SMOOTHING_US);
    double nextPressure = pressure + gain * (Math.min(MAX_PRESSURE, distress) - pressure);
    // After a cold start, phones report on the time without heads. The top-ups of that time fill
    // the tower's queues for as long again, so only a load near the goodput is at fault then.
    boolean starting =
        nowUs - startedAtUs
            < (failedKbps < MIN_STARTING_LOAD_SHARE * goodputKbps ? 2 : 1) * REPORT_LAG_US;
    boolean failed = nextPressure > 1 && failedKbps > 0 && !starting;
    // If a fall of the goodput explains the pressure, this leaves the margin whole.
    double nextMargin =
        failed
            ? Math.min(margin, STEP_FACTOR * failedKbps / goodputKbps)
            : Math.min(
                1, margin * (1 + elapsedUs / RECOVERY_US * (nowUs - failedAtUs) / RECOVERY_US));
    double targetKbps = nextMargin * goodputKbps;
    return new RateController(
        Math.min(targetKbps, kbps + gain * (targetKbps - kbps)),
        nextMargin,
        nextPressure > 1 ? 0 : nextPressure,
        failedKbps,
        newPeak ? nowUs : peakAtUs,
        failed ? nowUs : failedAtUs,
        startedAtUs);
  }

  /** Returns the state for a new plan. The margin stays, because it describes the phones. */
  RateController forgetGoodput() {
    return new RateController(
        0, margin, 0, kbps > 0 ? kbps : peakKbps, peakAtUs, failedAtUs, startedAtUs);
  }

  /** Returns the state with {@code factor} of the limit, from which it rises as usual. */
  RateController scaleLimit(double factor) {
    return new RateController(
        factor * kbps, margin, pressure, peakKbps, peakAtUs, failedAtUs, startedAtUs);
  }

  /** Returns the limit. That of an unmeasured plan is assumed, but never above the last one. */
  double getLimitKbps(double assumedKbps) {
    return kbps > 0 ? kbps : Math.min(margin * assumedKbps, peakKbps > 0 ? peakKbps : assumedKbps);
  }

  static RateController readFrom(WireReader reader) {
    return new RateController(
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readInt64());
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeFloat32(kbps)
        .writeFloat32(margin)
        .writeFloat32(pressure)
        .writeFloat32(peakKbps)
        .writeInt64(peakAtUs)
        .writeInt64(failedAtUs)
        .writeInt64(startedAtUs);
  }
}
