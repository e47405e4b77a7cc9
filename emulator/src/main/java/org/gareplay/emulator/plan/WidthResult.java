package org.gareplay.emulator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.gareplay.emulator.report.ClusterScore;
import org.gareplay.emulator.scenario.Range;

/**
 * The result of one run.
 *
 * @param towerPeakMbps the downlink load of the busiest sector in its busiest second
 * @param blockScores by block index
 */
public record WidthResult(
    Run run,
    double towerPeakMbps,
    long violationCount,
    List<ClusterScore> blockScores,
    Stand total,
    List<Stand> stands) {
  static final double MIN_MOTION_SHARE = 0.95;

  /**
   * The measured range of a small sample's bitrate over every seat's; see journal/venue-planner.md.
   */
  static final Range SAMPLE_ERROR = new Range(0.84, 1.5);

  private static final double ROUNDING_ERROR_MBPS = 1e-9;

  /**
   * The means of some blocks' scores, weighted by their seat counts.
   *
   * @param nominalMbps the range in which the mean declared bitrate of every seat's renditions
   *     lies. Unlike {@code playedMbps}, it does not vary with the scene.
   */
  public record Stand(
      String name, int seatCount, double playedMbps, double motionShare, Range nominalMbps) {
    Stand(String name, int seatCount, double playedMbps, double motionShare) {
      this(name, seatCount, playedMbps, motionShare, new Range(playedMbps, playedMbps));
    }

    boolean meetsTarget(double targetMbps) {
      return reachesTarget(nominalMbps.min(), targetMbps);
    }

    boolean mayMeetTarget(double targetMbps) {
      return reachesTarget(nominalMbps.max(), targetMbps);
    }

    private boolean reachesTarget(double mbps, double targetMbps) {
      return mbps + ROUNDING_ERROR_MBPS >= targetMbps && motionShare >= MIN_MOTION_SHARE;
    }
  }

  private record ScoredBlock(int seatCount, ClusterScore score) {}

  static WidthResult createResult(
      Run run,
      double towerPeakMbps,
      long violationCount,
      List<SeatBlock> blocks,
      List<ClusterScore> scores,
      Range error) {
    List<ScoredBlock> allBlocks = new ArrayList<>();
    Map<String, List<ScoredBlock>> blocksByStand = new TreeMap<>();
    for (int index = 0; index < blocks.size(); index++) {
      ScoredBlock block = new ScoredBlock(blocks.get(index).seats().size(), scores.get(index));
      allBlocks.add(block);
      blocksByStand.computeIfAbsent(blocks.get(index).stand(), key -> new ArrayList<>()).add(block);
    }
    return new WidthResult(
        run,
        towerPeakMbps,
        violationCount,
        scores,
        createStand("All seats", allBlocks, error),
        blocksByStand.entrySet().stream()
            .map(entry -> createStand(entry.getKey(), entry.getValue(), error))
            .toList());
  }

  /**
   * Returns the narrowest width that meets the target, or the widest that may meet it, or else that
   * with the best worst stand. A smaller sample than the widest channel's, which is last, cannot be
   * the best.
   */
  static WidthResult selectResult(List<WidthResult> results, double targetMbps) {
    int minSampleSize = results.get(results.size() - 1).run.sampleSize();
    return results.stream()
        .filter(result -> result.meetsTarget(targetMbps))
        .min(Comparator.comparingInt(result -> result.run.widthMhz()))
        .or(
            () ->
                results.stream()
                    .filter(result -> result.mayMeetTarget(targetMbps))
                    .max(Comparator.comparingInt(result -> result.run.widthMhz())))
        .or(
            () ->
                results.stream()
                    .filter(result -> result.run.sampleSize() >= minSampleSize)
                    .max(Comparator.comparingDouble(WidthResult::getWorstStandMbps)))
        .orElseThrow();
  }

  boolean meetsTarget(double targetMbps) {
    return stands.stream().allMatch(stand -> stand.meetsTarget(targetMbps));
  }

  boolean mayMeetTarget(double targetMbps) {
    return stands.stream().allMatch(stand -> stand.mayMeetTarget(targetMbps));
  }

  WidthResult withViolationCount(long count) {
    return new WidthResult(run, towerPeakMbps, count, blockScores, total, stands);
  }

  double getWorstStandMbps() {
    return stands.stream().mapToDouble(Stand::playedMbps).min().orElseThrow();
  }

  private static Stand createStand(String name, List<ScoredBlock> blocks, Range error) {
    double nominalMbps = getWeightedMean(blocks, ClusterScore::nominalMbps);
    return new Stand(
        name,
        blocks.stream().mapToInt(ScoredBlock::seatCount).sum(),
        getWeightedMean(blocks, ClusterScore::playedMbps),
        getWeightedMean(blocks, ClusterScore::motionShare),
        new Range(nominalMbps / error.max(), nominalMbps / error.min()));
  }

  /** Omits the blocks without a scored segment, and returns 0 if none remains. */
  private static double getWeightedMean(
      List<ScoredBlock> blocks, ToDoubleFunction<ClusterScore> getter) {
    double sum = 0;
    int seatCount = 0;
    for (ScoredBlock block : blocks) {
      if (block.score.scoredCount() > 0) {
        sum += block.seatCount * getter.applyAsDouble(block.score);
        seatCount += block.seatCount;
      }
    }
    return sum / Math.max(1, seatCount);
  }
}
