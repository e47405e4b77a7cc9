package org.gareplay.server.replication;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.replication.PeerStatus.Flag;

/** Holds what each peer last reported, and detects the peers that are unreachable or lost. */
final class PeerMonitor {
  private static final long PEER_TIMEOUT_US = 1_000_000;

  /**
   * A silent peer may be only paused or cut off. Its exclusion keeps it from standing in for a
   * second replica that fails before it returns, so this outlasts the usual pauses and partitions.
   */
  private static final long LOST_TIMEOUT_US = 5_000_000;

  private final ReplicaContext context;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final long startUs;

  PeerMonitor(ReplicaContext context) {
    this.context = context;
    startUs = context.getNowUs();
    context.getConfig().getPeerIds().forEach(id -> peers.put(id, new Peer()));
  }

  Set<Integer> getPeerIds() {
    return peers.keySet();
  }

  Collection<Peer> getPeers() {
    return peers.values();
  }

  /** Returns whether a peer that runs has had the time to answer since this replica started. */
  boolean hasStartTimeoutElapsed() {
    return context.getNowUs() >= startUs + PEER_TIMEOUT_US;
  }

  Peer getPeer(int replicaId) {
    Peer peer = peers.get(replicaId);
    if (peer == null) {
      throw new MalformedMessageException("replica id " + replicaId + " is not a peer");
    }
    return peer;
  }

  boolean isReachable(Peer peer) {
    return context.getNowUs() - peer.heardAtUs < PEER_TIMEOUT_US;
  }

  List<Integer> getReachablePeerIds() {
    return peers.keySet().stream().filter(id -> isReachable(getPeer(id))).toList();
  }

  /** Returns whether the peer is reachable, and its latest status has {@code flag}. */
  boolean isHeardWith(int replicaId, Flag flag) {
    return isReachable(getPeer(replicaId)) && getPeer(replicaId).hasFlag(flag);
  }

  /**
   * A peer whose process has ended needs no timeout: after its restart it waits for both others.
   */
  boolean isLost(int replicaId) {
    long silenceUs = context.getNowUs() - Math.max(startUs, getPeer(replicaId).heardAtUs);
    return silenceUs
        >= (context.isConnectionRefused(replicaId)
            ? 2 * StatusExchange.INTERVAL_US
            : LOST_TIMEOUT_US);
  }

  boolean hasReturned(int replicaId) {
    return isReachable(getPeer(replicaId)) && !isLost(replicaId);
  }

  /** Returns the id of the replica that is neither this one nor {@code peerId}. */
  int getThirdId(int peerId) {
    return peers.keySet().stream().filter(id -> id != peerId).findFirst().orElseThrow();
  }

  boolean isForeign(int replicaId) {
    return getPeer(replicaId).foreign;
  }

  /** Returns the peers that this replica ignores, or that ignore it, because of their matches. */
  List<Integer> listForeignPeerIds() {
    return peers.keySet().stream().filter(id -> isForeign(id) || getPeer(id).ignoring).toList();
  }

  /** Returns the peers that have not reported their log end since this replica started. */
  List<Integer> listUnansweredPeerIds() {
    return peers.keySet().stream().filter(id -> getPeer(id).position == null).toList();
  }
}
