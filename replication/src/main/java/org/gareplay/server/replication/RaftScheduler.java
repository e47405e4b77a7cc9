package org.gareplay.server.replication;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft's tasks on the caller's thread and clock. MicroRaft counts heartbeats in whole
 * seconds, so its clock runs {@link #CLOCK_RATE} times faster than ours.
 */
final class RaftScheduler implements RaftNodeExecutor {
  static final int CLOCK_RATE = 10;

  /** Each consecutive election doubles the random part of its timeout, at most this many times. */
  private static final int MAX_BACKOFF_EXPONENT = 3;

  private record Task(long dueUs, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueUs).thenComparingLong(Task::sequence));
  private final ReplicaContext context;
  private long nextSequence;
  private int nextBackoffExponent;

  RaftScheduler(ReplicaContext context) {
    this.context = context;
  }

  Clock getClock() {
    // The offset makes MicroRaft's initial heartbeat time of 0 lie in the past in virtual time too.
    InstantSource source =
        () -> Instant.ofEpochMilli(1_000_000 + context.getNowUs() * CLOCK_RATE / 1000);
    return source.withZone(ZoneOffset.UTC);
  }

  @Override
  public void execute(Runnable task) {
    scheduleTask(task, 0);
  }

  @Override
  public void submit(Runnable task) {
    scheduleTask(task, 0);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayUs = unit.toMicros(delay) / CLOCK_RATE;
    int backoffExponent = 0;
    if (task instanceof LeaderElectionTimeoutTask) {
      // MicroRaft does not bind this timeout to a term, so an older one would abort this election.
      tasks.removeIf(pending -> pending.action instanceof LeaderElectionTimeoutTask);
      delayUs += getVoteDurationUs();
      // Candidates that retry within one fsync of each other split the vote again.
      delayUs += 2 * context.estimateSyncDurationUs() * context.getConfig().replicaId();
      backoffExponent = nextBackoffExponent;
      nextBackoffExponent = Math.min(MAX_BACKOFF_EXPONENT, backoffExponent + 1);
    }
    long maxJitterUs = (delayUs / 4) << backoffExponent;
    scheduleTask(task, delayUs + context.getRandom().nextLong(maxJitterUs + 1));
  }

  /** Bounds a vote: candidate and voter each wait for a running fsync and then for their own. */
  long getVoteDurationUs() {
    return 5 * context.estimateSyncDurationUs();
  }

  void resetElectionBackoff() {
    nextBackoffExponent = 0;
  }

  private void scheduleTask(Runnable task, long delayUs) {
    tasks.add(new Task(context.getNowUs() + delayUs, nextSequence++, task));
  }

  void runDueTasks() {
    while (getNextTimerUs() <= context.getNowUs()) {
      tasks.remove().action.run();
    }
  }

  long getNextTimerUs() {
    return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().dueUs;
  }
}
