package org.gareplay.emulator.simulate;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Measures how the threads spend the parallel phase of all windows, and what ends it last. */
final class ParallelPhaseProfile {
  private final int threadCount;
  private final List<String> taskKinds;
  private final long[] taskStartsNs;
  private final long[] taskEndsNs;
  private final long[] sortedEndsNs;
  private final long[] busyNsByTask;
  private final long[] tailNsByTask;
  private long untilMedianNs;
  private long untilP90Ns;
  private long untilLastNs;
  private long busyUntilP90Ns;

  /** {@code taskKinds} names the kind of each task, by index. */
  ParallelPhaseProfile(int threadCount, List<String> taskKinds) {
    this.threadCount = Math.min(threadCount, taskKinds.size());
    this.taskKinds = taskKinds;
    taskStartsNs = new long[taskKinds.size()];
    taskEndsNs = new long[taskKinds.size()];
    sortedEndsNs = new long[this.threadCount];
    busyNsByTask = new long[taskKinds.size()];
    tailNsByTask = new long[taskKinds.size()];
  }

  /** Each task's thread calls this once per window. */
  void recordTask(int index, long startNs, long endNs) {
    taskStartsNs[index] = startNs;
    taskEndsNs[index] = endNs;
  }

  /**
   * Adds a window whose tasks have all been recorded. A thread is idle only once no task is left to
   * start, so the last {@code threadCount} ends of tasks are the times at which threads finish.
   */
  void recordWindow(long startNs) {
    Arrays.fill(sortedEndsNs, startNs);
    for (int index = taskEndsNs.length - 1; index >= 0; index--) {
      insertEnd(taskEndsNs[index]);
    }
    int lastIndex = sortedEndsNs.length - 1;
    long p90Ns = sortedEndsNs[lastIndex - threadCount / 10];
    untilMedianNs += sortedEndsNs[lastIndex - threadCount / 2] - startNs;
    untilP90Ns += p90Ns - startNs;
    untilLastNs += sortedEndsNs[lastIndex] - startNs;
    int lastTask = 0;
    for (int index = 0; index < taskEndsNs.length; index++) {
      busyNsByTask[index] += taskEndsNs[index] - taskStartsNs[index];
      busyUntilP90Ns +=
          Math.max(0, Math.min(taskEndsNs[index], p90Ns) - Math.max(taskStartsNs[index], startNs));
      lastTask = taskEndsNs[index] > taskEndsNs[lastTask] ? index : lastTask;
    }
    tailNsByTask[lastTask] += sortedEndsNs[lastIndex] - p90Ns;
  }

  Map<String, Object> createSummary() {
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("thread_count", threadCount);
    summary.put("finished_p50_s", PhaseTimer.toSeconds(untilMedianNs));
    summary.put("finished_p90_s", PhaseTimer.toSeconds(untilP90Ns));
    summary.put("finished_last_s", PhaseTimer.toSeconds(untilLastNs));
    summary.put("busy_until_p90_s", PhaseTimer.toSeconds(busyUntilP90Ns));
    summary.put("busy_s_by_task", sumByKind(busyNsByTask));
    summary.put("tail_s_by_task", sumByKind(tailNsByTask));
    return summary;
  }

  /** Keeps the latest ends in {@link #sortedEndsNs}, in ascending order. */
  private void insertEnd(long endNs) {
    if (endNs > sortedEndsNs[0]) {
      int index = 1;
      for (; index < sortedEndsNs.length && sortedEndsNs[index] < endNs; index++) {
        sortedEndsNs[index - 1] = sortedEndsNs[index];
      }
      sortedEndsNs[index - 1] = endNs;
    }
  }

  private Map<String, Double> sumByKind(long[] nsByTask) {
    Map<String, Long> sumsNs = new TreeMap<>();
    for (int index = 0; index < nsByTask.length; index++) {
      sumsNs.merge(taskKinds.get(index), nsByTask[index], Long::sum);
    }
    Map<String, Double> seconds = new TreeMap<>();
    sumsNs.forEach((kind, sumNs) -> seconds.put(kind, PhaseTimer.toSeconds(sumNs)));
    return seconds;
  }
}
