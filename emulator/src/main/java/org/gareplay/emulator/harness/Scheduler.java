package org.gareplay.emulator.harness;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The harness's task queue. Simultaneous tasks run by ascending priority, then in insertion order.
 */
final class Scheduler {
  /** The priority of all tasks but scenario events, which use their index in the file. */
  private static final int DEFAULT_PRIORITY = Integer.MAX_VALUE;

  private record Task(long timeUs, int priority, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::timeUs)
              .thenComparingInt(Task::priority)
              .thenComparingLong(Task::sequence));
  private long nextSequence;
  private long nowUs;

  static long toMicroseconds(double seconds) {
    return Math.round(seconds * 1e6);
  }

  long getNowUs() {
    return nowUs;
  }

  long getNextTaskUs() {
    return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().timeUs();
  }

  void scheduleTask(long timeUs, Runnable action) {
    scheduleTask(timeUs, DEFAULT_PRIORITY, action);
  }

  void scheduleTask(long timeUs, int priority, Runnable action) {
    tasks.add(new Task(Math.max(nowUs, timeUs), priority, nextSequence++, action));
  }

  /** Runs {@code action} every {@code intervalUs}, starting one interval from now. */
  void scheduleRepeatedTask(long intervalUs, Runnable action) {
    scheduleTask(
        nowUs + intervalUs,
        () -> {
          action.run();
          scheduleRepeatedTask(intervalUs, action);
        });
  }

  /** Runs all tasks that are due at or before {@code timeUs}. */
  void advanceTo(long timeUs) {
    while (getNextTaskUs() <= timeUs) {
      Task task = tasks.remove();
      nowUs = task.timeUs();
      task.action().run();
    }
    nowUs = Math.max(nowUs, timeUs);
  }
}
