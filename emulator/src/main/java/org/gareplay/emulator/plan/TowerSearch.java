package org.gareplay.emulator.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the smallest sector capacity that meets the target. The traffic of one run does not tell,
 * because the protocol uses what it is offered. The candidates are fixed, so that the answer does
 * not depend on the declared capacity.
 */
public final class TowerSearch {
  static final List<Integer> CAPACITIES_MBPS =
      List.of(2, 3, 5, 7, 10, 15, 20, 30, 45, 70, 100, 150, 250, 500, 1000);
  static final int MAX_MBPS = CAPACITIES_MBPS.get(CAPACITIES_MBPS.size() - 1);

  /** The length of a bisection of {@link #CAPACITIES_MBPS}. */
  static final int RUN_COUNT = 4;

  /** Simulates a run. */
  interface Simulator {
    /** Returns null if the time limit excludes {@code run}. */
    @Nullable WidthResult simulateRun(Run run) throws IOException, InterruptedException;
  }

  /**
   * The outcome of a search.
   *
   * @param sampleSize that of the smallest run that met the target, or 0
   * @param insufficientMbps the largest candidate that misses the target, or 0
   * @param sufficientMbps the smallest candidate that meets it, or 0
   * @param complete false if the time limit ended the search
   */
  public record Result(
      int widthMhz, int sampleSize, int insufficientMbps, int sufficientMbps, boolean complete) {}

  private final List<WidthResult> results;
  private final int sampleSize;
  private final double targetMbps;
  private final Simulator simulator;

  TowerSearch(
      List<WidthResult> knownResults, int sampleSize, double targetMbps, Simulator simulator) {
    results = new ArrayList<>(knownResults);
    this.sampleSize = sampleSize;
    this.targetMbps = targetMbps;
    this.simulator = simulator;
  }

  /** Searches at the first of {@code widthsMhz} at which the largest capacity meets the target. */
  Result findCapacity(List<Integer> widthsMhz) throws IOException, InterruptedException {
    for (int widthMhz : widthsMhz) {
      Boolean sufficient = testCapacity(widthMhz, MAX_MBPS);
      if (sufficient == null) {
        return new Result(widthMhz, 0, 0, 0, false);
      } else if (sufficient) {
        return bisectCapacities(widthMhz);
      }
    }
    return new Result(widthsMhz.get(widthsMhz.size() - 1), 0, MAX_MBPS, 0, true);
  }

  private Result bisectCapacities(int widthMhz) throws IOException, InterruptedException {
    int lowIndex = -1;
    int highIndex = CAPACITIES_MBPS.size() - 1;
    while (highIndex - lowIndex > 1) {
      int index = (lowIndex + highIndex + 1) / 2;
      Boolean sufficient = testCapacity(widthMhz, CAPACITIES_MBPS.get(index));
      if (sufficient == null) {
        break;
      } else if (sufficient) {
        highIndex = index;
      } else {
        lowIndex = index;
      }
    }
    // If the time limit has ended the bisection, known results may still lower its upper bound.
    while (highIndex - lowIndex > 1
        && isKnownSufficient(widthMhz, CAPACITIES_MBPS.get(highIndex - 1))) {
      highIndex--;
    }
    return new Result(
        widthMhz,
        listRuns(widthMhz, true).stream().mapToInt(Run::sampleSize).min().orElseThrow(),
        lowIndex < 0 ? 0 : CAPACITIES_MBPS.get(lowIndex),
        CAPACITIES_MBPS.get(highIndex),
        highIndex - lowIndex == 1);
  }

  /** Returns null if the answer is unknown. More capacity is assumed to do no harm. */
  private @Nullable Boolean testCapacity(int widthMhz, int sectorMbps)
      throws IOException, InterruptedException {
    if (isKnownSufficient(widthMhz, sectorMbps)) {
      return true;
    }
    if (listRuns(widthMhz, false).stream().anyMatch(run -> run.sectorMbps() >= sectorMbps)) {
      return false;
    }
    WidthResult result = simulator.simulateRun(new Run(widthMhz, sectorMbps, sampleSize));
    if (result == null) {
      return null;
    }
    results.add(result);
    return result.meetsTarget(targetMbps);
  }

  private boolean isKnownSufficient(int widthMhz, int sectorMbps) {
    return listRuns(widthMhz, true).stream().anyMatch(run -> run.sectorMbps() <= sectorMbps);
  }

  private List<Run> listRuns(int widthMhz, boolean meetsTarget) {
    return results.stream()
        .filter(result -> result.meetsTarget(targetMbps) == meetsTarget)
        .map(WidthResult::run)
        .filter(run -> run.widthMhz() == widthMhz)
        .toList();
  }
}
