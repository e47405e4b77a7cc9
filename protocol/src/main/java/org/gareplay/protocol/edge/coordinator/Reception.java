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

  private final List<BlockReport.Sample> samples = new ArrayList<>();
  private int phoneCount;
  private int unreachedMissCount;
  private int topUpSlotCount;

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
      report.samples().stream()
          .filter(sample -> getBestMean(sample) > limit * BlockReport.Sample.SCALE)
          .forEach(samples::add);
      unreachedMissCount +=
          (int)
              report.samples().stream()
                  .filter(
                      sample ->
                          sample.missed()
                              && getBestMean(sample) <= limit * BlockReport.Sample.SCALE)
                  .count();
      phoneCount += report.samples().size();
      topUpSlotCount += report.topUpSlotCount();
    }
  }

  private static int getBestMean(BlockReport.Sample sample) {
    return sample.slower() == BlockReport.Sample.UNKNOWN
        ? sample.mean()
        : Math.max(sample.mean(), sample.slower());
  }

  /** Returns false during an outage, which is no measure of capacity. */
  boolean isMeasured() {
    return 2 * samples.size() > phoneCount;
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
    return (double) topUpSlotCount / Math.max(1, samples.size());
  }

  /**
   * Returns the share of the phones that meet {@code condition}, less one, whose report may be
   * false.
   */
  double getShare(Predicate<BlockReport.Sample> condition) {
    return Math.max(0, samples.stream().filter(condition).count() - (samples.size() > 2 ? 1.0 : 0))
        / Math.max(1, samples.size());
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

  /**
   * Returns the share of the phones that have just missed a segment, less a false report and, in a
   * crowd, one faulty phone.
   */
  double getMissedShare() {
    double missCount =
        samples.stream().filter(BlockReport.Sample::missed).count()
            + UNREACHED_WEIGHT * unreachedMissCount;
    return Math.max(0, missCount - (phoneCount > 20 ? 2 : phoneCount > 2 ? 1 : 0))
        / Math.max(1, phoneCount);
  }
}
