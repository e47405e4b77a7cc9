package org.gareplay.protocol.record;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Authenticates a generation that leaves the origin before its segment is published.
 *
 * @param keyFrame whether the generation's segment starts with a key frame
 * @param segmentComplete whether the segment's capture has ended, so that the manifest follows
 *     after one commit and a broadcast of this record gains nothing
 */
public record GenerationAnnouncement(
    GenerationInfo generation, boolean keyFrame, boolean segmentComplete) implements RecordBody {
  static final int TYPE_CODE = 1;

  public GenerationAnnouncement(GenerationInfo generation) {
    this(generation, true, false);
  }

  static GenerationAnnouncement readFrom(WireReader reader) {
    SegmentId segment = SegmentId.readFrom(reader);
    int index =
        WireReader.checkRange(
            "generation index", reader.readUint8(), 0, Manifest.MAX_GENERATION_COUNT - 1);
    return new GenerationAnnouncement(
        GenerationInfo.readFrom(reader, segment, index),
        reader.readBoolean(),
        reader.readBoolean());
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    generation.writeTo(generation.segment().writeTo(writer).writeInt8(generation.index()));
    writer.writeBoolean(keyFrame).writeBoolean(segmentComplete);
  }
}
