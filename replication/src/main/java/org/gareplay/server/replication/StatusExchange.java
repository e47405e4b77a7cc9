package org.gareplay.server.replication;

import java.util.EnumSet;
import java.util.Set;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this replica's {@link PeerStatus} to its peers, and records theirs. */
final class StatusExchange {
  static final long INTERVAL_US = 100_000;

  private static final Logger logger = LoggerFactory.getLogger(StatusExchange.class);

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final RestartRecovery recovery;
  private final ReplicaHealth health;
  private final PendingRestores restores;
  private final MatchRetirement retirement;
  private final long incarnation;
  private long nextStatusUs;

  StatusExchange(
      ReplicaContext context,
      LogStore store,
      PeerMonitor peers,
      RestartRecovery recovery,
      ReplicaHealth health,
      PendingRestores restores) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    this.recovery = recovery;
    this.health = health;
    this.restores = restores;
    retirement = new MatchRetirement(context.getDisk(), store);
    incarnation = context.getRandom().nextLong() | 1;
    nextStatusUs = context.getNowUs();
  }

  /** Marks the replica as caught up, and tells the peers at once. */
  void announceCaughtUp() {
    recovery.markCaughtUp();
    nextStatusUs = context.getNowUs();
    retirement.onCaughtUp();
  }

  /** Tells the peers that this incarnation's log is final. */
  void announceStop() {
    recovery.markStopped();
    nextStatusUs = context.getNowUs();
  }

  long getNextTimerUs() {
    return nextStatusUs;
  }

  void sendDueStatus() {
    if (context.getNowUs() >= nextStatusUs) {
      nextStatusUs = context.getNowUs() + INTERVAL_US;
      health.measureFreeBytes();
      recovery.updateOwnDeclaration();
      restores.deleteRestoredMarker();
      peers.getPeerIds().forEach(id -> sendStatus(id, peers.getPeer(id)));
    }
  }

  private void sendStatus(int replicaId, Peer peer) {
    int thirdId = peers.getThirdId(replicaId);
    PeerStatus status =
        new PeerStatus(
            incarnation,
            store.getDataSetId(),
            restores.getOwnRestoreId(),
            peer.incarnation,
            store.getTerm(),
            store.getLastPosition(),
            recovery.isVoting() ? store.getDurableBytes() : 0,
            peer.witnessedBytes,
            store.findProvenExcludedId(),
            peers.isLost(thirdId) ? thirdId : Exclusions.NONE,
            store.getDamage(),
            store.getState().getRunningId(),
            retirement.getLastRetiredId(),
            peer.receivedBlobCount,
            health.getFreeBytes(),
            listOwnFlags(replicaId));
    context.sendControlToReplica(replicaId, status.toMessage());
  }

  private Set<Flag> listOwnFlags(int receiverId) {
    Set<Flag> flags = EnumSet.allOf(Flag.class);
    flags.removeIf(flag -> !hasOwnFlag(flag, receiverId));
    return flags;
  }

  private boolean hasOwnFlag(Flag flag, int receiverId) {
    return switch (flag) {
      case DISK_FULL -> health.isDiskFull();
      case HEALTHY ->
          recovery.isVoting()
              && recovery.getLogs().coversPeerLogs(store.getLastPosition())
              && !health.isDegraded();
      case TRUSTED -> store.isTrusted();
      case CAUGHT_UP -> recovery.isCaughtUp();
      case DECLARED_CURRENT -> recovery.isDeclarationInForce();
      case RESTORED -> restores.getOwnRestoreId() != 0;
      case RESTORE_DEFERRED -> restores.isOwnRestoreDeferred();
      case STOPPED -> recovery.isStopped();
      case STARTED_WITH_DECLARATION -> recovery.isStartedWithDeclaration();
      case RECEIVER_DECLARATION_USED -> recovery.hasPeerUsedDeclaration(receiverId);
      case ACCEPTS_ENTRIES -> recovery.isInRaft() && health.canStoreEntries();
      case THIRD_HEALTHY -> peers.isHeardWith(peers.getThirdId(receiverId), Flag.HEALTHY);
      case THIRD_ACCEPTS_BLOBS -> health.acceptsBlobs(peers.getThirdId(receiverId));
      case RECEIVER_FOREIGN -> peers.getPeer(receiverId).foreign;
      case RECEIVER_RETIRED -> peers.getPeer(receiverId).retired;
    };
  }

  void onStatus(int replicaId, WireReader reader) {
    Peer peer = peers.getPeer(replicaId);
    PeerStatus status = PeerStatus.readFrom(reader);
    updateForeign(replicaId, peer, status);
    if (status.incarnation() != peer.incarnation) {
      peer.incarnation = status.incarnation();
      sendStatus(replicaId, peer);
    }
    // Only a status that echoes this incarnation is known to be newer than the restart.
    if (status.echoedIncarnation() != incarnation) {
      return;
    }
    peer.ignoring = status.flags().contains(Flag.RECEIVER_FOREIGN);
    recovery.setRetiring(replicaId, status.flags().contains(Flag.RECEIVER_RETIRED));
    if (peer.foreign || peer.ignoring) {
      return;
    }
    recovery.updatePeerDeclaration(replicaId, status);
    peer.heardAtUs = context.getNowUs();
    if (peer.status != null && status.receivedBlobCount() > peer.status.receivedBlobCount()) {
      health.onBlobDelivered();
    }
    peer.status = status;
    if (peer.position == null || peer.position.isAtLeast(status.position())) {
      peer.position = status.position();
    }
    if (status.durableBytes() > 0) {
      peer.witnessedBytes = status.durableBytes();
    }
    recovery.checkOwnLogSize(replicaId, status.witnessedBytes());
    if (restores.getOwnRestoreId() == 0) {
      recovery.getLogs().detectMajorityLoss();
    }
  }

  private void updateForeign(int replicaId, Peer peer, PeerStatus status) {
    boolean foreign = retirement.checkForeign(status);
    if (foreign && !peer.foreign) {
      logger.error("Ignoring replica {}: its data directory holds a different match", replicaId);
    }
    peer.foreign = foreign;
    peer.retired = foreign && retirement.isRetired(status);
  }
}
