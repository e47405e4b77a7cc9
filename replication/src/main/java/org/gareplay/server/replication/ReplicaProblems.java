package org.gareplay.server.replication;

import java.util.List;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.jspecify.annotations.Nullable;

/** Describes why a replica waits, with the safe remedy first and the risk beside any other. */
final class ReplicaProblems {
  static final String OUTDATED =
      "the data directory is an old copy: a client holds a receipt for commits that it lacks; start"
          + " a replica on the current directory, and any others on empty ones; if both copies have acknowledged changes, or to give up those"
          + " commits, use 'gareplay match backup' and 'gareplay match restore', each with"
          + " --allow-partial";

  private static final long HUNG_SYNC_US = 3_000_000;

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final RestartRecovery recovery;
  private final PendingEntries pending;

  ReplicaProblems(
      ReplicaContext context,
      LogStore store,
      PeerMonitor peers,
      RestartRecovery recovery,
      PendingEntries pending) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    this.recovery = recovery;
    this.pending = pending;
  }

  /** Returns null if only an election, free space or catching up can be missing. */
  @Nullable String findWaitReason(boolean joined, String startCommand) {
    List<Integer> retiringIds = recovery.listRetiringPeerIds();
    if (!retiringIds.isEmpty()) {
      return ("'gareplay match new' retired this match on replicas %s: stop this replica, run that"
              + " command on its data directory, and start it again; if it was a mistake, start"
              + " those replicas on the directories that it renamed")
          .formatted(retiringIds);
    }
    if (context.getRunningSyncDurationUs() > HUNG_SYNC_US) {
      return "the disk has not completed an fsync for over " + HUNG_SYNC_US / 1_000_000 + " s";
    }
    if (!joined) {
      return "waiting for replicas " + peers.listUnansweredPeerIds() + explainWait(startCommand);
    }
    List<Integer> damagedIds =
        recovery.getLogs().listUncoveredDamagedIds(recovery.getLogs().findNewestPosition());
    if (!damagedIds.isEmpty()) {
      return describeDamage(damagedIds);
    }
    int absentId = recovery.getLogs().findRequiredAbsentId();
    if (absentId != Exclusions.NONE) {
      return "no leader: replica %d may hold the latest data; %s"
          .formatted(absentId, describeReplacement(startCommand));
    }
    BlobId lostBlob = pending.getLostBlob();
    if (lostBlob != null) {
      return ("the log is blocked: file %s is missing or corrupt, and may have been acknowledged;"
              + " start both other replicas on their data directories, or put a copy of that file"
              + " into this one")
          .formatted(lostBlob.getFileName());
    }
    return findBlockedInclusion();
  }

  private String explainWait(String startCommand) {
    List<Integer> foreignIds = peers.listForeignPeerIds();
    if (!foreignIds.isEmpty()) {
      return "; replicas "
          + foreignIds
          + " hold another match or restore, or wait for a new one: stop those that hold the old one, run"
          + " 'gareplay match new' on their data directories, and start them again; a replica"
          + " that missed the start of the current match needs an empty directory instead";
    }
    if (!store.isTrusted()) {
      return ", because the data directory is new, damaged or outdated; start a replica that is"
          + " lost for good on an empty directory";
    }
    return ", which may hold newer data; "
        + (peers.getReachablePeerIds().isEmpty()
            ? "start them"
            : describeReplacement(startCommand));
  }

  private String describeReplacement(String startCommand) {
    String safeRemedy = "start it, or if its disk is lost for good, start it on an empty directory";
    // A peer that lost data waits for the third replica whatever the operator declares.
    if (peers.getReachablePeerIds().stream().noneMatch(id -> peers.isHeardWith(id, Flag.TRUSTED))) {
      return safeRemedy;
    }
    return safeRemedy
        + "; "
        + (recovery.isDeclarationUsed()
            ? "--disk-is-current is ignored until this replica has started once without it"
            : "a last resort, which loses acknowledged data if either running replica has an old"
                + " copy of its disk, is to stop this replica and run once: "
                + startCommand
                + " --disk-is-current");
  }

  private String describeDamage(List<Integer> damagedIds) {
    return ("no leader: the logs of replicas %s are damaged or missing, and no reachable replica has"
            + " their last entries; keep those data directories, whose %s may be the only copy;"
            + " start every replica that has an intact log, or else create and restore a backup:"
            + " 'gareplay match backup' with all three directories merges their valid records")
        .formatted(damagedIds, DamagedLog.FILE_PREFIX);
  }

  /** The partner's log proves the exclusion, so only its disk can record the end of that. */
  private @Nullable String findBlockedInclusion() {
    int blockedId = store.findBlockedId();
    if (!peers.getReachablePeerIds().contains(blockedId)
        || store.findSettledExcludedId() != null
        || peers.isHeardWith(peers.getThirdId(blockedId), Flag.ACCEPTS_ENTRIES)) {
      return null;
    }
    return ("replica %d cannot return until replica %d has stored that; repair the disk of replica"
            + " %2$d, or start it on an empty directory of another disk")
        .formatted(blockedId, peers.getThirdId(blockedId));
  }
}
