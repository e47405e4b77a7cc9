package org.gareplay.server.message;

import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The deadline that a leader signed for a live segment. */
public record SegmentDeadline(SegmentId segment, long deadlineMs) {
  public static SegmentDeadline readFrom(WireReader in) {
    return new SegmentDeadline(SegmentId.readFrom(in), in.readInt64());
  }

  public static void writeDeadline(WireWriter out, SegmentDeadline deadline) {
    deadline.segment.writeTo(out).writeInt64(deadline.deadlineMs);
  }
}
