package org.gareplay.server.replication;

import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The second byte of each message between replicas; the first is the protocol version. */
enum PeerMessageType {
  STATUS(1),
  RAFT(2),
  BLOB(3),
  BLOB_REQUEST(4),
  BLOB_ABSENT(5),
  APPLICATION(6),
  BLOB_BARRIER_REQUEST(7),
  BLOB_BARRIER_ANSWER(8);

  private static final int VERSION = 6;

  private final int code;

  PeerMessageType(int code) {
    this.code = code;
  }

  WireWriter startMessage() {
    return new WireWriter().writeInt8(VERSION).writeInt8(code);
  }

  static PeerMessageType readFrom(WireReader reader) {
    WireReader.checkRange("replica protocol version", reader.readUint8(), VERSION, VERSION);
    int code = reader.readUint8();
    for (PeerMessageType type : values()) {
      if (type.code == code) {
        return type;
      }
    }
    throw new UnknownTypeException("replica message", code);
  }
}
