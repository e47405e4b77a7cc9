package org.gareplay.protocol.phone.session;

import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Measures how far a head's video falls below a share of the peak rate of its live stripes. */
final class RateFloor {
  /** The peak outlasts a fault that spans the start of a quiet scene. */
  private static final double PEAK_TIME_CONSTANT_US = 30e6;

  private final HeadRelay relay;
  private long updatedAtUs = Times.NEVER_US;
  private long sentByteCount;
  private long liveByteCount;
  private double meanBytesPerUs;
  private double peakBytesPerUs;
  private double deficitBytes;

  RateFloor(HeadRelay relay) {
    this.relay = relay;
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
    double limitBytes = floorBytesPerUs * FailoverBudget.SILENCE_US;
    deficitBytes += floorBytesPerUs * elapsedUs;
    // The surplus covers the usual gap between two generations, and the longer one after a burst.
    double minBytes = Math.min(deficitBytes, -Math.max(limitBytes, liveBytes / 2.0));
    deficitBytes = Math.max(minBytes, Math.min(limitBytes, deficitBytes - sentBytes));
    return deficitBytes;
  }
}
