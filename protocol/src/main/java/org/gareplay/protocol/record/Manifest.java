package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Publishes a saved segment. Times are on the origin's clock.
 *
 * @param capturedAtMs end of capture; no later segment of the stream is published before this time
 *     plus its own duration
 * @param deadlineMs publication plus the playout delay, or 0 for a segment of an uploaded clip
 * @param last whether the feed ended with this segment; a restarted camera may continue it
 */
public record Manifest(
    SegmentId segment,
    int durationMs,
    long capturedAtMs,
    long deadlineMs,
    boolean last,
    Sha256 sha256,
    Sha256 keySha256,
    List<GenerationInfo> generations)
    implements RecordBody {
  public static final int NOMINAL_DURATION_MS = 2000;
  public static final int MAX_GENERATION_COUNT = 60;
  static final int TYPE_CODE = 2;

  static Manifest readFrom(WireReader reader) {
    SegmentId segment = SegmentId.readFrom(reader);
    int count =
        WireReader.checkRange("generation count", reader.readUint8(), 1, MAX_GENERATION_COUNT);
    List<GenerationInfo> generations = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      generations.add(GenerationInfo.readFrom(reader, segment, index));
    }
    return new Manifest(
        segment,
        reader.readUint16(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readBoolean(),
        Sha256.readFrom(reader),
        Sha256.readFrom(reader),
        generations);
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    segment.writeTo(writer).writeInt8(generations.size());
    generations.forEach(generation -> generation.writeTo(writer));
    writer
        .writeInt16(durationMs)
        .writeInt64(capturedAtMs)
        .writeInt64(deadlineMs)
        .writeBoolean(last);
    keySha256.writeTo(sha256.writeTo(writer));
  }
}
