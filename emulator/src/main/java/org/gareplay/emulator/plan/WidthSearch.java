package org.gareplay.emulator.plan;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the narrowest width that meets the target, when time is short. A bisection screens the
 * widths with samples, and the remaining time goes to the width that it selects. A wider channel is
 * assumed to do no harm.
 */
final class WidthSearch {
  /** Simulates a run, and charges it to the budget. */
  interface Simulator {
    WidthResult simulateRun(Run run) throws IOException, InterruptedException;
  }

  private final Planner.Options options;
  private final RunBudget budget;
  private final Simulator simulator;
  private final SortedMap<Integer, WidthResult> resultsByIndex = new TreeMap<>();

  WidthSearch(Planner.Options options, RunBudget budget, Simulator simulator) {
    this.options = options;
    this.budget = budget;
    this.simulator = simulator;
  }

  /** Returns the largest run of each simulated width, narrowest first. */
  List<WidthResult> searchWidths() throws IOException, InterruptedException {
    int lowIndex = -1;
    // The widest channel needs no screening: it is the answer if all others miss.
    int highIndex = options.widthsMhz().size() - 1;
    while (highIndex - lowIndex > 1) {
      int index = (lowIndex + highIndex + 1) / 2;
      if (testWidth(index, budget.getScreeningSampleSize())) {
        highIndex = index;
      } else {
        lowIndex = index;
      }
    }
    while (highIndex < options.widthsMhz().size()
        && !testWidth(highIndex, budget.findAffordableSampleSize(1))) {
      highIndex++;
    }
    return List.copyOf(resultsByIndex.values());
  }

  /** Repeats a width only with twice the phones, or with as many as the options allow. */
  private boolean testWidth(int index, int sampleSize) throws IOException, InterruptedException {
    WidthResult result = resultsByIndex.get(index);
    if (result == null
        || (sampleSize > result.run().sampleSize()
            && sampleSize >= Math.min(2 * result.run().sampleSize(), budget.getMaxSampleSize()))) {
      result =
          simulator.simulateRun(
              new Run(options.widthsMhz().get(index), options.sectorMbps(), sampleSize));
      resultsByIndex.put(index, result);
    }
    return result.meetsTarget(options.targetMbps());
  }
}
