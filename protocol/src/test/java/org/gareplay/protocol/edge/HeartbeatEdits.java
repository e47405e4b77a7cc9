package org.gareplay.protocol.edge;

import java.util.List;
import java.util.function.UnaryOperator;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Uplink filters that change heartbeats. */
final class HeartbeatEdits {
  private HeartbeatEdits() {}

  static UnaryOperator<UplinkMessage> removeDownlinkProgress() {
    return editHeartbeats(old -> copyHeartbeat(old, 0, old.polluterId(), old.peers()));
  }

  static UnaryOperator<UplinkMessage> accusePhone(int phoneId) {
    return editHeartbeats(old -> copyHeartbeat(old, old.receivedUpToUs(), phoneId, List.of()));
  }

  static UnaryOperator<UplinkMessage> replacePeers(List<UplinkMessage.PeerReport> peers) {
    return editHeartbeats(old -> copyHeartbeat(old, old.receivedUpToUs(), old.polluterId(), peers));
  }

  static UnaryOperator<UplinkMessage> replaceClaim(UplinkMessage.HeadClaim claim) {
    return editHeartbeats(
        old -> copyHeartbeat(old, old.receivedUpToUs(), old.polluterId(), old.peers(), claim));
  }

  static UnaryOperator<UplinkMessage> replaceByPings() {
    return message ->
        message instanceof Heartbeat heartbeat
            ? new UplinkMessage.Ping(heartbeat.sentAtUs())
            : message instanceof UplinkMessage.Status status
                ? new UplinkMessage.Ping(status.sentAtUs())
                : message;
  }

  private static UnaryOperator<UplinkMessage> editHeartbeats(UnaryOperator<Heartbeat> edit) {
    return message -> message instanceof Heartbeat heartbeat ? edit.apply(heartbeat) : message;
  }

  private static Heartbeat copyHeartbeat(
      Heartbeat old, long receivedUpToUs, int polluterId, List<UplinkMessage.PeerReport> peers) {
    return copyHeartbeat(old, receivedUpToUs, polluterId, peers, old.claim());
  }

  private static Heartbeat copyHeartbeat(
      Heartbeat old,
      long receivedUpToUs,
      int polluterId,
      List<UplinkMessage.PeerReport> peers,
      UplinkMessage.HeadClaim claim) {
    return new Heartbeat(
        old.sentAtUs(),
        old.clockUs(),
        receivedUpToUs,
        old.holdMs(),
        old.backlogMs(),
        polluterId,
        old.silenceMs(),
        peers,
        old.comparisons(),
        claim);
  }
}
