package org.gareplay.emulator.tower;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.admission.DownloaderShares;
import org.gareplay.protocol.edge.admission.TowerBudget;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Makes a sample of the seats load the edges as the whole crowd would. A sampled block has all its
 * heads, so each of its members represents several seats: its weight. The filter drops the top-ups
 * that exceed an edge's budgets when multiplied by that weight, and thins the delivery reports so
 * that each represents equally many seats. It does not scale the members' radio traffic.
 *
 * <p>A lower downloader limit cannot replace this, because an edge would then appoint fewer heads.
 */
final class SampleFilter {
  private static final double BURST_SECONDS =
      TowerBudget.PRIORITY_SHARE * TowerBudget.BURST_SECONDS;

  private static final long DOWNLOADER_WINDOW_US = 1_000_000;

  /** The fractional parts of its multiples cover [0, 1) evenly. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /** One edge's equal part of its sector's top-up permits and bytes. */
  private static final class EdgeBudget {
    final TokenBucket bytes = new TokenBucket();
    final Set<Integer> downloaders = new HashSet<>();
    final Set<Integer> suppliers = new HashSet<>();
    double permitCount;
    double bytesPerSecond;
  }

  private final Venue venue;
  private final EdgeBudget[] edgeBudgets;
  private final double maxWeight;

  /** A permit is held until a window after the phone has confirmed its download. */
  private final long permitDurationUs;

  private final long[] stripeTimesUs;
  private final long[] topUpTimesUs;

  SampleFilter(TowerSettings settings, Venue venue) {
    this.venue = venue;
    maxWeight =
        venue.clusters().stream().mapToDouble(Venue.Cluster::getMemberWeight).max().orElseThrow();
    permitDurationUs =
        DOWNLOADER_WINDOW_US
            + Math.round(1000 * (settings.delayMs().min() + settings.delayMs().max()));
    stripeTimesUs = new long[venue.phones().size()];
    Arrays.fill(stripeTimesUs, Long.MIN_VALUE / 2);
    topUpTimesUs = stripeTimesUs.clone();
    edgeBudgets = new EdgeBudget[settings.getEdgeCount()];
    Arrays.setAll(edgeBudgets, edgeId -> createBudget(settings, edgeId));
  }

  /** Returns whether an edge would have sent this video message in the whole crowd. */
  boolean admitVideo(long nowUs, int edgeId, int phone, byte[] message) {
    EdgeBudget budget = edgeBudgets[edgeId];
    if (((DownlinkMessage.Stripe) DownlinkMessage.parseMessage(message)).quota() > 0) {
      stripeTimesUs[phone] = nowUs;
      budget.suppliers.add(phone);
      return true;
    }
    boolean isSupplier = isSupplier(nowUs, phone);
    double weight = isSupplier ? 1 : getMemberWeight(phone);
    // The messages of one top-up have the same time, and pass together.
    if (topUpTimesUs[phone] != nowUs) {
      if (!budget.bytes.isBelow(nowUs, budget.bytesPerSecond, BURST_SECONDS * budget.bytesPerSecond)
          || !(isSupplier || takePermits(nowUs, edgeId, phone))) {
        return false;
      }
      topUpTimesUs[phone] = nowUs;
    }
    return budget.bytes.tryTake(
        nowUs, weight * message.length, budget.bytesPerSecond, Double.MAX_VALUE);
  }

  /** Returns false for a delivery report that would give the phone too much influence. */
  boolean admitUplink(long nowUs, int phone, byte[] message) {
    double weight = isSupplier(nowUs, phone) ? 1 : getMemberWeight(phone);
    return phone * GOLDEN_RATIO % 1 < weight / maxWeight
        || !(UplinkMessage.parseMessage(message) instanceof UplinkMessage.DeliveryReport);
  }

  private EdgeBudget createBudget(TowerSettings settings, int edgeId) {
    int sector = edgeId / settings.edgesPerSector();
    long clusterCount =
        venue.clusters().stream().filter(cluster -> cluster.sector() == sector).count();
    int downloaderLimit = settings.getDownloaderLimit(venue.getSectorPhoneCount(sector));
    EdgeBudget budget = new EdgeBudget();
    budget.permitCount =
        DownloaderBudget.getOptionalLimit(
                DownloaderShares.USABLE_DOWNLOADER_SHARE * downloaderLimit)
            / settings.edgesPerSector();
    budget.bytesPerSecond =
        Math.min(
                TowerBudget.LIVE_BYTES_PER_SECOND * clusterCount,
                TowerBudget.DIRECT_SHARE * settings.sectorMbps() * 1e6 / 8)
            / settings.edgesPerSector();
    return budget;
  }

  private boolean takePermits(long nowUs, int edgeId, int phone) {
    EdgeBudget budget = edgeBudgets[edgeId];
    budget.suppliers.removeIf(other -> !isSupplier(nowUs, other));
    budget.downloaders.removeIf(
        other ->
            other == phone
                || isSupplier(nowUs, other)
                || nowUs - topUpTimesUs[other] >= permitDurationUs);
    double usedCount =
        budget.suppliers.size()
            + budget.downloaders.stream().mapToDouble(this::getMemberWeight).sum();
    // A member whose weight fits only in part is admitted for that part of the time.
    double dither = (edgeId + nowUs / permitDurationUs) * GOLDEN_RATIO % 1;
    return usedCount + dither * getMemberWeight(phone) < budget.permitCount
        && budget.downloaders.add(phone);
  }

  /** Returns whether the phone receives stripes for others, as a head does. */
  private boolean isSupplier(long nowUs, int phone) {
    return nowUs - stripeTimesUs[phone] < DOWNLOADER_WINDOW_US;
  }

  private double getMemberWeight(int phone) {
    return venue.clusters().get(venue.phones().get(phone).cluster()).getMemberWeight();
  }
}
