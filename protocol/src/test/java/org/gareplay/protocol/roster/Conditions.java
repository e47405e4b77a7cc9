package org.gareplay.protocol.roster;

import java.util.SplittableRandom;

/**
 * The environment of a modelled block with five heads.
 *
 * @param lossShare the share of the time in which a phone's receiver loses every frame
 * @param burstUs the mean duration of such a loss
 * @param duplicateShare of reports and heartbeats; a duplicate arrives up to 2 s late
 */
record Conditions(
    int standbyCount,
    long cycleUs,
    double lossShare,
    long burstUs,
    long minDelayUs,
    long maxDelayUs,
    long stallGapUs,
    long scanGapUs,
    long jitterUs,
    double duplicateShare) {
  static final int HEAD_COUNT = 5;
  static final long MAX_CLOCK_ERROR_US = 2_000;

  /** scenarios/match-day.json, with the cycle and the missed turns that were measured in it. */
  static final Conditions MATCH_DAY =
      new Conditions(10, 270_000, 0.2, 10_000, 40_000, 200_000, 60_000_000, 30_000_000, 5_000, 0);

  /** The longest cycle on the slowest tower of the campaign. */
  static final Conditions SLOW =
      new Conditions(10, 500_000, 0.2, 10_000, 100_000, 300_000, 20_000_000, 10_000_000, 10_000, 0);

  /** A single block with the campaign's worst loss. */
  static final Conditions BURSTY =
      new Conditions(10, 20_000, 0.3, 200_000, 20_000, 40_000, 60_000_000, 30_000_000, 5_000, 0);

  /** Draws from the campaign's ranges. Each property is at its worst in a fifth of the draws. */
  static Conditions drawConditions(SplittableRandom random, int standbyCount) {
    long meanDelayUs = drawValue(random, 15_000, 200_000);
    long spreadUs = Math.min(meanDelayUs - 10_000, drawValue(random, 1_000, meanDelayUs / 2));
    return new Conditions(
        standbyCount,
        drawValue(random, 20_000, 500_000),
        drawValue(random, 10, 30) / 100.0,
        drawValue(random, 5_000, 200_000),
        meanDelayUs - spreadUs,
        meanDelayUs + spreadUs,
        drawValue(random, 120_000_000, 20_000_000),
        drawValue(random, 60_000_000, 10_000_000),
        drawValue(random, 1_000, 10_000),
        0.05);
  }

  private static long drawValue(SplittableRandom random, long best, long worst) {
    return best + Math.round(Math.min(1, random.nextDouble(1.25)) * (worst - best));
  }
}
