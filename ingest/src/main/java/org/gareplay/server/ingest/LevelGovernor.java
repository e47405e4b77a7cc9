package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.EncodingPlan.BASE_LEVEL;

import java.util.function.IntToDoubleFunction;

/**
 * Chooses a camera's level of effort from its load: the time that the slowest encoder takes for a
 * picture, as a share of the picture's duration. That includes its waits for a core, so it also
 * shows other programs and a container's quota.
 */
final class LevelGovernor implements EncoderLadder.LevelChooser {
  /** Leaves room for footage that is a fifth harder. */
  static final double MAX_PLANNED_LOAD = 0.75;

  private static final double MAX_LOAD = 0.92;

  /** The level below the base costs much quality, so the base level may use all the time. */
  private static final double MAX_PLANNED_BASE_LOAD = 0.87;

  /** A step down skips the base level only above this, because one second's load is noisy. */
  private static final double MAX_TRIED_BASE_LOAD = 1.15;

  /** Nearer to 1, a backlog would delay the video for a long time. */
  private static final double MAX_BASE_LOAD = 0.95;

  /** The delay at which the base level is left. A process's start alone can cost half of it. */
  private static final double MAX_BASE_LAG_SECONDS = 0.7;

  private static final int INITIAL_HOLD_SECONDS = 2;

  /** After a step down, the load must be low for this long. Each further one doubles that. */
  private static final int MIN_HOLD_SECONDS = 15;

  private static final int MAX_HOLD_SECONDS = 240;

  private final IntToDoubleFunction costs;
  private int holdSeconds = INITIAL_HOLD_SECONDS;
  private double lagSeconds;
  private int calmSeconds;
  private double highestCalmLoad;

  /** {@code costs} gives each level's CPU time in any unit. */
  LevelGovernor(IntToDoubleFunction costs) {
    this.costs = costs;
  }

  @Override
  public int chooseLevel(int level, double load) {
    lagSeconds = level == BASE_LEVEL ? Math.max(0, lagSeconds + load - MAX_BASE_LOAD) : 0;
    if (level > BASE_LEVEL ? load > MAX_LOAD : lagSeconds > MAX_BASE_LAG_SECONDS) {
      holdSeconds = Math.min(MAX_HOLD_SECONDS, Math.max(MIN_HOLD_SECONDS, 2 * holdSeconds));
      calmSeconds = 0;
      return findLevel(level, load, level - 1, MAX_TRIED_BASE_LOAD);
    }
    highestCalmLoad = calmSeconds == 0 ? load : Math.max(highestCalmLoad, load);
    int affordable =
        findLevel(level, highestCalmLoad, EncodingPlan.LEVEL_COUNT - 1, MAX_PLANNED_BASE_LOAD);
    calmSeconds = affordable > level ? calmSeconds + 1 : 0;
    if (calmSeconds < holdSeconds) {
      return level;
    }
    calmSeconds = 0;
    return affordable;
  }

  private int findLevel(int measuredLevel, double load, int maxLevel, double maxBaseLoad) {
    double loadPerCost = load / costs.applyAsDouble(measuredLevel);
    int level = maxLevel;
    while (level > 0
        && loadPerCost * costs.applyAsDouble(level)
            > (level == BASE_LEVEL ? maxBaseLoad : MAX_PLANNED_LOAD)) {
      level--;
    }
    return level;
  }
}
