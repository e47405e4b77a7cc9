package org.gareplay.protocol.edge.admission;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;

/**
 * Divides the bytes that stripes and control messages leave of an edge's part of the tower among
 * direct downloads. All traffic joins a virtual queue, which drains more slowly than the real one,
 * and each priority is refused beyond its own length of that queue.
 */
public final class TowerBudget {
  /** Live video gets less than a copy of a 4 Mbit/s stream per cluster, however idle the tower. */
  public static final double LIVE_BYTES_PER_SECOND = 420_000;

  /** Phones ask shortly before a deadline, so a burst is the budget of the longest segment. */
  public static final double BURST_SECONDS = StreamFormat.MAX_SEGMENT_MS / 1000.0;

  /** Each priority may use this share of the burst of the one above, which thus finds budget. */
  public static final double PRIORITY_SHARE = 0.7;

  /** All direct downloads together, because the capacity may have fallen unnoticed. */
  public static final double DIRECT_SHARE = 0.3;

  /**
   * Clips get what the other downloads leave of this share, so that half of the tower stays free.
   */
  private static final double REPLAY_SHARE = 0.2;

  /** Recovery also takes what stripes leave of this share of the tower. */
  private static final double RECOVERY_SHARE = 0.55;

  /** Early top-ups may take this share of the bytes for live top-ups, in bursts of 0.5 s. */
  private static final double EARLY_SHARE = 0.3;

  /** The virtual queue drains at this share of the tower. The rest absorbs key frames. */
  private static final double DRAIN_SHARE = 0.9;

  /** Where control messages take 15 % of a tower, stripes need the rest to drain their bursts. */
  private static final int CONTROL_WEIGHT = 2;

  enum Priority {
    LIVE_KEY(0.8, 1),
    LIVE_DEPENDENT(0.4, PRIORITY_SHARE),
    RECOVERY(0.3, PRIORITY_SHARE * PRIORITY_SHARE),
    REPLAY(0.2, PRIORITY_SHARE * PRIORITY_SHARE / 4),
    EARLY(0.1, PRIORITY_SHARE * PRIORITY_SHARE / 4);

    /** The longest virtual queue that it joins. */
    private final double queueSeconds;

    private final double burstSeconds;

    Priority(double queueSeconds, double burstShare) {
      this.queueSeconds = queueSeconds;
      burstSeconds = burstShare * BURST_SECONDS;
    }
  }

  private final TokenBucket queue = new TokenBucket();
  private final TokenBucket directAllowance = new TokenBucket();
  private final TokenBucket liveAllowance = new TokenBucket();
  private final TokenBucket replayAllowance = new TokenBucket();
  private final TokenBucket earlyAllowance = new TokenBucket();
  private final TokenBucket recoveryAllowance = new TokenBucket();
  private double towerBytesPerSecond;
  private double liveBytesPerSecond;

  /** Sets this edge's part of the sector's capacity. */
  public void setCapacity(int clusterCount, double mbps) {
    towerBytesPerSecond = mbps * 1e6 / Byte.SIZE;
    liveBytesPerSecond =
        Math.min(clusterCount * LIVE_BYTES_PER_SECOND, DIRECT_SHARE * towerBytesPerSecond);
  }

  /** Adds traffic that needs no admission. It never fills the part of the queue for key layers. */
  public void addTraffic(long nowUs, long stripeBytes, long controlBytes) {
    takeRecoveryAllowance(nowUs, stripeBytes, 2);
    double maxSeconds = (Priority.LIVE_KEY.queueSeconds + Priority.LIVE_DEPENDENT.queueSeconds) / 2;
    enqueueBytes(
        nowUs, stripeBytes + CONTROL_WEIGHT * controlBytes, maxSeconds * towerBytesPerSecond);
  }

  /** Takes {@code byteCount} bytes for {@code session}, and returns false if they are refused. */
  boolean tryTake(long nowUs, Session session, int byteCount, Priority priority) {
    boolean taken =
        (priority == Priority.RECOVERY && takeRecoveryAllowance(nowUs, byteCount, 1))
            || (queue.isBelow(
                    nowUs,
                    DRAIN_SHARE * towerBytesPerSecond,
                    priority.queueSeconds * towerBytesPerSecond)
                && takeDirectAllowances(nowUs, session, byteCount, priority));
    if (taken) {
      enqueueBytes(nowUs, byteCount, Double.MAX_VALUE);
    }
    return taken;
  }

  private void enqueueBytes(long nowUs, long byteCount, double maxQueueBytes) {
    queue.tryTake(nowUs, (double) byteCount, DRAIN_SHARE * towerBytesPerSecond, maxQueueBytes);
  }

  private boolean takeRecoveryAllowance(long nowUs, long byteCount, double burstSeconds) {
    double bytesPerSecond = RECOVERY_SHARE * towerBytesPerSecond;
    return recoveryAllowance.tryTake(
        nowUs, (double) byteCount, bytesPerSecond, burstSeconds * bytesPerSecond);
  }

  /** One phone gets at most half of a budget; its allowance counts seconds at that rate. */
  private boolean takeDirectAllowances(
      long nowUs, Session session, int byteCount, Priority priority) {
    double directRate = DIRECT_SHARE * towerBytesPerSecond;
    double replayRate = REPLAY_SHARE * towerBytesPerSecond;
    double earlyRate = EARLY_SHARE * liveBytesPerSecond;
    boolean live = priority != Priority.RECOVERY && priority != Priority.REPLAY;
    if (!session.downloadAllowance.isBelow(nowUs, 1, priority.burstSeconds)
        || !directAllowance.isBelow(nowUs, directRate, priority.burstSeconds * directRate)
        || (priority == Priority.REPLAY
            && !replayAllowance.isBelow(nowUs, replayRate, priority.burstSeconds * replayRate))
        || (priority == Priority.EARLY
            && !earlyAllowance.tryTake(nowUs, byteCount, earlyRate, earlyRate / 2))
        || (live
            && !liveAllowance.tryTake(
                nowUs,
                byteCount,
                liveBytesPerSecond,
                Math.max(priority.burstSeconds, Priority.RECOVERY.burstSeconds)
                    * liveBytesPerSecond))) {
      return false;
    }
    double phoneSeconds = 2 * byteCount / (live ? LIVE_BYTES_PER_SECOND : directRate);
    session.downloadAllowance.tryTake(nowUs, phoneSeconds, 1, Double.MAX_VALUE);
    replayAllowance.tryTake(
        nowUs,
        byteCount,
        replayRate,
        priority == Priority.REPLAY ? Double.MAX_VALUE : replayRate / 2);
    return directAllowance.tryTake(nowUs, byteCount, directRate, Double.MAX_VALUE);
  }
}
