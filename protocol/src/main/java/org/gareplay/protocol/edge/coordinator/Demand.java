package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The capacity that one camera or pushed clip can use.
 *
 * @param id names the camera or the push at all edges
 * @param renditionKbps the bitrate at which each rendition would be sent, highest first; not empty
 * @param audience the phones that watch it, or are expected to
 * @param floorKbps the bitrate that it gets before the rest is divided by utility; at 0, it may get
 *     nothing
 */
public record Demand(int id, List<Integer> renditionKbps, int audience, int floorKbps) {
  /** The most pushed clips that one block reports, and that one zone carries. */
  public static final int MAX_CLIP_COUNT = 16;

  /** Returns the bitrate of {@code rendition}; 0 for {@link UtilityAllocator#DECLINED}. */
  public int getKbps(int rendition) {
    return rendition == UtilityAllocator.DECLINED ? 0 : renditionKbps.get(rendition);
  }

  static Demand readFrom(WireReader reader) {
    int id = reader.readInt32();
    List<Integer> renditionKbps =
        reader.readList(
            StreamFormat.MAX_RENDITION_COUNT,
            in -> in.readInt32("rendition bitrate", 1, Integer.MAX_VALUE));
    WireReader.checkRange("rendition count", renditionKbps.size(), 1, Integer.MAX_VALUE);
    return new Demand(id, renditionKbps, reader.readUint16(), reader.readInt32());
  }

  static void writeTo(WireWriter writer, Demand demand) {
    writer
        .writeInt32(demand.id)
        .writeList(demand.renditionKbps, WireWriter::writeInt32)
        .writeInt16(demand.audience)
        .writeInt32(demand.floorKbps);
  }
}
