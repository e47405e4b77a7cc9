package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Decides from a zone's {@link Reception#getLossLevel loss level} that a load has failed, and which
 * load that was.
 *
 * @param meanLossLevel the moving average since the last failure; the load fails above 1
 * @param peakKbps the highest load that phones may still be reporting on, seen at {@code peakAtUs}
 * @param startedAtUs when the zone was first measured
 */
public record OverloadDetector(
    double meanLossLevel, double peakKbps, long peakAtUs, long startedAtUs, long failedAtUs) {
  static final OverloadDetector INITIAL =
      new OverloadDetector(0, 0, Times.NEVER_US, Times.FOREVER_US, Times.NEVER_US);

  /** The time constant of the average. With the clipping, a failure takes at least 1.7 s. */
  private static final double SMOOTHING_US = 2_500_000;

  /** Clipped to this, the top-ups of one late segment do not make a load fail. */
  private static final double MAX_LOSS_LEVEL = 2;

  /** From the start of a group of pictures to the report of its last outcome. */
  private static final long REPORT_LAG_US = 5_000_000;

  /** By then, the frames of a backlog have passed their deadlines and been dropped. */
  private static final double MAX_LAG_FACTOR = 1.5;

  /** A load below this share of the goodput does not explain losses after a cold start. */
  private static final double MIN_STARTING_LOAD_SHARE = 0.6;

  /** Returns the next state, whose {@code failedAtUs} is {@code nowUs} if the load has failed. */
  OverloadDetector addSample(
      long nowUs, long elapsedUs, double lossLevel, double loadKbps, double goodputKbps) {
    // A load above the goodput leaves a backlog, which delays the following segments too.
    double lagUs = REPORT_LAG_US * Math.max(1, Math.min(MAX_LAG_FACTOR, peakKbps / goodputKbps));
    boolean newPeak = loadKbps >= peakKbps || nowUs - peakAtUs > lagUs;
    double nextPeakKbps = newPeak ? loadKbps : peakKbps;
    double gain = Math.min(1, elapsedUs / SMOOTHING_US);
    double mean = meanLossLevel + gain * (Math.min(MAX_LOSS_LEVEL, lossLevel) - meanLossLevel);
    // After a cold start, phones report on the time without heads. The top-ups of that time fill
    // the tower's queues for as long again, so only a load near the goodput is at fault then.
    boolean starting =
        nowUs - startedAtUs
            < (nextPeakKbps < MIN_STARTING_LOAD_SHARE * goodputKbps ? 2 : 1) * REPORT_LAG_US;
    return new OverloadDetector(
        mean > 1 ? 0 : mean,
        nextPeakKbps,
        newPeak ? nowUs : peakAtUs,
        Math.min(startedAtUs, nowUs),
        mean > 1 && nextPeakKbps > 0 && !starting ? nowUs : failedAtUs);
  }

  boolean isStarted() {
    return startedAtUs != Times.FOREVER_US;
  }

  static OverloadDetector readFrom(WireReader reader) {
    return new OverloadDetector(
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readInt64());
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeFloat32(meanLossLevel)
        .writeFloat32(peakKbps)
        .writeInt64(peakAtUs)
        .writeInt64(startedAtUs)
        .writeInt64(failedAtUs);
  }
}
