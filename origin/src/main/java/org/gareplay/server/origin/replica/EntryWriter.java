package org.gareplay.server.origin.replica;

import java.util.ArrayDeque;
import java.util.List;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.AccessBackup;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SectorPeaks;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Appends the leader's entries to the log, each with the match time and the latest deadlines. */
public final class EntryWriter {
  /** An idle leader moves the horizon of match time long before it reaches it. */
  private static final long MAX_ENTRY_INTERVAL_MS = MatchClock.HORIZON_MS / 5;

  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final SectorPeaks peaks;
  private final AccessBackup accessBackup;
  private final boolean isOnlyReplica;
  private final ArrayDeque<SegmentDeadline> deadlines = new ArrayDeque<>();

  private long lastProposalMs;

  public EntryWriter(
      Replica replica, MatchTimeService time, SectorPeaks peaks, AccessBackup accessBackup) {
    this.accessBackup = accessBackup;
    isOnlyReplica = replica.config().replicaCount() == 1;
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.peaks = peaks;
  }

  public void onLeadershipChanged() {
    deadlines.clear();
    lastProposalMs = state.getLastEntryTimeMs();
  }

  public void addDeadline(SegmentDeadline deadline) {
    deadlines.add(deadline);
  }

  /** Has no effect if it throws because {@code change} does not fit an entry. */
  public void proposeChange(Change change, @Nullable BlobId blob) {
    proposeEntry(change, List.of(), null, blob);
    // One sync then stores both copies. Among several replicas, the entry may still be replaced.
    if (isOnlyReplica) {
      accessBackup.addChange(change);
    }
  }

  public void proposeWithheldCount(WithheldSegments withheld) {
    proposeEntry(Change.NONE, List.of(), withheld, null);
  }

  private void proposeEntry(
      Change change,
      List<OriginMessage.SectorPeak> changedPeaks,
      @Nullable WithheldSegments withheld,
      @Nullable BlobId blob) {
    List<SegmentDeadline> batch = deadlines.stream().limit(MatchEntry.MAX_DEADLINE_COUNT).toList();
    long nowMs = time.getNowMs();
    log.proposeEntry(
        new MatchEntry(nowMs, time.getWallOffsetMs(), change, batch, changedPeaks, withheld)
            .toBytes(),
        blob);
    lastProposalMs = nowMs;
    for (int count = batch.size(); count > 0; count--) {
      deadlines.remove();
    }
  }

  /** Writes the pending deadlines and peaks to the log. The leader's pings provide the timer. */
  public void proposeDueEntries() {
    while ((!deadlines.isEmpty() || time.getNowMs() - lastProposalMs >= MAX_ENTRY_INTERVAL_MS)
        && time.canPropose()
        && log.findSpaceProblem(false) == null) {
      proposeChange(Change.NONE, null);
    }
    // Like video, peaks leave the reserves of the log and the disks to other entries.
    while (time.isServing()
        && peaks.isEntryDue(time.getNowMs())
        && log.findSpaceProblem(true) == null) {
      proposeEntry(Change.NONE, peaks.takeUnrecorded(time.getNowMs()), null, null);
    }
  }
}
