package org.gareplay.protocol.record;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Names one segment of a live stream or of an uploaded clip. */
public record SegmentId(int streamId, int number) {
  public static final int MAX_NUMBER = 1 << 30;

  public static SegmentId readFrom(WireReader reader) {
    return new SegmentId(reader.readInt32(), reader.readInt32("segment number", 0, MAX_NUMBER));
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt32(streamId).writeInt32(number);
  }

  /** Returns whether this is an earlier segment of the same stream as {@code other}. */
  public boolean precedes(SegmentId other) {
    return streamId == other.streamId && number < other.number;
  }
}
