package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * The samples of the phones that a zone's heads reach. A phone that gets less than half of what the
 * best-placed of its own block get is served by neighbours and the tower instead; no block is left
 * out. Where suppliers can serve a remote group, the best-placed of the zone are the reference,
 * because most of a block may have walked away from it.
 */
final class Reception {
  private static final double REACHED_SHARE = 0.5;

  /** A lower rendition helps the other phones too, but less surely. */
  private static final double UNREACHED_WEIGHT = 0.5;

  /** A phone asks for about a second, but holds its permit for less: a permit serves this many. */
  private static final double PHONES_PER_PERMIT = 1.3;

  /** If more phones than this share need top-ups, their deficits outgrow a slow downlink. */
  private static final double MAX_TOP_UP_SHARE = 0.1;

  /**
   * Top-ups that have a permit cost no video yet, and also replace requests that a flood has
   * crowded out. At this loss level they make a load fail only if they last for two groups of
   * pictures.
   */
  private static final double MAX_SERVED_LEVEL = 1.2;

  /** The share of the phones that may miss a segment each second: half of the 1 % that fails. */
  private static final double TOLERABLE_MISSED_SHARE = 0.005;

  /** The relative error of one phone's delivery as a forecast of the next seconds. */
  private static final double SAMPLE_ERROR = 0.6;

  /** Up to this share of unreached phones are scattered, and need only repair from neighbours. */
  private static final double MAX_SHADOWED_SHARE = 0.2;

  /**
   * Each further share needs this many times as much of the heads' airtime for whole relayed
   * copies.
   */
  private static final double RELAY_COST = 4;

  private final List<BlockReport.Sample> samples = new ArrayList<>();
  private final List<Double> blockShares = new ArrayList<>();
  private int phoneCount;
  private int measuredCount;
  private int fetchingCount;

  private int unreachedMissCount;
  private int unreachedTopUpCount;
  private int topUpPermitCount;

  /** Collects the samples that were measured under the plan of {@code measuredFromUs}. */
  Reception(Collection<BlockReport> reports, long measuredFromUs) {
    List<BlockReport> current =
        reports.stream()
            .filter(report -> report.measuredFromUs() == measuredFromUs)
            .collect(Collectors.toList());
    double zoneShare =
        getQuantile(
            current.stream()
                .flatMap(report -> report.samples().stream())
                .collect(Collectors.toList()),
            Reception::getBestMean,
            0.75);
    for (BlockReport report : current) {
      double blockShare = getQuantile(report.samples(), Reception::getBestMean, 0.75);
      double limit = REACHED_SHARE * (report.remoteGroup() ? zoneShare : blockShare);
      List<BlockReport.Sample> reached = new ArrayList<>();
      for (BlockReport.Sample sample : report.samples()) {
        measuredCount += sample.mean() > 0 ? 1 : 0;
        fetchingCount += sample.fetching() ? 1 : 0;

        if (getBestMean(sample) > limit * BlockReport.Sample.SCALE) {
          reached.add(sample);
        } else {
          unreachedMissCount += sample.missed() ? 1 : 0;
          unreachedTopUpCount += sample.toppedUp() ? 1 : 0;
        }
      }
      if (!reached.isEmpty()) {
        blockShares.add(getQuantile(reached, BlockReport.Sample::mean, 0.5));
      }
      samples.addAll(reached);
      phoneCount += report.samples().size();
      topUpPermitCount += report.topUpPermitCount();
    }
  }

  private static int getBestMean(BlockReport.Sample sample) {
    return sample.slower() == BlockReport.Sample.UNKNOWN
        ? sample.mean()
        : Math.max(sample.mean(), sample.slower());
  }

  /** Returns false during an outage, which is no measure of capacity. */
  boolean isMeasured() {
    return 2 * measuredCount > phoneCount && !samples.isEmpty();
  }

  /** Returns a quantile over the blocks of their median phone's delivery. */
  double getBlockQuantile(double quantile) {
    return blockShares.stream()
        .sorted()
        .skip((int) (quantile * blockShares.size()))
        .findFirst()
        .orElse(1.0);
  }

  /** Returns whether most phones have heard enough probes. */
  boolean isProbed() {
    return getShare(sample -> sample.slower() != BlockReport.Sample.UNKNOWN) > 0.5;
  }

  int getPhoneCount() {
    return samples.size();
  }

  /** Returns the share of the phones that the tower can top up at once. */
  double getTopUpShare() {
    return (double) topUpPermitCount / Math.max(1, isMeasured() ? samples.size() : phoneCount);
  }

  /**
   * Returns the share of the phones that meet {@code condition}, less one, whose report may be
   * false.
   */
  double getShare(Predicate<BlockReport.Sample> condition) {
    return getCorroboratedShare(samples.stream().filter(condition).count(), samples.size());
  }

  /**
   * Returns the share of all phones that wait for saved video; a lone head measures no delivery.
   */
  double getFetchingShare() {
    return getCorroboratedShare(fetchingCount, phoneCount);
  }

  private static double getCorroboratedShare(long count, int totalCount) {
    return Math.max(0, count - (totalCount > 2 ? 1.0 : 0)) / Math.max(1, totalCount);
  }

  double getQuantile(ToIntFunction<BlockReport.Sample> delivery, double quantile) {
    return getQuantile(samples, delivery, quantile);
  }

  /** Returns a delivery from 0 to 1. Among three phones or more it is never the lowest. */
  private static double getQuantile(
      List<BlockReport.Sample> samples,
      ToIntFunction<BlockReport.Sample> delivery,
      double quantile) {
    int[] counts = new int[BlockReport.Sample.UNKNOWN + 1];
    samples.forEach(sample -> counts[delivery.applyAsInt(sample)]++);
    int knownCount = samples.size() - counts[BlockReport.Sample.UNKNOWN];
    int rank = Math.max(knownCount > 2 ? 1 : 0, (int) (quantile * knownCount));
    int value = 0;
    for (; value < BlockReport.Sample.SCALE && rank >= counts[value]; value++) {
      rank -= counts[value];
    }
    return (double) Math.max(1, value) / BlockReport.Sample.SCALE;
  }

  /** Returns the share of a measured quantile to rely on; that of few phones is noisy. */
  double getConfidence() {
    return 1 - SAMPLE_ERROR / Math.sqrt(phoneCount + 1.0);
  }

  /**
   * Returns the share of the airtime that heads may take beside the members who relay to the
   * others.
   */
  double getHeadShare() {
    double unreachedShare = (measuredCount - samples.size() - 1.0) / Math.max(1, phoneCount);
    return 1 / (1 + RELAY_COST * Math.max(0, unreachedShare - MAX_SHADOWED_SHARE));
  }

  /**
   * Returns the demand for top-ups, or the misses, over what is tolerable. Reached and unreached
   * phones are counted apart, and each count lacks one phone, which may be faulty or report
   * falsely.
   */
  double getLossLevel() {
    double topUpShare =
        getShare(BlockReport.Sample::toppedUp)
            + getCorroboratedShare(unreachedTopUpCount, phoneCount);
    double topUpLevel =
        Math.max(
            topUpShare / Math.max(Delivery.WEAK_QUANTILE, PHONES_PER_PERMIT * getTopUpShare()),
            Math.min(MAX_SERVED_LEVEL, topUpShare / MAX_TOP_UP_SHARE));
    long missCount = samples.stream().filter(BlockReport.Sample::missed).count();
    double missedShare =
        getCorroboratedShare(missCount, phoneCount)
            + UNREACHED_WEIGHT * getCorroboratedShare(unreachedMissCount, phoneCount);
    return Math.max(topUpLevel, missedShare / TOLERABLE_MISSED_SHARE);
  }
}
