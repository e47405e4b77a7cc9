package org.gareplay.protocol.record;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Names one rendition of one segment of a live stream or of an uploaded clip.
 *
 * @param number ascends within the stream; a live stream leaves out the numbers of a pause
 * @param rendition index into the stream's format; 0 is the top rendition
 */
public record SegmentId(int streamId, int number, int rendition) implements Comparable<SegmentId> {
  /** The rendition takes the remaining 3 bits of an int32. */
  private static final int NUMBER_BITS = 29;

  /** Lasts for 621 days of the shortest segments. */
  public static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;

  /** Names the top rendition. */
  public SegmentId(int streamId, int number) {
    this(streamId, number, 0);
  }

  public SegmentId withNumber(int newNumber) {
    return new SegmentId(streamId, newNumber, rendition);
  }

  public SegmentId withRendition(int newRendition) {
    return newRendition == rendition ? this : new SegmentId(streamId, number, newRendition);
  }

  /** Returns whether this is an earlier segment of the same stream, in any rendition. */
  public boolean precedes(SegmentId other) {
    return streamId == other.streamId && number < other.number;
  }

  /** Orders by stream, then number, then rendition. */
  @Override
  public int compareTo(SegmentId other) {
    if (streamId != other.streamId) {
      return Integer.compare(streamId, other.streamId);
    }
    return number != other.number ? number - other.number : rendition - other.rendition;
  }

  public static SegmentId readFrom(WireReader reader) {
    return fromBits(reader.readInt64());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt64(toBits());
  }

  static SegmentId fromBits(long bits) {
    return new SegmentId((int) (bits >> 32), (int) bits & MAX_NUMBER, (int) bits >>> NUMBER_BITS);
  }

  /** Returns the encoding, which identifies a segment whose fields are in range. */
  public long toBits() {
    return (long) streamId << 32 | (long) rendition << NUMBER_BITS | (number & MAX_NUMBER);
  }
}
