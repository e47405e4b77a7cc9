package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The state of the one loop that decides how much live video a zone carries. It travels in the
 * schedule, so a successor of the coordinator continues it.
 *
 * @param kbps the bitrate that live video may take; 0 until the first measurement
 * @param margin the share of the measured goodput that has proved usable
 * @param peakKbps the highest load that phones may still be reporting on, seen at {@code peakAtUs}
 */
public record RateController(double kbps, double margin, double peakKbps, long peakAtUs) {
  static final RateController UNMEASURED = new RateController(0, 1, 0, 0);

  /**
   * The limit closes 63 % of its gap to a higher goodput in this time, and follows a lower one at
   * once.
   */
  private static final double RISE_US = 2_000_000;

  /** A load under pressure is lowered to this share of itself, which selects the next rendition. */
  private static final double STEP_FACTOR = 0.88;

  /** At a lower share of the goodput, the load is not what makes phones late. */
  private static final double MIN_MARGIN = 0.45;

  /**
   * The same for the margin: a load that has failed is tried again after several groups of
   * pictures.
   */
  private static final double RECOVERY_US = 10_000_000;

  /** From the start of a group of pictures to the report of its last outcome. */
  private static final long REPORT_LAG_US = 5_000_000;

  /**
   * Returns the next state.
   *
   * @param goodputKbps what nearly every phone has just received, or would have from full turns
   * @param pressure the demand for top-ups, or the misses, over what is tolerable
   * @param loadKbps the bitrate that is being relayed
   */
  RateController advance(
      long nowUs, long elapsedUs, double goodputKbps, double pressure, double loadKbps) {
    boolean newPeak = loadKbps >= peakKbps || nowUs - peakAtUs > REPORT_LAG_US;
    double failedKbps = newPeak ? loadKbps : peakKbps;
    // If a fall of the goodput explains the pressure, this leaves the margin whole.
    double nextMargin =
        pressure > 1
            ? STEP_FACTOR * failedKbps / goodputKbps
            : margin + (1 - margin) * Math.min(1, elapsedUs / RECOVERY_US);
    nextMargin = Math.max(MIN_MARGIN, Math.min(1, nextMargin));
    double targetKbps = nextMargin * goodputKbps;
    double gain = kbps == 0 || targetKbps < kbps ? 1 : Math.min(1, elapsedUs / RISE_US);
    return new RateController(
        kbps + gain * (targetKbps - kbps), nextMargin, failedKbps, newPeak ? nowUs : peakAtUs);
  }

  static RateController readFrom(WireReader reader) {
    return new RateController(
        reader.readFloat32(), reader.readFloat32(), reader.readFloat32(), reader.readInt64());
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeFloat32(kbps)
        .writeFloat32(margin)
        .writeFloat32(peakKbps)
        .writeInt64(peakAtUs);
  }
}
