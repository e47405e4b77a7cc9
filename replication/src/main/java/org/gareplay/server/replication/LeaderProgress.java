package org.gareplay.server.replication;

import org.jspecify.annotations.Nullable;

/** Detects a leader whose heartbeats reach the followers, but whose links stall publication. */
final class LeaderProgress {
  private static final long CONFIRMATION_TIMEOUT_US = 2_000_000;
  private static final long MIN_COMMIT_TIMEOUT_US = 5_000_000;

  /** For this long after a stall, the replica leaves the leadership to peers that can take it. */
  private static final long AVOIDANCE_US = 10_000_000;

  /**
   * A stall that ends a leadership doubles the commit timeout for this long. If all links are slow,
   * some leader thus gets the time that its largest blob needs.
   */
  private static final long BACKOFF_WINDOW_US = 600_000_000;

  private final ReplicaContext context;
  private final LogStore store;
  private long commitIndex;
  private long advancedAtUs;
  private long confirmedAtUs;
  private long commitTimeoutUs = MIN_COMMIT_TIMEOUT_US;
  private long stalledAtUs = Long.MIN_VALUE / 2;
  private @Nullable String problem;

  LeaderProgress(ReplicaContext context, LogStore store) {
    this.context = context;
    this.store = store;
  }

  /** Records that a follower has answered soon enough for the leader to serve clients. */
  void markConfirmed() {
    confirmedAtUs = context.getNowUs();
  }

  /** Counts as progress, because on a slow link an entry waits behind many blobs. */
  void markBlobDelivered() {
    advancedAtUs = context.getNowUs();
  }

  /**
   * Checks both timeouts.
   *
   * @param leading whether this replica has won its term
   * @param ready whether it has also committed an entry in that term
   */
  void updateProblem(boolean leading, boolean ready) {
    long nowUs = context.getNowUs();
    if (!leading && problem != null) {
      commitTimeoutUs = Math.min(2 * commitTimeoutUs, BACKOFF_WINDOW_US);
    } else if (nowUs - stalledAtUs > BACKOFF_WINDOW_US) {
      commitTimeoutUs = MIN_COMMIT_TIMEOUT_US;
    }
    if (!leading
        || commitIndex != store.getCommitIndex()
        || commitIndex >= store.getDurableIndex()) {
      commitIndex = store.getCommitIndex();
      advancedAtUs = nowUs;
    }
    if (!ready || context.getConfig().replicaCount() == 1) {
      markConfirmed();
    }
    problem = null;
    if (nowUs - advancedAtUs > commitTimeoutUs) {
      problem = "stalled: no follower has stored the next log entry; check their disks and links";
    } else if (nowUs - confirmedAtUs > CONFIRMATION_TIMEOUT_US) {
      problem = "stalled: the round trips to both followers are too long; check their links";
    }
    if (problem != null) {
      stalledAtUs = nowUs;
    }
  }

  /** Returns null unless this replica leads and is stalled. */
  @Nullable String getProblem() {
    return problem;
  }

  boolean hasStalledRecently() {
    return context.getNowUs() - stalledAtUs < AVOIDANCE_US;
  }
}
