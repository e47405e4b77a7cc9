package org.gareplay.protocol.edge.schedule;

import java.util.List;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.time.Times;

/**
 * Measures what the sector really carries. While most heads lag behind the edge, its downlink is
 * the bottleneck, and the bytes that they confirm per second are its capacity.
 */
public final class TowerMeter {
  /**
   * Exceeds the jitter of the slowest tower, and the transfer of a key frame on the slowest link.
   */
  private static final long CONGESTED_LAG_US = 600_000;

  /** Without a lag the estimate doubles in about this time; the lag shows an excess sooner. */
  private static final double DOUBLING_US = 4_000_000;

  /**
   * Control traffic can crowd the stripes out entirely. Paced below this, they would never measure
   * again.
   */
  private static final double MIN_MBPS = 1.5;

  /** The time constant of the sent bitrate: a key frame's burst and the lag that follows it. */
  private static final double AVERAGING_US = 1_000_000;

  /** What a new edge assumes for records. It doubles each second, as fast as a queue can show. */
  private static final double START_MBPS = 3;

  private long startedAtUs = Times.FOREVER_US;
  private double sentMbps;
  private double cautiousMbps = Double.POSITIVE_INFINITY;
  private double mbps = Double.POSITIVE_INFINITY;
  private long updatedAtUs;
  private long queuedAtUs;

  /** When the heads began to lag by half of the limit, and what they have confirmed since. */
  private long laggingSinceUs;

  private long confirmedBytes;
  private long confirmingSinceUs;
  private boolean congested;

  /** Returns the capacity of the sector: the measured one, if that is below the declared one. */
  public double getMbps(double declaredMbps) {
    return Math.min(mbps, declaredMbps);
  }

  /**
   * Returns the capacity that traffic other than stripes may assume, or infinity. It falls at the
   * first sign of a queue, because one burst of downloads can fill a starved tower for seconds.
   */
  public double getCautiousMbps() {
    return Math.min(mbps, cautiousMbps);
  }

  /**
   * Like {@link #getCautiousMbps}, but with a slow start: all phones ask a new edge for records.
   */
  public double getRecordMbps() {
    double elapsedSeconds = Math.max(0, updatedAtUs - startedAtUs) / 1e6;
    return Math.min(
        getCautiousMbps(),
        elapsedSeconds > 10
            ? Double.POSITIVE_INFINITY
            : START_MBPS * StrictMath.pow(2, elapsedSeconds));
  }

  /** Discards the measured capacity, because the lag that it rests on had another cause. */
  public void discardEstimate() {
    mbps = Double.POSITIVE_INFINITY;
    cautiousMbps = Double.POSITIVE_INFINITY;
  }

  public boolean isCongested() {
    return congested;
  }

  /**
   * Adds the present state.
   *
   * @param byteCount the bytes of stripes that heads have confirmed since the previous call
   * @param sentByteCount all bytes that this edge has sent since the previous call
   * @param servedShare this edge's share of the sector's load
   */
  public void addSample(
      long nowUs, long byteCount, long sentByteCount, List<Head> heads, double servedShare) {
    long elapsedUs = nowUs - updatedAtUs;
    startedAtUs = Math.min(startedAtUs, nowUs);
    sentMbps =
        sentMbps * StrictMath.exp(-elapsedUs / AVERAGING_US)
            + Byte.SIZE * sentByteCount / AVERAGING_US;
    // A queue shows that the tower carries less than it is sent, before any stripe is confirmed.
    double boundMbps = Math.max(MIN_MBPS, sentMbps / servedShare);
    boolean queued = Head.areMostQueued(heads, CONGESTED_LAG_US / 2);
    queuedAtUs = queued ? nowUs : queuedAtUs;
    cautiousMbps =
        queued
            ? Math.min(cautiousMbps, boundMbps)
            : cautiousMbps
                * StrictMath.pow(2, Math.min(1, 2 * getGrowthUs(nowUs, elapsedUs) / DOUBLING_US));
    mbps = Head.areMostQueued(heads, CONGESTED_LAG_US) ? Math.min(mbps, boundMbps) : mbps;
    congested = Head.areMostLagging(nowUs, heads, CONGESTED_LAG_US);
    confirmingSinceUs = confirmedBytes == 0 ? nowUs : confirmingSinceUs;
    confirmedBytes += byteCount;
    if (!Head.areMostLagging(nowUs, heads, CONGESTED_LAG_US / 2)) {
      laggingSinceUs = nowUs;
      confirmedBytes = 0;
      mbps *= StrictMath.pow(2, Math.min(1, getGrowthUs(nowUs, elapsedUs) / DOUBLING_US));
    } else if (congested && queued && nowUs - confirmingSinceUs > CONGESTED_LAG_US / 2) {
      // Stalled heads lag without a queue, and the others then confirm only their own demand.
      mbps =
          Math.max(
              MIN_MBPS,
              (double) Byte.SIZE * confirmedBytes / (nowUs - laggingSinceUs) / servedShare);
    }
    updatedAtUs = nowUs;
  }

  /**
   * Weights {@code elapsedUs} by the time since the last queue, as the cubic growth of RFC 9438.
   */
  private double getGrowthUs(long nowUs, long elapsedUs) {
    double periodCount = (nowUs - queuedAtUs) / DOUBLING_US;
    return elapsedUs * (1 + 3 * periodCount * periodCount);
  }
}
