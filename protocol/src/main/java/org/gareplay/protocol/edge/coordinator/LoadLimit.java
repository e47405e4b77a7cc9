package org.gareplay.protocol.edge.coordinator;

import java.util.Collection;
import java.util.function.ToIntFunction;
import org.gareplay.protocol.time.Times;

/**
 * The share of a phone's measured capacity that live video may take. The rest covers repair and
 * variation, whose cost only the phones' outcomes show.
 */
final class LoadLimit {
  private static final double MAX_SHARE = 0.9;

  /** A load that fails is lowered to this share of itself, which selects the next rendition. */
  private static final double STEP_FACTOR = 0.85;

  /** Misses at a lower load count only if they last; a passing fault would explain them too. */
  private static final double HIGH_LOAD_SHARE = 0.45;

  /**
   * Members and the tower serve phones that heads do not reach; more misses there are no corner.
   */
  private static final double MAX_UNREACHED_MISSED_SHARE = 0.03;

  /** Fewer collisions raise the measured capacity by less than this; more is another channel. */
  private static final double MAX_LOAD_EFFECT = 2.5;

  /** In a small zone this many phones exceed any share, so their misses too must last. */
  private static final int MAX_CHANCE_MISS_COUNT = 2;

  /** Half of the 1 % of misses at which a venue counts as not served. */
  private static final double MAX_MISSED_SHARE = 0.005;

  /** Phones report a missed segment up to this long after it was scheduled. */
  private static final long HOLDOFF_US = 8_000_000;

  /** A load that failed is tried again after about half a minute. */
  private static final double RECOVERY_PER_SECOND = 0.002;

  private double share = MAX_SHARE;
  private double liveKbps;
  private long loweredAtUs;
  private long updatedAtUs;
  private long servedAtUs;
  private long missedAtUs;
  private long limitedAtUs = Times.NEVER_US;
  private double raisedFromKbps;
  private double limitKbps;
  private double failedCapacityKbps;
  private long raisedAtUs = Times.NEVER_US;

  /** Creates a limit that starts at {@code nowUs}. */
  LoadLimit(long nowUs) {
    loweredAtUs = nowUs;
    updatedAtUs = nowUs;
    servedAtUs = nowUs;
    missedAtUs = nowUs;
  }

  /** Returns whether a higher load, with its collisions, may explain a fall in delivery. */
  boolean isRecentlyRaised(long nowUs) {
    return nowUs - raisedAtUs < HOLDOFF_US;
  }

  /**
   * Forgets the loads that failed, unless a lower load, with fewer collisions, explains the rise.
   */
  void onDeliveryRise(long nowUs) {
    share = nowUs - limitedAtUs > HOLDOFF_US ? MAX_SHARE : share;
  }

  double getShare() {
    return share;
  }

  /** Applies the phones' outcomes while {@code relayedKbps} of {@code capacityKbps} is in use. */
  void addReports(
      long nowUs, Collection<ZoneReport> reports, double relayedKbps, double capacityKbps) {
    loweredAtUs = relayedKbps < STEP_FACTOR * liveKbps ? nowUs : loweredAtUs;
    if (STEP_FACTOR * relayedKbps > liveKbps) {
      raisedAtUs = nowUs;
      raisedFromKbps = liveKbps;
    }
    liveKbps = relayedKbps;
    boolean missing = isMissing(reports);
    missedAtUs = missing ? nowUs : missedAtUs;
    if (!missing) {
      // The longer nobody has missed a segment, the more likely the cause has passed.
      double age = (nowUs - missedAtUs) / (2.0 * HOLDOFF_US);
      share =
          Math.min(
              MAX_SHARE,
              share + (1 + age * age) * RECOVERY_PER_SECOND * (nowUs - updatedAtUs) / 1e6);
      servedAtUs = nowUs;
    } else if (nowUs - loweredAtUs > HOLDOFF_US
        && ((relayedKbps > HIGH_LOAD_SHARE * capacityKbps
                && sumCounts(reports, ZoneReport.Deliveries::reachedMissedCount)
                    > MAX_CHANCE_MISS_COUNT)
            || nowUs - servedAtUs > HOLDOFF_US / 2)) {
      // Misses that are reported just after a step up belong to the load before it.
      limitKbps =
          STEP_FACTOR
              * (nowUs - raisedAtUs < HOLDOFF_US / 4 && raisedFromKbps > 0
                  ? raisedFromKbps
                  : relayedKbps);
      failedCapacityKbps = capacityKbps;
      limitedAtUs = nowUs;
      loweredAtUs = nowUs;
    }
    if (capacityKbps > MAX_LOAD_EFFECT * failedCapacityKbps) {
      share = MAX_SHARE;
    } else if (nowUs - limitedAtUs < HOLDOFF_US) {
      // Capacity seems to rise as the load falls, which must not bring the failed load back.
      share = Math.min(share, limitKbps / capacityKbps);
    }
    updatedAtUs = nowUs;
  }

  /** One phone may report falsely, and another one may be out of reach. */
  private static boolean isMissing(Collection<ZoneReport> reports) {
    int reportCount = sumCounts(reports, ZoneReport.Deliveries::recentPhoneCount);
    return sumCounts(reports, ZoneReport.Deliveries::reachedMissedCount)
            > Math.max(1, MAX_MISSED_SHARE * reportCount)
        || sumCounts(reports, ZoneReport.Deliveries::missedCount)
            > Math.max(2, MAX_UNREACHED_MISSED_SHARE * reportCount);
  }

  private static int sumCounts(
      Collection<ZoneReport> reports, ToIntFunction<ZoneReport.Deliveries> count) {
    return reports.stream().map(ZoneReport::deliveries).mapToInt(count).sum();
  }
}
