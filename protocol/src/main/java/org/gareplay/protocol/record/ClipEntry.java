package org.gareplay.protocol.record;

import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * One change to the clip catalogue: a replay as a signed list of segment hashes, or its withdrawal.
 * For each {@code name}, the entry with the highest {@code sequence} holds.
 *
 * @param sequence position in the catalogue log of the match: 1, 2, 3 and so on without gaps
 */
public record ClipEntry(
    long matchId,
    int sequence,
    String name,
    String title,
    boolean withdrawn,
    int durationMs,
    SegmentId firstSegment,
    List<Sha256> segmentHashes)
    implements RecordBody {
  public static final int MAX_SEGMENT_COUNT = 32;
  public static final int MAX_TITLE_BYTES = 200;
  static final int TYPE_CODE = 4;

  /** Phones keep up with this many of the newest entries, and look up older clips by name. */
  public static final int SYNCHRONISED_COUNT = 64;

  public SegmentId getSegment(int index) {
    return new SegmentId(firstSegment.streamId(), firstSegment.number() + index);
  }

  static ClipEntry readFrom(WireReader reader) {
    return new ClipEntry(
        reader.readInt64(),
        reader.readInt32("clip sequence", 1, 1 << 24),
        reader.readString(),
        reader.readString(),
        reader.readBoolean(),
        reader.readInt32(),
        SegmentId.readFrom(reader),
        reader.readList(MAX_SEGMENT_COUNT, Sha256::readFrom));
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeInt64(matchId).writeInt32(sequence).writeString(name).writeString(title);
    writer.writeBoolean(withdrawn).writeInt32(durationMs);
    firstSegment.writeTo(writer).writeList(segmentHashes, (out, hash) -> hash.writeTo(out));
  }
}
