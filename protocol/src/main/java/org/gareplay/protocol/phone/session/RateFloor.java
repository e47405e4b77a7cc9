package org.gareplay.protocol.phone.session;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Measures how far a head's video falls below a share of the peak rate of its live stripes. */
final class RateFloor {
  /** The peak outlasts a fault that spans the start of a quiet scene. */
  private static final double PEAK_TIME_CONSTANT_US = 30e6;

  /** A stream may deliver each of its segments at once. */
  private static final double MAX_GAP_US = 1000.0 * StreamFormat.MAX_SEGMENT_MS;

  /** A regular gap of {@link #MAX_GAP_US} recurs several times in this time. */
  private static final double GAP_TIME_CONSTANT_US = 4 * MAX_GAP_US;

  private final HeadRelay relay;
  private long updatedAtUs = Times.NEVER_US;
  private long sentByteCount;
  private long liveByteCount;
  private double meanBytesPerUs;
  private double peakBytesPerUs;
  private double deficitBytes;

  /** The time on duty since the latest live frame, and its recent maximum. */
  private long idleUs;

  private double gapUs = MAX_GAP_US;

  RateFloor(HeadRelay relay) {
    this.relay = relay;
  }

  /** Forgets what was sent beyond the floor, because it may not have reached the air. */
  void clearSurplus() {
    deficitBytes = Math.max(0, deficitBytes);
  }

  /** Accounts for the time on duty since the previous call, and returns the missing bytes. */
  double updateDeficit(long nowUs, double peakShare, double maxBytesPerUs) {
    long elapsedUs = Math.min(nowUs - updatedAtUs, 2 * Heartbeat.INTERVAL_US);
    long sentBytes = relay.getSentByteCount() - sentByteCount;
    long liveBytes = relay.getLiveByteCount() - liveByteCount;
    updatedAtUs = nowUs;
    sentByteCount += sentBytes;
    liveByteCount += liveBytes;
    meanBytesPerUs += (liveBytes - meanBytesPerUs * elapsedUs) / FailoverBudget.LIMIT_US;
    peakBytesPerUs =
        Math.max(meanBytesPerUs, peakBytesPerUs * (1 - elapsedUs / PEAK_TIME_CONSTANT_US));
    double floorBytesPerUs = Math.min(maxBytesPerUs, peakShare * peakBytesPerUs);
    idleUs = liveBytes > 0 ? 0 : idleUs + elapsedUs;
    gapUs =
        Math.min(
            MAX_GAP_US, Math.max((double) idleUs, gapUs * (1 - elapsedUs / GAP_TIME_CONSTANT_US)));
    deficitBytes += floorBytesPerUs * elapsedUs - sentBytes;
    // A surplus covers the stream's usual gaps, so that only a lower bitrate is supplemented.
    double minBytes = -floorBytesPerUs * (gapUs + FailoverBudget.SILENCE_US);
    deficitBytes =
        Math.max(minBytes, Math.min(floorBytesPerUs * FailoverBudget.SILENCE_US, deficitBytes));
    return deficitBytes;
  }
}
