package org.gareplay.emulator.plan;

import java.util.function.IntPredicate;
import org.gareplay.emulator.scenario.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Divides a time limit among a plan's runs. It counts phone-seconds, not wall time, so that a plan
 * is the same on every machine. A sample size is a number of phones per block.
 */
final class RunBudget {
  /** Nine tenths of what 8 cores simulate in a minute; see journal/venue-planner.md. */
  private static final long PHONE_SECONDS_PER_MINUTE = 120_000;

  /** A block's heads and its share of an edge cost as much as this many members. */
  private static final int BLOCK_PHONE_COUNT = 16;

  private static final int MAX_DEFAULT_DURATION_S = 44;
  private static final int MAX_SEED_COUNT = 5;

  private final Ground ground;
  private final int widthCount;
  private final int comparedRadioCount;
  private final int fullSampleSize;
  private final int minSampleSize;
  private final int maxSampleSize;
  private final int durationS;
  private final int seedCount;
  private final long limit;
  private long spentCost;

  RunBudget(Ground ground, Planner.Options options) {
    this.ground = ground;
    widthCount = options.widthsMhz().size();
    comparedRadioCount = options.comparedRadio() == null ? 0 : 1;
    limit = options.timeLimitMin() * PHONE_SECONDS_PER_MINUTE;
    fullSampleSize =
        ground.listBlocks().stream().mapToInt(block -> block.seats().size()).max().orElseThrow();
    durationS = chooseDurationS(options.durationS());
    seedCount =
        (int)
            Math.max(
                1,
                Math.min(
                    MAX_SEED_COUNT,
                    limit / (getMaxRunCount() * countPhones(fullSampleSize) * getSimulatedS())));
    Integer requestedSize = options.sampleSize();
    minSampleSize =
        Math.min(fullSampleSize, requestedSize == null ? Planner.MIN_SAMPLE_SIZE : requestedSize);
    if (ground.countPhones(minSampleSize) > Limits.MAX_PHONE_COUNT) {
      throw new IllegalArgumentException(
          "a run would have %d phones, but the limit is %d; lower --sample"
              .formatted(ground.countPhones(minSampleSize), Limits.MAX_PHONE_COUNT));
    }
    maxSampleSize =
        findLargestSize(
            requestedSize == null ? fullSampleSize : minSampleSize,
            size -> ground.countPhones(size) <= Limits.MAX_PHONE_COUNT);
  }

  int getDurationS() {
    return durationS;
  }

  /** Returns on how many seeds each run must meet the target. Seats and duration come first. */
  int getSeedCount() {
    return seedCount;
  }

  int getMaxSampleSize() {
    return maxSampleSize;
  }

  /** Returns whether every width gets a run that is large enough to report. */
  boolean coversAllWidths() {
    return ground.isRepresentative(maxSampleSize)
        && (minSampleSize == maxSampleSize
            || (widthCount + comparedRadioCount + TowerSearch.RUN_COUNT) * getCost(maxSampleSize)
                <= limit);
  }

  /**
   * Returns whether the compared radio gets a run. It must leave time to screen the widths, and for
   * a run that is large enough to report.
   */
  boolean includesComparison() {
    int reportedSize = findLargestSize(maxSampleSize, size -> !ground.isRepresentative(size - 1));
    return comparedRadioCount > 0
        && widthCount * getCost(minSampleSize) + getCost(reportedSize) <= limit;
  }

  /** Returns the largest size at which screenings and the comparison leave time for a full run. */
  int getScreeningSampleSize() {
    int runCount = widthCount - 1 + (includesComparison() ? 1 : 0);
    return findLargestSize(
        maxSampleSize, size -> runCount * getCost(size) + getCost(maxSampleSize) <= limit);
  }

  /** Returns the largest size at which {@code runCount} more runs fit, or else the minimum. */
  int findAffordableSampleSize(int runCount) {
    return findLargestSize(maxSampleSize, size -> spentCost + runCount * getCost(size) <= limit);
  }

  long getCost(int sampleSize) {
    return countPhones(sampleSize) * getSimulatedS() * seedCount;
  }

  private int getSimulatedS() {
    return MatchDay.SETTLING_TIME_S + durationS;
  }

  /** Returns the cost of the whole plan, as far as it can be foreseen. */
  long getExpectedCost() {
    int runCount =
        ground.isRepresentative(maxSampleSize)
            ? widthCount + (ground.isSampled(maxSampleSize) ? 0 : TowerSearch.RUN_COUNT)
            : Math.min(2, widthCount);
    runCount += includesComparison() ? 1 : 0;
    return Math.max(spentCost, Math.min(limit, runCount * getCost(maxSampleSize)));
  }

  boolean canAfford(Run run) {
    return spentCost + getCost(run.sampleSize()) <= limit;
  }

  void chargeRun(Run run) {
    spentCost += getCost(run.sampleSize());
  }

  /** Returns the time limit within which every run can include every seat. */
  int getFullTimeLimitMin() {
    return (int)
        Math.ceil((double) getMaxRunCount() * getCost(fullSampleSize) / PHONE_SECONDS_PER_MINUTE);
  }

  /** If no width meets the target, each may need another run with the largest tower. */
  private int getMaxRunCount() {
    return 2 * widthCount + comparedRadioCount + TowerSearch.RUN_COUNT;
  }

  /** Seats come before duration: a sample misleads more than a short run does. */
  private int chooseDurationS(@Nullable Integer requestedS) {
    long affordableS =
        limit / (getMaxRunCount() * countPhones(fullSampleSize)) - MatchDay.SETTLING_TIME_S;
    return requestedS != null
        ? requestedS
        : (int) Math.max(Planner.MIN_DURATION_S, Math.min(MAX_DEFAULT_DURATION_S, affordableS));
  }

  private int findLargestSize(int upperBound, IntPredicate condition) {
    int size = upperBound;
    while (size > minSampleSize && !condition.test(size)) {
      size--;
    }
    return size;
  }

  private long countPhones(int sampleSize) {
    return ground.countPhones(sampleSize) + (long) BLOCK_PHONE_COUNT * ground.listBlocks().size();
  }
}
