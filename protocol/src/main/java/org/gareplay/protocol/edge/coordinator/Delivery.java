package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.jspecify.annotations.Nullable;

/**
 * The measured delivery of one plan. Each share is that of the zone's proactive frames which a
 * phone receives.
 *
 * @param capacityShare of the weakest phone that the rendition must fit; the tower tops up the few
 *     below it
 * @param proactiveShare of the weakest phone that proactive frames serve; feedback repairs the
 *     others
 * @param sheddingShare of the weakest phone for which dependent layers are shed
 * @param highShare of a well placed phone
 * @param usableShare the share of the turns that video can use at the weaker edges, whose heads get
 *     as many frames per slot as the others
 */
record Delivery(
    double capacityShare,
    double proactiveShare,
    double sheddingShare,
    double medianShare,
    double highShare,
    double usableShare) {
  private static final double CAPACITY_QUANTILE = 0.02;
  private static final double PROACTIVE_QUANTILE = 0.1;
  private static final double SHEDDING_QUANTILE = 0.25;

  /** The load alone moves delivery by less, and the margin of a rendition bears that much. */
  private static final double MIN_CHANGE = 0.22;

  /** Half of the share of phones that report in any one second. */
  private static final double RECENT_PHONE_SHARE = 0.2;

  /** Twice the relative deviation of one phone's count in a second, with long bursts of loss. */
  private static final double PHONE_NOISE = 0.6;

  /** Assumes a loss of 30 %. Under spatial reuse, about 40 % of the slots are in range. */
  static Delivery assumeDelivery(AirtimePlan plan) {
    double share = plan.spatialReuse() ? 0.28 : 0.7;
    return new Delivery(share, share, 1.05 * share, 1.15 * share, 1.25 * share, 0.95);
  }

  /**
   * Returns the delivery that the reports show from {@code measuredFromUs} on, or null if most
   * phones hear nothing.
   */
  static @Nullable Delivery measureDelivery(Collection<ZoneReport> reports, long measuredFromUs) {
    List<Integer> permilles = new ArrayList<>();
    List<Integer> usablePermilles = new ArrayList<>();

    for (ZoneReport report : reports) {
      if (report.measuredFromUs() == measuredFromUs) {
        permilles.addAll(report.deliveries().permilles());
        usablePermilles.addAll(
            Collections.nCopies(
                report.deliveries().permilles().size(), 10 * report.usablePercent()));
      }
    }
    int reportedCount = permilles.size();
    permilles.removeIf(permille -> permille == 0);
    if (2 * permilles.size() <= reportedCount) {
      return null;
    }
    Collections.sort(permilles);
    Collections.sort(usablePermilles);
    double reachedPermille = ZoneReport.REACHED_SHARE * permilles.get(permilles.size() / 2);
    permilles.removeIf(permille -> permille < reachedPermille);
    return new Delivery(
        getShare(permilles, CAPACITY_QUANTILE),
        getShare(permilles, PROACTIVE_QUANTILE),
        getShare(permilles, SHEDDING_QUANTILE),
        getShare(permilles, 0.5),
        getShare(permilles, 1 - PROACTIVE_QUANTILE),
        getShare(usablePermilles, PROACTIVE_QUANTILE));
  }

  /**
   * Returns the factor by which delivery has changed in the last second, or 1 if that may be noise.
   */
  static double getRecentChange(Collection<ZoneReport> reports) {
    double phoneCount =
        reports.stream().mapToInt(report -> report.deliveries().recentPhoneCount()).sum();
    double change =
        (1.0 + reports.stream().mapToInt(report -> report.deliveries().recentCount()).sum())
            / (1 + reports.stream().mapToInt(report -> report.deliveries().expectedCount()).sum());

    // Few phones have news once most heads are idle, and those few are not typical.
    boolean typical =
        phoneCount
            > RECENT_PHONE_SHARE
                * reports.stream().mapToInt(report -> report.deliveries().permilles().size()).sum();
    return typical && Math.abs(change - 1) > MIN_CHANGE + PHONE_NOISE / Math.sqrt(phoneCount)
        ? change
        : 1;
  }

  Delivery scaleShares(double factor) {
    double limited = Math.min(factor, 1 / highShare);
    return new Delivery(
        limited * capacityShare,
        limited * proactiveShare,
        limited * sheddingShare,
        limited * medianShare,
        limited * highShare,
        usableShare);
  }

  /** Returns a quantile. Among three phones or more it is never the lowest, which may be false. */
  private static double getShare(List<Integer> sortedPermilles, double quantile) {
    int size = sortedPermilles.size();
    return sortedPermilles.get(Math.max(size > 2 ? 1 : 0, (int) (quantile * size))) / 1000.0;
  }
}
