package org.gareplay.server.replication;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges status with the peers, and decides what a restarted replica may do.
 *
 * <p>Raft assumes that a replica never forgets a vote or an acknowledged entry, but a restarted
 * replica cannot tell whether its disk is an old copy. So it stays silent until it knows the term
 * and log end of every peer that is not {@linkplain Exclusions excluded}, never votes again in
 * those terms, and never supports a candidate whose log ends earlier. See
 * journal/origin-recovery.md for the alternatives.
 */
final class PeerMonitor {
  /** Space that segments leave free, so that the log can still record votes and commands. */
  static final long RESERVED_BYTES = 64 << 20;

  private static final Logger logger = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long STATUS_INTERVAL_US = 100_000;
  private static final long PEER_TIMEOUT_US = 1_000_000;
  private static final long STALLED_SYNC_US = 1_000_000;

  /**
   * A silent peer may be only paused or cut off. Its exclusion keeps it from standing in for a
   * second replica that fails before it returns, so this outlasts the usual pauses and partitions.
   */
  private static final long LOST_TIMEOUT_US = 5_000_000;

  private static final class Peer {
    long incarnation;
    long heardAtUs = Long.MIN_VALUE / 2;

    /** The latest status that is newer than this replica's restart. */
    @Nullable PeerStatus status;

    /** The end of the peer's log when this replica restarted; null until it has answered. */
    @Nullable LogPosition position;

    /** The size of the peer's durable log, which only grows while its disk is intact. */
    long witnessedBytes;

    boolean foreign;

    boolean hasFlag(Flag flag) {
      return status != null && status.flags().contains(flag);
    }
  }

  private final ReplicaContext context;
  private final LogStore store;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final long incarnation;
  private final long startUs;
  private long nextStatusUs;
  private long retiredDataSetId;
  private final Set<Long> appliedRestoreIds = new HashSet<>();
  private long restoreId;
  private boolean declaredCurrent;
  private boolean joined;
  private boolean caughtUp;
  private boolean stopped;
  private boolean diskFull;

  PeerMonitor(ReplicaContext context, LogStore store) {
    this.context = context;
    this.store = store;
    incarnation = context.getRandom().nextLong() | 1;
    startUs = context.getNowUs();
    nextStatusUs = startUs;
    context.getConfig().getPeerIds().forEach(id -> peers.put(id, new Peer()));
    retiredDataSetId = DirectoryMarkers.readRetiredId(context.getDisk());
    restoreId = DirectoryMarkers.readRestoreId(context.getDisk());
    declaredCurrent = context.getConfig().startMode() != StartMode.NORMAL;
  }

  long getNextTimerUs() {
    return nextStatusUs;
  }

  void sendDueStatus() {
    if (context.getNowUs() >= nextStatusUs) {
      nextStatusUs = context.getNowUs() + STATUS_INTERVAL_US;
      diskFull = context.getDisk().getFreeBytes() < RESERVED_BYTES;
      applyDeclaration();
      deleteRestoredMarker();
      peers.forEach(this::sendStatus);
    }
  }

  private void sendStatus(int replicaId, Peer peer) {
    int thirdId = getThirdId(replicaId);
    PeerStatus status =
        new PeerStatus(
            incarnation,
            store.getDataSetId(),
            restoreId,
            peer.incarnation,
            store.getTerm(),
            store.getLastPosition(),
            isVoting() ? store.getDurableBytes() : 0,
            peer.witnessedBytes,
            store.findProvenExcludedId(),
            isLost(thirdId) ? thirdId : Exclusions.NONE,
            listOwnFlags());
    context.sendControlToReplica(replicaId, status.toMessage());
  }

  private Set<Flag> listOwnFlags() {
    Set<Flag> flags = EnumSet.allOf(Flag.class);
    flags.removeIf(flag -> !hasOwnFlag(flag));
    return flags;
  }

  private boolean hasOwnFlag(Flag flag) {
    return switch (flag) {
      case DISK_FULL -> diskFull;
      case HEALTHY -> isVoting() && coversPeerLogs(store.getLastPosition()) && !isDiskDegraded();
      case TRUSTED -> store.isTrusted();
      case CAUGHT_UP -> caughtUp;
      case DECLARED_CURRENT ->
          !caughtUp
              && store.isTrusted()
              && context.getConfig().startMode() == StartMode.CURRENT_DISK;
      case RESTORED -> restoreId != 0;
      case STOPPED -> stopped;
    };
  }

  private boolean isVoting() {
    return joined && !stopped && store.isTrusted();
  }

  void onStatus(int replicaId, WireReader reader) {
    Peer peer = getPeer(replicaId);
    PeerStatus status = PeerStatus.readFrom(reader);
    if (status.incarnation() != peer.incarnation) {
      peer.incarnation = status.incarnation();
      sendStatus(replicaId, peer);
    }
    updateForeign(replicaId, peer, status);
    // Only a status that echoes this incarnation is known to be newer than the restart.
    if (peer.foreign || status.echoedIncarnation() != incarnation) {
      return;
    }
    peer.heardAtUs = context.getNowUs();
    peer.status = status;
    if (peer.position == null || peer.position.isAtLeast(status.position())) {
      peer.position = status.position();
    }
    if (status.durableBytes() > 0) {
      peer.witnessedBytes = status.durableBytes();
    }
    checkOwnLogSize(replicaId, status.witnessedBytes());
  }

  private void updateForeign(int replicaId, Peer peer, PeerStatus status) {
    long dataSetId = status.dataSetId();
    if (status.flags().contains(Flag.RESTORED) && dataSetId == retiredDataSetId) {
      retiredDataSetId = 0;
    }
    boolean foreign =
        dataSetId != 0
            && (store.getDataSetId() == 0
                ? dataSetId == retiredDataSetId
                : dataSetId != store.getDataSetId());
    if (foreign && !peer.foreign) {
      logger.error("Ignoring replica {}: its data directory holds a different match", replicaId);
    }
    peer.foreign = foreign;
  }

  private void checkOwnLogSize(int witnessId, long witnessedBytes) {
    if (!joined && store.isTrusted() && witnessedBytes > store.getLoadedBytes()) {
      logger.warn(
          "Log has {} bytes, but replica {} saw {}; catching up before voting",
          store.getLoadedBytes(),
          witnessId,
          witnessedBytes);
      store.setTrusted(false);
    }
  }

  long findPendingRestoreId() {
    for (Peer peer : peers.values()) {
      if (peer.status != null && isPendingRestore(peer.status.restoreId())) {
        return peer.status.restoreId();
      }
    }
    return isPendingRestore(restoreId) ? restoreId : 0;
  }

  private boolean isPendingRestore(long id) {
    return id != 0 && !appliedRestoreIds.contains(id);
  }

  void markRestoreApplied(long id) {
    appliedRestoreIds.add(id);
  }

  private void deleteRestoredMarker() {
    if (restoreId != 0
        && !isPendingRestore(restoreId)
        && peers.values().stream().allMatch(peer -> peer.hasFlag(Flag.CAUGHT_UP))) {
      restoreId = 0;
      context.getDisk().deleteFile(DirectoryMarkers.RESTORED_FILE);
    }
  }

  /** The operator's word that the third replica is lost for good holds for both survivors. */
  private void applyDeclaration() {
    List<Integer> reachableIds = getReachablePeerIds();
    if (reachableIds.size() == 1
        && context.getNowUs() >= startUs + PEER_TIMEOUT_US
        && (hasOwnFlag(Flag.DECLARED_CURRENT)
            || getPeer(reachableIds.get(0)).hasFlag(Flag.DECLARED_CURRENT))) {
      declaredCurrent = true;
      if (store.findBlockedId() == reachableIds.get(0)) {
        store.overruleExclusions();
      }
    }
  }

  /** Returns true once, when this replica knows enough about its peers to take part in Raft. */
  boolean tryJoin() {
    if (joined || stopped || !store.isDurable()) {
      return false;
    }
    List<Integer> silentIds = listUnansweredPeerIds();
    if (silentIds.size() == 1 && isProvenOutdated(silentIds.get(0))) {
      logger.info("Replica {} is excluded, so it holds no newer data", silentIds.get(0));
      getPeer(silentIds.get(0)).position = LogPosition.START;
      silentIds = List.of();
    }
    joined =
        silentIds.isEmpty()
            || (isDiskCurrent()
                && silentIds.size() < peers.size()
                && context.getNowUs() >= startUs + PEER_TIMEOUT_US);
    if (joined) {
      int term =
          peers.values().stream()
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
   */
  private boolean isProvenOutdated(int silentId) {
    Peer witness = getPeer(getThirdId(silentId));
    return witness.status != null
        && witness.status.excludedId() == silentId
        && (witness.hasFlag(Flag.CAUGHT_UP)
            || (witness.hasFlag(Flag.TRUSTED)
                && store.isTrusted()
                && store.findProvenExcludedId() == silentId));
  }

  void markCaughtUp() {
    caughtUp = true;
    context.getDisk().deleteFile(DirectoryMarkers.RETIRED_FILE);
  }

  /** Returns whether the replica has all that its peers had when it started. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Tells the peers that this incarnation's log is final. */
  void markStopped() {
    stopped = true;
    nextStatusUs = context.getNowUs();
  }

  /** Returns whether a majority has stopped, and this log has every entry that it committed. */
  boolean hasFinalLog() {
    return stopped
        && caughtUp
        && peers.values().stream()
            .anyMatch(
                peer ->
                    peer.status != null
                        && peer.status.incarnation() == peer.incarnation
                        && peer.hasFlag(Flag.STOPPED)
                        && peer.hasFlag(Flag.CAUGHT_UP)
                        && store.getLastPosition().isAtLeast(peer.status.position()));
  }

  /** Returns whether the operator declared the disk current, and no evidence contradicts that. */
  boolean isDiskCurrent() {
    return store.isTrusted() && declaredCurrent;
  }

  /** Returns the replica that this one and the other peer both consider lost, or none. */
  int findLostId() {
    for (int replicaId : getReachablePeerIds()) {
      Peer partner = getPeer(replicaId);
      int thirdId = getThirdId(replicaId);
      if (partner.hasFlag(Flag.HEALTHY)
          && partner.status != null
          && partner.status.lostId() == thirdId
          && isLost(thirdId)) {
        return thirdId;
      }
    }
    return Exclusions.NONE;
  }

  /**
   * A peer whose process has ended needs no timeout: after its restart it waits for both others.
   */
  private boolean isLost(int replicaId) {
    long silenceUs = context.getNowUs() - Math.max(startUs, getPeer(replicaId).heardAtUs);
    return silenceUs
        >= (context.isConnectionRefused(replicaId) ? 2 * STATUS_INTERVAL_US : LOST_TIMEOUT_US);
  }

  boolean hasReturned(int replicaId) {
    return isReachable(getPeer(replicaId)) && !isLost(replicaId);
  }

  /** Returns the id of the replica that is neither this one nor {@code peerId}. */
  int getThirdId(int peerId) {
    return peers.keySet().stream().filter(id -> id != peerId).findFirst().orElseThrow();
  }

  /** Returns the peers that have not reported their log end since this replica started. */
  List<Integer> listUnansweredPeerIds() {
    return peers.keySet().stream().filter(id -> getPeer(id).position == null).toList();
  }

  List<Integer> listForeignPeerIds() {
    return peers.keySet().stream().filter(this::isForeign).toList();
  }

  /**
   * Returns whether a log that ends at {@code position} has all that the peers had at the restart.
   */
  boolean coversPeerLogs(LogPosition position) {
    for (Peer peer : peers.values()) {
      boolean relevant = !isDiskCurrent() || isReachable(peer);
      if (relevant && peer.position != null && !position.isAtLeast(peer.position)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the local disk is full or stalled while the peers can do without it. */
  boolean shouldAvoidLeadership() {
    return isDiskDegraded()
        && !peers.isEmpty()
        && peers.values().stream()
            .allMatch(peer -> isReachable(peer) && peer.hasFlag(Flag.HEALTHY));
  }

  private boolean isDiskDegraded() {
    return diskFull || context.getSyncDurationUs() > STALLED_SYNC_US;
  }

  /** Returns the replicas whose full disks keep this one from storing a blob on a majority. */
  List<Integer> findFullReplicas() {
    if (context.getDisk().getFreeBytes() < RESERVED_BYTES) {
      return List.of(context.getConfig().replicaId());
    }
    List<Integer> reachableIds = getReachablePeerIds();
    return reachableIds.stream().allMatch(id -> getPeer(id).hasFlag(Flag.DISK_FULL))
        ? reachableIds
        : List.of();
  }

  List<Integer> getReachablePeerIds() {
    return peers.keySet().stream().filter(id -> isReachable(getPeer(id))).toList();
  }

  boolean isForeign(int replicaId) {
    return getPeer(replicaId).foreign;
  }

  private boolean isReachable(Peer peer) {
    return context.getNowUs() - peer.heardAtUs < PEER_TIMEOUT_US;
  }

  private Peer getPeer(int replicaId) {
    Peer peer = peers.get(replicaId);
    if (peer == null) {
      throw new MalformedMessageException("replica id " + replicaId + " is not a peer");
    }
    return peer;
  }
}
