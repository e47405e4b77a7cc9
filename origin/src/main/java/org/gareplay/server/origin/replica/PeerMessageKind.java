package org.gareplay.server.origin.replica;

import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The messages between replicas that are not part of replication. The code is the list index. */
public enum PeerMessageKind {
  COMMAND_REQUEST,
  COMMAND_REPLY,
  PING,
  PONG,
  CLOCK_SAMPLE,
  DEADLINE_PROPOSAL,
  FROM_PUBLISHER,
  FROM_EDGE,
  TO_CLIENTS,
  BARRIER_REQUEST,
  BARRIER_REPLY,
  DEADLINE_STORED;

  private static final List<PeerMessageKind> KINDS = List.of(values());

  public static PeerMessageKind readFrom(WireReader reader) {
    return KINDS.get(
        WireReader.checkRange("peer message kind", reader.readUint8(), 0, KINDS.size() - 1));
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt8(KINDS.indexOf(this));
  }
}
