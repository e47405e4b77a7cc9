package org.gareplay.server.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges status with the peers, and decides what a restarted replica may do.
 *
 * <p>Raft assumes that a replica never forgets a vote or an acknowledged entry, but a restarted
 * replica cannot tell whether its disk is an old copy. So it stays silent until it knows every
 * peer's term and log end, never votes again in those terms, and never supports a candidate whose
 * log ends earlier. See journal/origin-recovery.md for the alternatives.
 */
final class PeerMonitor {
  /** Space that segments leave free, so that the log can still record votes and commands. */
  static final long RESERVED_BYTES = 64 << 20;

  private static final Logger logger = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long STATUS_INTERVAL_US = 100_000;
  private static final long PEER_TIMEOUT_US = 1_000_000;
  private static final long STALLED_SYNC_US = 1_000_000;

  private static final class Peer {
    long incarnation;
    long heardAtUs = Long.MIN_VALUE / 2;
    int term;

    /** The end of the peer's log when this replica restarted; null until it has answered. */
    @Nullable LogPosition position;

    /** The size of the peer's durable log, which only grows while its disk is intact. */
    long witnessedBytes;

    boolean foreign;
    boolean diskFull;
    boolean healthy;
  }

  private final ReplicaContext context;
  private final LogStore store;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final long incarnation;
  private final long startUs;
  private long nextStatusUs;
  private boolean joined;
  private boolean diskFull;

  PeerMonitor(ReplicaContext context, LogStore store) {
    this.context = context;
    this.store = store;
    incarnation = context.getRandom().nextLong() | 1;
    startUs = context.getNowUs();
    nextStatusUs = startUs;
    context.getConfig().getPeerIds().forEach(id -> peers.put(id, new Peer()));
  }

  long getNextTimerUs() {
    return nextStatusUs;
  }

  void sendDueStatus() {
    if (context.getNowUs() >= nextStatusUs) {
      nextStatusUs = context.getNowUs() + STATUS_INTERVAL_US;
      diskFull = context.getDisk().getFreeBytes() < RESERVED_BYTES;
      peers.forEach(this::sendStatus);
    }
  }

  private void sendStatus(int replicaId, Peer peer) {
    boolean voting = joined && store.isTrusted();
    WireWriter writer = PeerMessageType.STATUS.startMessage();
    writer.writeInt64(incarnation).writeInt64(store.getDataSetId()).writeInt64(peer.incarnation);
    store.getLastPosition().writeTo(writer.writeInt32(store.getTerm()));
    writer.writeInt64(voting ? store.getDurableBytes() : 0).writeInt64(peer.witnessedBytes);
    boolean electable = voting && coversPeerLogs(store.getLastPosition());
    writer.writeBoolean(diskFull).writeBoolean(electable && !isDiskDegraded());
    context.sendControlToReplica(replicaId, writer.toByteArray());
  }

  void onStatus(int replicaId, WireReader reader) {
    Peer peer = getPeer(replicaId);
    long peerIncarnation = reader.readInt64();
    if (peerIncarnation != peer.incarnation) {
      peer.incarnation = peerIncarnation;
      sendStatus(replicaId, peer);
    }
    long dataSetId = reader.readInt64();
    boolean foreign =
        dataSetId != 0 && store.getDataSetId() != 0 && dataSetId != store.getDataSetId();
    if (foreign && !peer.foreign) {
      logger.error("Ignoring replica {}: its data directory holds a different match", replicaId);
    }
    peer.foreign = foreign;
    // Only a status that echoes this incarnation is known to be newer than the restart.
    if (foreign || reader.readInt64() != incarnation) {
      return;
    }
    peer.heardAtUs = context.getNowUs();
    peer.term = RaftCodec.readTerm(reader);
    LogPosition position = LogPosition.readFrom(reader);
    if (peer.position == null || peer.position.isAtLeast(position)) {
      peer.position = position;
    }
    long durableBytes = reader.readInt64();
    if (durableBytes > 0) {
      peer.witnessedBytes = durableBytes;
    }
    checkOwnLogSize(replicaId, reader.readInt64());
    peer.diskFull = reader.readBoolean();
    peer.healthy = reader.readBoolean();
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

  /** Returns true once, when this replica knows enough about its peers to take part in Raft. */
  boolean tryJoin() {
    if (joined || !store.isDurable()) {
      return false;
    }
    int silentCount = listUnansweredPeerIds().size();
    joined =
        silentCount == 0
            || (isDiskCurrent()
                && silentCount < peers.size()
                && context.getNowUs() >= startUs + PEER_TIMEOUT_US);
    if (joined) {
      int term =
          peers.values().stream().mapToInt(peer -> peer.term).reduce(store.getTerm(), Math::max);
      if (term > store.getTerm()
          || (term > 0 && store.getVotedReplicaId() < 0 && !isDiskCurrent())) {
        // A recorded vote for itself stands in for any vote that the replica has forgotten.
        store.setVote(term, context.getConfig().replicaId());
      }
    }
    return joined;
  }

  /** Returns whether the operator declared the disk current, and no evidence contradicts that. */
  boolean isDiskCurrent() {
    StartMode mode = context.getConfig().startMode();
    return store.isTrusted() && (mode == StartMode.CURRENT_DISK || mode == StartMode.NEW_CLUSTER);
  }

  /** Returns the peers that have not reported their log end since this replica started. */
  List<Integer> listUnansweredPeerIds() {
    return peers.keySet().stream().filter(id -> getPeer(id).position == null).toList();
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
        && peers.values().stream().allMatch(peer -> isReachable(peer) && peer.healthy);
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
    return reachableIds.stream().allMatch(id -> getPeer(id).diskFull) ? reachableIds : List.of();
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
