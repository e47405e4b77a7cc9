package org.gareplay.server.origin.replica;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * The leader's path to publishers and edges. A client that cannot reach the leader sends through a
 * follower, and the answers return the same way.
 */
public final class ClientTransport {
  /** A connection of a publisher or an edge, and the replica that holds it. */
  public record Client(int replicaId, int connectionId) {}

  private final int replicaId;
  private final OriginHost host;
  private final ReplicatedLog log;

  public ClientTransport(Replica replica) {
    replicaId = replica.config().replicaId();
    host = replica.host();
    log = replica.log();
  }

  public boolean isLocal(Client client) {
    return client.replicaId == replicaId;
  }

  /** Passes a local client's message to the leader, if another replica leads. */
  public void forwardToLeader(PeerMessageKind kind, Client client, byte[] message) {
    int leaderId = log.getLeaderId();
    if (isLocal(client) && leaderId >= 0 && leaderId != replicaId) {
      log.sendPeerMessage(
          leaderId, out -> kind.writeTo(out).writeInt32(client.connectionId).writeBlob(message));
    }
  }

  public void sendMessage(Client client, OriginMessage message) {
    sendMessage(List.of(client), message);
  }

  public void sendMessage(Collection<Client> clients, OriginMessage message) {
    sendBytes(clients, message.toBytes());
  }

  /** Sends one copy to each follower, however many of {@code clients} it holds. */
  public void sendBytes(Collection<Client> clients, byte[] bytes) {
    Map<Integer, List<Integer>> relayedConnectionIds = new TreeMap<>();
    for (Client client : clients) {
      if (isLocal(client)) {
        host.sendToClient(client.connectionId, bytes);
      } else {
        relayedConnectionIds
            .computeIfAbsent(client.replicaId, id -> new ArrayList<>())
            .add(client.connectionId);
      }
    }
    relayedConnectionIds.forEach(
        (followerId, connectionIds) ->
            log.sendPeerMessage(
                followerId,
                out ->
                    PeerMessageKind.TO_CLIENTS
                        .writeTo(out)
                        .writeList(connectionIds, WireWriter::writeInt32)
                        .writeBlob(bytes)));
  }

  /**
   * Delivers the leader's message to this follower's clients, unless it has replaced that leader.
   */
  public void deliverRelayedMessage(WireReader in) {
    if (log.isLeader()) {
      return;
    }
    List<Integer> connectionIds = in.readList(0xffff, WireReader::readInt32);
    byte[] message = in.readBlob();
    connectionIds.forEach(connectionId -> host.sendToClient(connectionId, message));
  }
}
