package org.gareplay.protocol.edge.schedule;

import java.util.List;
import org.gareplay.protocol.edge.lease.Head;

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

  private double mbps = Double.POSITIVE_INFINITY;
  private long updatedAtUs;

  /** When the heads began to lag by half of the limit, and what they have confirmed since. */
  private long laggingSinceUs;

  private long confirmedBytes;
  private long confirmingSinceUs;
  private boolean congested;

  /** Returns the capacity of the sector: the measured one, if that is below the declared one. */
  public double getMbps(double declaredMbps) {
    return Math.min(mbps, declaredMbps);
  }

  public boolean isCongested() {
    return congested;
  }

  /**
   * Adds the present state.
   *
   * @param byteCount the bytes of stripes that heads have confirmed since the previous call
   * @param servedShare this edge's share of the sector's load
   */
  public void addSample(long nowUs, long byteCount, List<Head> heads, double servedShare) {
    congested = Head.areMostLagging(nowUs, heads, CONGESTED_LAG_US);
    confirmingSinceUs = confirmedBytes == 0 ? nowUs : confirmingSinceUs;
    confirmedBytes += byteCount;
    if (!Head.areMostLagging(nowUs, heads, CONGESTED_LAG_US / 2)) {
      laggingSinceUs = nowUs;
      confirmedBytes = 0;
      mbps *= StrictMath.pow(2, Math.min(1, (nowUs - updatedAtUs) / DOUBLING_US));
    } else if (congested && nowUs - confirmingSinceUs > CONGESTED_LAG_US / 2) {
      // A stall confirms nothing until it ends, and its lag then vanishes at once.
      mbps =
          Math.max(
              MIN_MBPS,
              (double) Byte.SIZE * confirmedBytes / (nowUs - laggingSinceUs) / servedShare);
    }
    updatedAtUs = nowUs;
  }
}
