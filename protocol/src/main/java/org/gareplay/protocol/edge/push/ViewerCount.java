package org.gareplay.protocol.edge.push;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The phones of one block that lack the same range of a clip.
 *
 * @param endIndex the index after the last segment that they lack
 * @param waitingCount those that have requested the clip
 * @param recentCount the part of {@code waitingCount} that has done so within the last second
 * @param otherAngleCount those that have requested another angle of its moment
 */
record ViewerCount(
    int block,
    int clipId,
    int firstIndex,
    int endIndex,
    int waitingCount,
    int recentCount,
    int otherAngleCount) {
  boolean containsIndex(int index) {
    return index >= firstIndex && index < endIndex;
  }

  ViewerCount withCounts(int waiting, int recent, int otherAngle) {
    return new ViewerCount(block, clipId, firstIndex, endIndex, waiting, recent, otherAngle);
  }

  ViewerCount addCounts(ViewerCount other) {
    return withCounts(
        waitingCount + other.waitingCount,
        recentCount + other.recentCount,
        otherAngleCount + other.otherAngleCount);
  }

  static ViewerCount readFrom(WireReader reader) {
    return new ViewerCount(
        reader.readUint16(),
        reader.readInt32(),
        reader.readUint16(),
        reader.readUint16(),
        reader.readUint16(),
        reader.readUint16(),
        reader.readUint16());
  }

  static void writeTo(WireWriter writer, ViewerCount count) {
    writer
        .writeInt16(count.block)
        .writeInt32(count.clipId)
        .writeInt16(count.firstIndex)
        .writeInt16(count.endIndex)
        .writeInt16(count.waitingCount)
        .writeInt16(count.recentCount)
        .writeInt16(count.otherAngleCount);
  }
}
