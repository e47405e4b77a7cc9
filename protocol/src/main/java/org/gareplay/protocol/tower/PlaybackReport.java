package org.gareplay.protocol.tower;

import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a phone has played since its previous report. It serves the operator's figures only.
 *
 * @param streamId the stream that the application subscribes to now, even if it is stopped, or 0
 * @param outcomeCounts the numbers of full, reduced, key-only and skipped segments
 * @param playedBytes the summed size of the full and reduced segments
 */
public record PlaybackReport(int streamId, List<Integer> outcomeCounts, int playedBytes) {
  public static final PlaybackReport NONE = new PlaybackReport(0, Collections.emptyList(), 0);

  public static PlaybackReport readFrom(WireReader reader) {
    return new PlaybackReport(
        reader.readInt32(), reader.readList(4, WireReader::readUint8), reader.readInt32());
  }

  public boolean hasOutcomes() {
    return outcomeCounts.stream().anyMatch(count -> count > 0);
  }

  /**
   * Returns this report under the stream that its outcomes belong to. A phone reports as soon as it
   * switches streams, so that is the stream of its previous report, unless {@code previousStreamId}
   * is 0.
   */
  public PlaybackReport assignToPlayedStream(int previousStreamId) {
    return previousStreamId == 0
        ? this
        : new PlaybackReport(previousStreamId, outcomeCounts, playedBytes);
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer
        .writeInt32(streamId)
        .writeList(outcomeCounts, WireWriter::writeInt8)
        .writeInt32(playedBytes);
  }
}
