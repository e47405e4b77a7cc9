package org.gareplay.protocol.tower;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Segments of a clip that the edges of a zone stripe at a constant pace, in one rendition.
 *
 * @param endIndex the index after the last segment
 * @param startUs the match time at which the first segment's interval begins
 */
public record PushBatch(int firstIndex, int endIndex, int rendition, long startUs, int intervalUs) {
  /** The most batches that a message lists for one push. */
  public static final int MAX_COUNT = 8;

  static final int MAX_INDEX = ClipEntry.getMaxSegmentCount(StreamFormat.MIN_SEGMENT_MS);

  /** Returns when the interval of segment {@code index} begins. */
  public long getStartUs(int index) {
    return startUs + (long) (index - firstIndex) * intervalUs;
  }

  public long getEndUs() {
    return getStartUs(endIndex);
  }

  public boolean containsIndex(int index) {
    return index >= firstIndex && index < endIndex;
  }

  public static PushBatch readFrom(WireReader reader) {
    int firstIndex = reader.readUint16();
    int endIndex =
        WireReader.checkRange("endIndex", reader.readUint16(), firstIndex + 1, MAX_INDEX);
    int rendition =
        WireReader.checkRange(
            "rendition", reader.readUint8(), 0, StreamFormat.MAX_RENDITION_COUNT - 1);
    long startUs = reader.readInt64();
    if (startUs < 0 || startUs > Times.MAX_US) {
      throw new MalformedMessageException(
          "startUs is " + startUs + ", expected 0 to " + Times.MAX_US);
    }
    return new PushBatch(
        firstIndex, endIndex, rendition, startUs, reader.readInt32("intervalUs", 0, 1 << 24));
  }

  public static void writeTo(WireWriter writer, PushBatch batch) {
    writer
        .writeInt16(batch.firstIndex)
        .writeInt16(batch.endIndex)
        .writeInt8(batch.rendition)
        .writeInt64(batch.startUs)
        .writeInt32(batch.intervalUs);
  }
}
