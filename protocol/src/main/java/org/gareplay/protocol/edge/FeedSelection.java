package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The live video that the origin pushes to an edge. The edge fetches any other on demand.
 *
 * @param complete whether it is all renditions of all streams
 * @param masksByStreamId bit {@code i} selects rendition {@code i}. If the first stream of the
 *     directory is absent, all its renditions are selected, so that a new edge serves it at once.
 */
public record FeedSelection(boolean complete, Map<Integer, Integer> masksByStreamId) {
  public static final FeedSelection ALL = new FeedSelection(true, Collections.emptyMap());
  public static final FeedSelection MAIN_STREAM = new FeedSelection(false, Collections.emptyMap());

  private static final int ALL_RENDITIONS = 0xff;

  private int getMask(Directory directory, int streamId) {
    Integer mask = masksByStreamId.get(streamId);
    if (mask != null) {
      return mask;
    }
    return complete || directory.getRank(streamId) == 0 ? ALL_RENDITIONS : 0;
  }

  public boolean containsStream(Directory directory, int streamId) {
    return getMask(directory, streamId) != 0;
  }

  public boolean containsSegment(Directory directory, SegmentId segment) {
    return (getMask(directory, segment.streamId()) >> segment.rendition() & 1) != 0;
  }

  /** Returns whether this selection has a rendition that {@code previous} lacks. */
  public boolean exceedsSelection(Directory directory, FeedSelection previous) {
    return directory.streams().stream()
        .map(Directory.Entry::streamId)
        .anyMatch(id -> (getMask(directory, id) & ~previous.getMask(directory, id)) != 0);
  }

  public static FeedSelection readFrom(WireReader reader) {
    boolean complete = reader.readBoolean();
    Map<Integer, Integer> masks = new TreeMap<>();
    for (int[] entry :
        reader.readList(
            Directory.MAX_STREAM_COUNT, in -> new int[] {in.readInt32(), in.readUint8()})) {
      masks.put(entry[0], entry[1]);
    }
    return new FeedSelection(complete, masks);
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer
        .writeBoolean(complete)
        .writeList(
            new ArrayList<>(masksByStreamId.entrySet()),
            (out, entry) -> out.writeInt32(entry.getKey()).writeInt8(entry.getValue()));
  }
}
