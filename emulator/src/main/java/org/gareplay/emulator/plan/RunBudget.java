package org.gareplay.emulator.plan;

import org.gareplay.emulator.scenario.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Divides a time limit among a plan's runs. It counts phone-seconds, not wall time, so that a plan
 * is the same on every machine.
 */
final class RunBudget {
  /** What 8 cores simulate in a minute; see journal/venue-planner.md. */
  private static final long PHONE_SECONDS_PER_MINUTE = 100_000;

  /** A block's heads and its share of an edge cost as much as this many members. */
  private static final int BLOCK_PHONE_COUNT = 6;

  /** Five heads and as many members. */
  private static final int MIN_SAMPLE_SIZE = 10;

  private static final int MAX_DEFAULT_DURATION_S = 44;

  private final Ground ground;
  private final int fullSampleSize;
  private final int maxRunCount;
  private final int durationS;
  private final int sampleSize;
  private final int confirmationSampleSize;
  private final long limit;
  private final long plannedCost;
  private long spentCost;

  RunBudget(Ground ground, Planner.Options options) {
    this.ground = ground;
    fullSampleSize =
        ground.listBlocks().stream().mapToInt(block -> block.seats().size()).max().orElseThrow();
    limit = options.timeLimitMin() * PHONE_SECONDS_PER_MINUTE;
    int runCount = options.widthsMhz().size() + TowerSearch.RUN_COUNT;
    // If no width meets the target, each may need another run with the largest tower.
    maxRunCount = runCount + options.widthsMhz().size();
    durationS = chooseDurationS(options.durationS());
    Integer requestedSize = options.sampleSize();
    confirmationSampleSize =
        requestedSize == null && runCount * getCost(fullSampleSize) > limit
            ? chooseConfirmationSampleSize(options.widthsMhz().size())
            : 0;
    long confirmationCost = confirmationSampleSize == 0 ? 0 : getCost(confirmationSampleSize);
    int size = Math.min(fullSampleSize, requestedSize == null ? fullSampleSize : requestedSize);
    while (requestedSize == null
        && size > MIN_SAMPLE_SIZE
        && runCount * getCost(size) + confirmationCost > limit) {
      size--;
    }
    sampleSize = size;
    plannedCost = Math.min(limit, runCount * getCost(size) + confirmationCost);
  }

  int getDurationS() {
    return durationS;
  }

  /** Returns the phones per block with which every width is simulated. */
  int getSampleSize() {
    return sampleSize;
  }

  /** Returns the phones per block with which the selected width is repeated, or 0 if it is not. */
  int getConfirmationSampleSize() {
    return confirmationSampleSize;
  }

  long getCost(int runSampleSize) {
    return countPhones(runSampleSize) * durationS;
  }

  /** Returns the cost of the whole plan, as far as it can be foreseen. */
  long getExpectedCost() {
    return Math.max(plannedCost, spentCost);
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
        Math.ceil((double) maxRunCount * getCost(fullSampleSize) / PHONE_SECONDS_PER_MINUTE);
  }

  /** Seats come before duration: a sample misleads more than a short run does. */
  private int chooseDurationS(@Nullable Integer requestedS) {
    long affordableS = limit / (maxRunCount * countPhones(fullSampleSize));
    return requestedS != null
        ? requestedS
        : (int) Math.max(Planner.MIN_DURATION_S, Math.min(MAX_DEFAULT_DURATION_S, affordableS));
  }

  /** Returns the largest sample that fits after the widths, or 0 if it is under half the seats. */
  private int chooseConfirmationSampleSize(int widthCount) {
    long remainingCost = limit - widthCount * getCost(MIN_SAMPLE_SIZE);
    for (int size = fullSampleSize; 2 * size >= fullSampleSize; size--) {
      if (getCost(size) <= remainingCost && ground.countPhones(size) <= Limits.MAX_PHONE_COUNT) {
        return size;
      }
    }
    return 0;
  }

  private long countPhones(int runSampleSize) {
    return ground.countPhones(runSampleSize)
        + (long) BLOCK_PHONE_COUNT * ground.listBlocks().size();
  }
}
