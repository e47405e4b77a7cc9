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

  private final ReplicaContext context;
  private final LogStore store;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final PeerLogs logs;
  private final LeaderProgress progress;
  private final MatchRetirement retirement;
  private final Declarations declarations;

  /** The peers whose latest status, also before a restart, said that this match is retired. */
  private final ReplicaMarkers retiringPeers;

  private final long incarnation;
  private final long startUs;
  private long nextStatusUs;
  private final Set<Long> appliedRestoreIds = new HashSet<>();
  private long restoreId;
  private boolean declaredCurrent;
  private boolean joined;
  private boolean caughtUp;
  private boolean stopped;
  private long freeBytes = Long.MAX_VALUE;

  PeerMonitor(ReplicaContext context, LogStore store, LeaderProgress progress) {
    this.progress = progress;
    this.context = context;
    this.store = store;
    incarnation = context.getRandom().nextLong() | 1;
    startUs = context.getNowUs();
    nextStatusUs = startUs;
    context.getConfig().getPeerIds().forEach(id -> peers.put(id, new Peer()));
    logs = new PeerLogs(context, store, this, peers);
    retirement = new MatchRetirement(context.getDisk(), store);
    declarations = new Declarations(context);
    retiringPeers = new ReplicaMarkers(context, "retired-by-");
    restoreId = DirectoryMarkers.readRestoreId(context.getDisk());
    declaredCurrent = context.getConfig().startMode() == StartMode.NEW_CLUSTER;
  }

  PeerLogs getLogs() {
    return logs;
  }

  long getNextTimerUs() {
    return nextStatusUs;
  }

  void sendDueStatus() {
    if (context.getNowUs() >= nextStatusUs) {
      nextStatusUs = context.getNowUs() + STATUS_INTERVAL_US;
      freeBytes = context.getDisk().getFreeBytes();
      applyDeclaration();
      declarations.updateMarker(
          context.getConfig().replicaId(), isStartedWithDeclaration(), caughtUp);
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
            store.getDamage(),
            store.getState().getRunningId(),
            retirement.getLastRetiredId(),
            peer.receivedBlobCount,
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
      case DISK_FULL -> freeBytes < RESERVED_BYTES;
      case HEALTHY -> isVoting() && logs.coversPeerLogs(store.getLastPosition()) && !isDegraded();
      case TRUSTED -> store.isTrusted();
      case CAUGHT_UP -> caughtUp;
      case DECLARED_CURRENT -> isDeclarationInForce();
      case RESTORED -> restoreId != 0;
      case STOPPED -> stopped;
      case STARTED_WITH_DECLARATION -> isStartedWithDeclaration();
      case RECEIVER_DECLARATION_USED -> declarations.isUsed(receiverId);
      case ACCEPTS_ENTRIES ->
          joined
              && !stopped
              && context.getRunningSyncDurationUs() <= STALLED_SYNC_US
              && freeBytes >= 2 * RaftDriver.VOTE_RESERVED_BYTES;
      case THIRD_HEALTHY -> isHeardWith(getThirdId(receiverId), Flag.HEALTHY);
      case THIRD_ACCEPTS_BLOBS -> acceptsBlobs(getThirdId(receiverId));
      case RECEIVER_FOREIGN -> getPeer(receiverId).foreign;
      case RECEIVER_RETIRED -> getPeer(receiverId).retired;
    };
  }

  private boolean isStartedWithDeclaration() {
    return context.getConfig().startMode() == StartMode.CURRENT_DISK;
  }

  /** Returns whether this start repeats a declaration that an earlier one has used. */
  boolean isDeclarationUsed() {
    return isStartedWithDeclaration()
        && (declarations.isUsed(context.getConfig().replicaId())
            || peers.values().stream()
                .anyMatch(peer -> peer.hasFlag(Flag.RECEIVER_DECLARATION_USED)));
  }

  private boolean isDeclarationInForce() {
    return isStartedWithDeclaration() && !caughtUp && store.isTrusted() && !isDeclarationUsed();
  }

  private boolean isVoting() {
    return joined && !stopped && store.isTrusted();
  }

  void onStatus(int replicaId, WireReader reader) {
    Peer peer = getPeer(replicaId);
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
    retiringPeers.setMarked(replicaId, status.flags().contains(Flag.RECEIVER_RETIRED));
    if (peer.foreign || peer.ignoring) {
      return;
    }
    declarations.updateMarker(
        replicaId,
        status.flags().contains(Flag.STARTED_WITH_DECLARATION),
        status.flags().contains(Flag.CAUGHT_UP));
    peer.heardAtUs = context.getNowUs();
    if (peer.status != null && status.receivedBlobCount() > peer.status.receivedBlobCount()) {
      progress.markBlobDelivered();
    }
    peer.status = status;
    if (peer.position == null || peer.position.isAtLeast(status.position())) {
      peer.position = status.position();
    }
    if (status.durableBytes() > 0) {
      peer.witnessedBytes = status.durableBytes();
    }
    checkOwnLogSize(replicaId, status.witnessedBytes());
    if (restoreId == 0) {
      logs.detectMajorityLoss();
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

  boolean isPendingRestore(long id) {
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
        && (isDeclarationInForce()
            || (getPeer(reachableIds.get(0)).hasFlag(Flag.DECLARED_CURRENT)
                && !declarations.isUsed(reachableIds.get(0))))) {
      declaredCurrent = true;
      if (store.findBlockedId() == reachableIds.get(0)) {
        store.overruleExclusions();
      }
    }
  }

  /** Returns true once, when this replica knows enough about its peers to take part in Raft. */
  boolean tryJoin() {
    if (joined || stopped || !store.isDurable() || !listRetiringPeerIds().isEmpty()) {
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
   *
   * <p>This replica's own log must be intact and agree: after a declaration, it may have committed
   * entries with {@code silentId}, and the witness never learns that.
   */
  private boolean isProvenOutdated(int silentId) {
    Peer witness = getPeer(getThirdId(silentId));
    if (witness.status == null || witness.status.excludedId() != silentId || !store.isTrusted()) {
      return false;
    }
    if (witness.hasFlag(Flag.CAUGHT_UP)) {
      return store.findBlockedId() == silentId;
    }
    // If the excluded replica runs, it gets the time to report that the match is retired.
    return witness.hasFlag(Flag.TRUSTED)
        && store.findProvenExcludedId() == silentId
        && (isLost(silentId) || context.getNowUs() >= startUs + PEER_TIMEOUT_US);
  }

  void markCaughtUp() {
    declaredCurrent = isDiskCurrent();
    caughtUp = true;
    nextStatusUs = context.getNowUs();
    retirement.onCaughtUp();
  }

  /** Returns whether the replica's log has all that its peers had when it started. */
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
    return store.isTrusted() && (declaredCurrent || isDeclarationInForce());
  }

  /** Returns the replica that this one and the other peer both consider lost, or none. */
  int findLostId() {
    for (int replicaId : getReachablePeerIds()) {
      Peer partner = getPeer(replicaId);
      int thirdId = getThirdId(replicaId);
      if (partner.hasFlag(Flag.CAUGHT_UP)
          && partner.hasFlag(Flag.ACCEPTS_ENTRIES)
          && partner.status != null
          && partner.status.lostId() == thirdId
          // A full disk might never store an exclusion that follows entries which it lacks.
          && (!partner.hasFlag(Flag.DISK_FULL)
              || partner.status.position().equals(store.getLastPosition()))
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

  /** Returns the peers that this replica ignores, or that ignore it, because of their matches. */
  List<Integer> listForeignPeerIds() {
    return peers.keySet().stream().filter(id -> isForeign(id) || getPeer(id).ignoring).toList();
  }

  /** Returns the peers in whose directories the operator has retired this replica's match. */
  List<Integer> listRetiringPeerIds() {
    return peers.keySet().stream().filter(retiringPeers::isMarked).toList();
  }

  /** Returns whether no peer can store a blob, but a full one can store entries without. */
  boolean acceptsOnlyEntries() {
    return peers.keySet().stream().noneMatch(this::acceptsBlobs)
        && peers.keySet().stream()
            .anyMatch(
                id -> isHeardWith(id, Flag.DISK_FULL) && isHeardWith(id, Flag.ACCEPTS_ENTRIES));
  }

  /** Returns whether the peer is reachable, and its latest status has {@code flag}. */
  boolean isHeardWith(int replicaId, Flag flag) {
    return isReachable(getPeer(replicaId)) && getPeer(replicaId).hasFlag(flag);
  }

  private boolean acceptsBlobs(int replicaId) {
    return isHeardWith(replicaId, Flag.ACCEPTS_ENTRIES)
        && !isHeardWith(replicaId, Flag.DISK_FULL)
        && replicaId != store.findBlockedId();
  }

  /** Returns whether the local disk or links are degraded while the peers can do without them. */
  boolean shouldAvoidLeadership() {
    return isDegraded()
        && peers.keySet().stream()
            .anyMatch(id -> isHeardWith(id, Flag.HEALTHY) && isHeardWith(id, Flag.THIRD_HEALTHY));
  }

  private boolean isDegraded() {
    return freeBytes < RESERVED_BYTES
        || context.getSyncDurationUs() > STALLED_SYNC_US
        || progress.hasStalledRecently();
  }

  /** Returns the replicas whose full disks keep this one from storing a blob on a majority. */
  List<Integer> findFullReplicas() {
    if (context.getDisk().getFreeBytes() < RESERVED_BYTES) {
      return List.of(context.getConfig().replicaId());
    }
    return peers.keySet().stream().anyMatch(this::acceptsBlobs)
        ? List.of()
        : peers.keySet().stream().filter(id -> isHeardWith(id, Flag.DISK_FULL)).toList();
  }

  List<Integer> getReachablePeerIds() {
    return peers.keySet().stream().filter(id -> isReachable(getPeer(id))).toList();
  }

  boolean isForeign(int replicaId) {
    return getPeer(replicaId).foreign;
  }

  boolean isReachable(Peer peer) {
    return context.getNowUs() - peer.heardAtUs < PEER_TIMEOUT_US;
  }

  Peer getPeer(int replicaId) {
    Peer peer = peers.get(replicaId);
    if (peer == null) {
      throw new MalformedMessageException("replica id " + replicaId + " is not a peer");
    }
    return peer;
  }
}
