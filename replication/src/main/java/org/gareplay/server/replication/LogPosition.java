package org.gareplay.server.replication;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The end of a log, ordered as Raft orders candidates. */
record LogPosition(int term, long index) {
  static final LogPosition START = new LogPosition(0, 0);

  boolean isAtLeast(LogPosition other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  static LogPosition readFrom(WireReader reader) {
    return new LogPosition(RaftCodec.readTerm(reader), RaftCodec.readIndex(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    return writer.writeInt32(term).writeInt32((int) index);
  }
}
