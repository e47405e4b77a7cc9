package org.gareplay.server.replication;

import java.util.List;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a restarted replica may do.
 *
 * <p>Raft assumes that a replica never forgets a vote or an acknowledged entry, but a restarted
 * replica cannot tell whether its disk is an old copy. So it stays silent until it knows the term
 * and log end of every peer that is not {@linkplain Exclusions excluded}, never votes again in
 * those terms, and never supports a candidate whose log ends earlier. See
 * journal/origin-recovery.md for the alternatives.
 */
final class RestartRecovery {
  private static final Logger logger = LoggerFactory.getLogger(RestartRecovery.class);

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final PeerLogs logs;
  private final Declarations declarations;

  /** The peers whose latest status, also before a restart, said that this match is retired. */
  private final ReplicaMarkers retiringPeers;

  private boolean declaredCurrent;
  private boolean joined;
  private boolean caughtUp;
  private boolean stopped;

  RestartRecovery(ReplicaContext context, LogStore store, PeerMonitor peers) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    logs = new PeerLogs(context, store, peers, this::isDiskCurrent);
    declarations = new Declarations(context);
    retiringPeers = new ReplicaMarkers(context, "retired-by-");
    declaredCurrent = context.getConfig().startMode() == StartMode.NEW_CLUSTER;
  }

  PeerLogs getLogs() {
    return logs;
  }

  /** Returns true once, when this replica knows enough about its peers to take part in Raft. */
  boolean tryJoin() {
    if (joined || stopped || !store.isDurable() || !listRetiringPeerIds().isEmpty()) {
      return false;
    }
    List<Integer> silentIds = peers.listUnansweredPeerIds();
    if (silentIds.size() == 1 && isProvenOutdated(silentIds.get(0))) {
      logger.info("Replica {} is excluded, so it holds no newer data", silentIds.get(0));
      peers.getPeer(silentIds.get(0)).position = LogPosition.START;
      silentIds = List.of();
    }
    joined =
        silentIds.isEmpty()
            || (isDiskCurrent()
                && silentIds.size() < peers.getPeerIds().size()
                && peers.hasStartTimeoutElapsed());
    if (joined) {
      int term =
          peers.getPeers().stream()
              .mapToInt(peer -> peer.status == null ? 0 : peer.status.term())
              .reduce(store.getTerm(), Math::max);
      if (term > store.getTerm()
          || (term > 0 && store.getVotedReplicaId() < 0 && !isDiskCurrent())) {
        // A recorded vote for itself stands in for any vote that the replica has forgotten.
        store.setVote(term, context.getConfig().replicaId());
      }
    }
    return joined;
  }

  /**
   * Returns whether a log that is current still excludes {@code silentId}. The other peer's log is
   * current if it has caught up. If it restarted too, one of the two disks is.
   *
   * <p>This replica's own log must be intact and agree: after a declaration, it may have committed
   * entries with {@code silentId}, and the witness never learns that.
   */
  private boolean isProvenOutdated(int silentId) {
    Peer witness = peers.getPeer(peers.getThirdId(silentId));
    if (witness.status == null || witness.status.excludedId() != silentId || !store.isTrusted()) {
      return false;
    }
    if (witness.hasFlag(Flag.CAUGHT_UP)) {
      return store.findBlockedId() == silentId;
    }
    // If the excluded replica runs, it gets the time to report that the match is retired.
    return witness.hasFlag(Flag.TRUSTED)
        && store.findProvenExcludedId() == silentId
        && (peers.isLost(silentId) || peers.hasStartTimeoutElapsed());
  }

  void checkOwnLogSize(int witnessId, long witnessedBytes) {
    if (!joined && store.isTrusted() && witnessedBytes > store.getLoadedBytes()) {
      logger.warn(
          "Log has {} bytes, but replica {} saw {}; catching up before voting",
          store.getLoadedBytes(),
          witnessId,
          witnessedBytes);
      store.setTrusted(false);
    }
  }

  void markCaughtUp() {
    declaredCurrent = isDiskCurrent();
    caughtUp = true;
  }

  /** Returns whether the replica's log has all that its peers had when it started. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  void markStopped() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isInRaft() {
    return joined && !stopped;
  }

  boolean isVoting() {
    return isInRaft() && store.isTrusted();
  }

  /** Returns whether a majority has stopped, and this log has every entry that it committed. */
  boolean hasFinalLog() {
    return stopped
        && caughtUp
        && peers.getPeers().stream()
            .anyMatch(
                peer ->
                    peer.status != null
                        && peer.status.incarnation() == peer.incarnation
                        && peer.hasFlag(Flag.STOPPED)
                        && peer.hasFlag(Flag.CAUGHT_UP)
                        && store.getLastPosition().isAtLeast(peer.status.position()));
  }

  /** Returns the peers in whose directories the operator has retired this replica's match. */
  List<Integer> listRetiringPeerIds() {
    return peers.getPeerIds().stream().filter(retiringPeers::isMarked).toList();
  }

  void setRetiring(int replicaId, boolean retiring) {
    retiringPeers.setMarked(replicaId, retiring);
  }

  void updateOwnDeclaration() {
    applyDeclaration();
    declarations.updateMarker(
        context.getConfig().replicaId(), isStartedWithDeclaration(), caughtUp);
  }

  void updatePeerDeclaration(int replicaId, PeerStatus status) {
    declarations.updateMarker(
        replicaId,
        status.flags().contains(Flag.STARTED_WITH_DECLARATION),
        status.flags().contains(Flag.CAUGHT_UP));
  }

  boolean hasPeerUsedDeclaration(int replicaId) {
    return declarations.isUsed(replicaId);
  }

  /** The operator's word that the third replica is lost for good holds for both survivors. */
  private void applyDeclaration() {
    List<Integer> reachableIds = peers.getReachablePeerIds();
    if (reachableIds.size() == 1
        && peers.hasStartTimeoutElapsed()
        && (isDeclarationInForce()
            || (peers.getPeer(reachableIds.get(0)).hasFlag(Flag.DECLARED_CURRENT)
                && !declarations.isUsed(reachableIds.get(0))))) {
      declaredCurrent = true;
      if (store.findBlockedId() == reachableIds.get(0)) {
        store.overruleExclusions();
      }
    }
  }

  /** Returns whether the operator declared the disk current, and no evidence contradicts that. */
  boolean isDiskCurrent() {
    return store.isTrusted() && (declaredCurrent || isDeclarationInForce());
  }

  boolean isStartedWithDeclaration() {
    return context.getConfig().startMode() == StartMode.CURRENT_DISK;
  }

  /** Returns whether this start repeats a declaration that an earlier one has used. */
  boolean isDeclarationUsed() {
    return isStartedWithDeclaration()
        && (declarations.isUsed(context.getConfig().replicaId())
            || peers.getPeers().stream()
                .anyMatch(peer -> peer.hasFlag(Flag.RECEIVER_DECLARATION_USED)));
  }

  boolean isDeclarationInForce() {
    return isStartedWithDeclaration() && !caughtUp && store.isTrusted() && !isDeclarationUsed();
  }
}
