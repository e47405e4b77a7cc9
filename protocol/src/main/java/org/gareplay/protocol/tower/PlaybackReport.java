package org.gareplay.protocol.tower;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a phone has played since its previous report. It serves the operator's figures only.
 *
 * @param streamId the stream that the application subscribes to now, even if it is stopped, or 0
 * @param playedStreamId the stream of the outcomes, which is another one after a switch
 * @param outcomeCounts the numbers of full, reduced, key-only and skipped segments
 * @param playedBytes the summed size of the full and reduced segments
 * @param delayMs the mean time from the start of their capture to the outcome, without the skipped
 * @param clipSequences the catalogue entry of each replay that has started
 * @param earlierUnconfirmed whether the phone has sent an earlier report that it may still repeat
 */
public record PlaybackReport(
    int streamId,
    int playedStreamId,
    List<Integer> outcomeCounts,
    int playedBytes,
    int delayMs,
    List<Integer> clipSequences,
    boolean earlierUnconfirmed) {
  public static final PlaybackReport NONE = new PlaybackReport(0, Collections.emptyList(), 0);

  /**
   * A phone repeats an unconfirmed report after this time on its clock. It outlasts any queue on
   * the tower, so that few reports are repeated needlessly.
   */
  public static final long CONFIRMATION_TIMEOUT_US = 15_000_000;

  public static final int MAX_DELAY_MS = 0xffff;
  public static final int MAX_CLIP_COUNT = 8;

  private static final int SWITCHED_FLAG = 1;
  private static final int UNCONFIRMED_FLAG = 2;
  private static final int CLIPS_FLAG = 4;

  public PlaybackReport(
      int streamId, int playedStreamId, List<Integer> outcomeCounts, int playedBytes) {
    this(
        streamId,
        playedStreamId,
        outcomeCounts,
        playedBytes,
        0,
        Collections.emptyList(),
        /* earlierUnconfirmed= */ false);
  }

  public PlaybackReport(int streamId, List<Integer> outcomeCounts, int playedBytes) {
    this(streamId, streamId, outcomeCounts, playedBytes);
  }

  public static PlaybackReport readFrom(WireReader reader) {
    int streamId = reader.readInt32();
    int flags =
        WireReader.checkRange(
            "playback flags", reader.readUint8(), 0, SWITCHED_FLAG | UNCONFIRMED_FLAG | CLIPS_FLAG);
    int playedStreamId = (flags & SWITCHED_FLAG) != 0 ? reader.readInt32() : streamId;
    List<Integer> counts = new ArrayList<>();
    for (int count = WireReader.checkRange("outcome count", reader.readUint8(), 0, 4);
        count > 0;
        count--) {
      counts.add(reader.readUint8());
    }
    return new PlaybackReport(
        streamId,
        playedStreamId,
        counts,
        reader.readInt32(),
        reader.readUint16(),
        (flags & CLIPS_FLAG) == 0
            ? Collections.emptyList()
            : reader.readList(MAX_CLIP_COUNT, WireReader::readInt32),
        (flags & UNCONFIRMED_FLAG) != 0);
  }

  public PlaybackReport withEarlierUnconfirmed() {
    return new PlaybackReport(
        streamId,
        playedStreamId,
        outcomeCounts,
        playedBytes,
        delayMs,
        clipSequences,
        /* earlierUnconfirmed= */ true);
  }

  public boolean hasOutcomes() {
    return outcomeCounts.stream().anyMatch(count -> count > 0);
  }

  public boolean isEmpty() {
    return !hasOutcomes() && clipSequences.isEmpty();
  }

  public WireWriter writeTo(WireWriter writer) {
    writer
        .writeInt32(streamId)
        .writeInt8(
            (playedStreamId == streamId ? 0 : SWITCHED_FLAG)
                | (earlierUnconfirmed ? UNCONFIRMED_FLAG : 0)
                | (clipSequences.isEmpty() ? 0 : CLIPS_FLAG));
    if (playedStreamId != streamId) {
      writer.writeInt32(playedStreamId);
    }
    writer.writeInt8(outcomeCounts.size());
    outcomeCounts.forEach(writer::writeInt8);
    writer.writeInt32(playedBytes).writeInt16(delayMs);
    return clipSequences.isEmpty()
        ? writer
        : writer.writeList(clipSequences, WireWriter::writeInt32);
  }
}
