package org.gareplay.protocol.edge.coordinator;

import java.util.Collection;

/**
 * The share of a phone's measured capacity that live video may take. The rest covers repair and
 * variation, whose cost only the phones' outcomes show.
 */
final class LoadLimit {
  private static final double MAX_SHARE = 0.92;

  /** Misses at a lower load have another cause, which a lower rendition would not remove. */
  private static final double MIN_SHARE = 0.45;

  /** Half of the 1 % of misses at which a venue counts as not served. */
  private static final double MAX_MISSED_SHARE = 0.005;

  /** After the load has fallen, phones report the misses of the higher one for this long. */
  private static final long HOLDOFF_US = 8_000_000;

  /** A load that failed is tried again after about half a minute. */
  private static final double RECOVERY_PER_SECOND = 0.002;

  private double share = MAX_SHARE;
  private double liveKbps;
  private long loweredAtUs;
  private long updatedAtUs;

  /** Creates a limit that starts at {@code nowUs}. */
  LoadLimit(long nowUs) {
    loweredAtUs = nowUs;
    updatedAtUs = nowUs;
  }

  double getShare() {
    return share;
  }

  /** Applies the phones' outcomes while {@code relayedKbps} of {@code capacityKbps} is in use. */
  void addReports(
      long nowUs, Collection<ZoneReport> reports, double relayedKbps, double capacityKbps) {
    loweredAtUs = relayedKbps < MAX_SHARE * liveKbps ? nowUs : loweredAtUs;
    liveKbps = relayedKbps;
    share = Math.min(MAX_SHARE, share + RECOVERY_PER_SECOND * (nowUs - updatedAtUs) / 1e6);
    updatedAtUs = nowUs;
    int reportCount =
        reports.stream().mapToInt(report -> report.deliveries().recentPhoneCount()).sum();
    int missedCount = reports.stream().mapToInt(report -> report.deliveries().missedCount()).sum();
    // One phone alone may report falsely.
    if (missedCount > Math.max(1, MAX_MISSED_SHARE * reportCount)
        && nowUs - loweredAtUs > HOLDOFF_US
        && relayedKbps > MIN_SHARE * capacityKbps) {
      share = Math.max(MIN_SHARE, Math.min(share, MAX_SHARE * relayedKbps / capacityKbps));
      loweredAtUs = nowUs;
    }
  }
}
