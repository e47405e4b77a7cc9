package org.gareplay.server.origin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Appends the leader's entries to the log, each with the match time and the latest deadlines. */
final class EntryWriter {
  /** Deadlines get an entry of their own if no other entry has carried them after this long. */
  private static final long DEADLINE_FLUSH_DELAY_US = 250_000;

  /** An idle leader moves the horizon of match time long before it reaches it. */
  private static final long MAX_ENTRY_INTERVAL_MS = MatchTimeService.HORIZON_MS / 5;

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ArrayDeque<MatchEntry.Deadline> deadlines = new ArrayDeque<>();
  private long flushDueUs;
  private long lastProposalMs;

  EntryWriter(Replica replica, MatchTimeService time) {
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
  }

  void onLeadershipChanged() {
    deadlines.clear();
    lastProposalMs = state.getLastEntryTimeMs();
  }

  void addDeadline(MatchEntry.Deadline deadline) {
    if (deadlines.isEmpty()) {
      flushDueUs = context.getNowUs() + DEADLINE_FLUSH_DELAY_US;
    }
    deadlines.add(deadline);
  }

  void proposeChange(Change change, @Nullable BlobId blob) {
    List<MatchEntry.Deadline> batch = new ArrayList<>();
    while (!deadlines.isEmpty() && batch.size() < MatchEntry.MAX_DEADLINE_COUNT) {
      batch.add(deadlines.remove());
    }
    lastProposalMs = time.getNowMs();
    log.proposeEntry(
        new MatchEntry(lastProposalMs, time.getWallOffsetMs(), change, batch).toBytes(), blob);
  }

  /** The leader's pings provide the timer for this. */
  void proposeDueEntry() {
    boolean due =
        (!deadlines.isEmpty() && context.getNowUs() >= flushDueUs)
            || time.getNowMs() - lastProposalMs >= MAX_ENTRY_INTERVAL_MS;
    if (due && time.canPropose() && log.findSpaceProblem(false) == null) {
      proposeChange(Change.NONE, null);
    }
  }
}
