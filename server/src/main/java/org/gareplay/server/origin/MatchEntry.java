package org.gareplay.server.origin;

import java.util.List;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The payload of one log entry.
 *
 * @param timeMs the match time at which the leader proposed it
 * @param deadlines the deadlines of live segments that were published since the previous entry
 */
record MatchEntry(long timeMs, Change change, List<Deadline> deadlines) {
  static final int MAX_DEADLINE_COUNT = 64;

  /** Follows the first eight bytes, where version 1 has a boolean. */
  private static final int VERSION = 3;

  /** The deadline that a leader signed for a live segment. */
  record Deadline(SegmentId segment, long deadlineMs) {
    static Deadline readFrom(WireReader in) {
      return new Deadline(SegmentId.readFrom(in), in.readInt64());
    }

    static void writeDeadline(WireWriter out, Deadline deadline) {
      deadline.segment.writeTo(out).writeInt64(deadline.deadlineMs);
    }
  }

  /** {@code signer} signs the record of a version 1 entry again. */
  static MatchEntry parseEntry(byte[] bytes, Signer signer) {
    WireReader in = new WireReader(bytes);
    long timeMs = in.readInt64();
    int version = WireReader.checkRange("entry version", in.readUint8(), 0, VERSION);
    if (version < 2) {
      return LegacyEntries.parseEntry(new WireReader(bytes), signer);
    }
    return new MatchEntry(
        timeMs, Change.readFrom(in, version), in.readList(MAX_DEADLINE_COUNT, Deadline::readFrom));
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter().writeInt64(timeMs).writeInt8(VERSION);
    change.writeTo(out);
    return out.writeList(deadlines, Deadline::writeDeadline).toByteArray();
  }
}
