package org.gareplay.server.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.gareplay.server.replication.PeerStatus.Flag;

/** Compares a log with the entries that the other replicas have, had, or lost to damage. */
final class PeerLogs {
  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final BooleanSupplier diskCurrent;
  private long lastIndexAtMajorityLoss;

  PeerLogs(ReplicaContext context, LogStore store, PeerMonitor peers, BooleanSupplier diskCurrent) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    this.diskCurrent = diskCurrent;
  }

  /**
   * Returns whether a log that ends at {@code position} has all that the peers had at the restart,
   * and all that damaged logs show.
   */
  boolean coversPeerLogs(LogPosition position) {
    return peers.getPeers().stream().noneMatch(peer -> hadLaterEntries(peer, position))
        && listUncoveredDamagedIds(position).isEmpty();
  }

  private boolean hadLaterEntries(Peer peer, LogPosition position) {
    return peer.position != null
        && !position.isAtLeast(peer.position)
        && (peers.isReachable(peer) || !diskCurrent.getAsBoolean());
  }

  /**
   * Returns the replicas whose damaged logs show entries that a log ending at {@code position}
   * lacks. If only one replica lost data, the other two show whether its last entries committed.
   */
  List<Integer> listUncoveredDamagedIds(LogPosition position) {
    Map<Integer, LogDamage> damages = new TreeMap<>();
    if (!store.isTrusted()) {
      damages.put(context.getConfig().replicaId(), store.getDamage());
    }
    for (int id : peers.getPeerIds()) {
      Peer peer = peers.getPeer(id);
      if (peer.status != null && !peer.hasFlag(Flag.TRUSTED)) {
        damages.put(id, peer.status.damage());
      }
    }
    boolean majorityLostData = damages.size() > 1;
    damages
        .values()
        .removeIf(
            damage ->
                damage.isCommitCoveredBy(position)
                    && (!majorityLostData || position.isAtLeast(damage.end())));
    return List.copyOf(damages.keySet());
  }

  /** Empty logs beside a restored one lost nothing: a backup is whole, or accepted as partial. */
  void detectMajorityLoss() {
    int untrustedCount = store.isTrusted() ? 0 : 1;
    long lastIndex = store.getLastPosition().index();
    for (Peer peer : peers.getPeers()) {
      if (peer.status == null || peer.hasFlag(Flag.RESTORED)) {
        return;
      }
      untrustedCount += peer.hasFlag(Flag.TRUSTED) ? 0 : 1;
      lastIndex = Math.max(lastIndex, peer.status.position().index());
    }
    if (untrustedCount > 1) {
      lastIndexAtMajorityLoss = Math.max(lastIndexAtMajorityLoss, lastIndex);
    }
  }

  /** Returns the end of the longest log while a majority had none that it could trust, or 0. */
  long getLastIndexAtMajorityLoss() {
    return lastIndexAtMajorityLoss;
  }

  /** Returns the end of the newest log among this replica and its reachable peers. */
  LogPosition findNewestPosition() {
    return peers.getReachablePeerIds().stream()
        .map(id -> Objects.requireNonNull(peers.getPeer(id).status).position())
        .reduce(
            store.getLastPosition(), (first, second) -> first.isAtLeast(second) ? first : second);
  }

  /** Returns an unreachable peer without which the other two cannot continue, or none. */
  int findRequiredAbsentId() {
    List<Integer> reachableIds = peers.getReachablePeerIds();
    if (reachableIds.size() != 1) {
      return Exclusions.NONE;
    }
    int absentId = peers.getThirdId(reachableIds.get(0));
    return store.findBlockedId() == reachableIds.get(0)
            || hadLaterEntries(peers.getPeer(absentId), findNewestPosition())
        ? absentId
        : Exclusions.NONE;
  }

  /** Returns whether both peers have intact logs that lack {@code entry}. */
  boolean isLackedByAll(LogPosition entry) {
    return !peers.getPeerIds().isEmpty()
        && peers.getPeerIds().stream().allMatch(id -> isLackedBy(id, entry));
  }

  /** A status of an earlier term may be outdated, unless no leader sends entries to that peer. */
  private boolean isLackedBy(int replicaId, LogPosition entry) {
    PeerStatus status = peers.getPeer(replicaId).status;
    return status != null
        && peers.isHeardWith(replicaId, Flag.TRUSTED)
        && (status.term() == store.getTerm() || replicaId == store.findBlockedId())
        && !status.position().isAtLeast(entry);
  }
}
