package org.gareplay.protocol.record;

import java.util.Collections;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What had been published at one match time. The origin's leader signs one every {@link
 * #INTERVAL_MS}, also while cameras are silent, and only after a majority has confirmed that it
 * still led at {@code timeMs}. Within a match, the highest {@code timeMs} holds.
 *
 * @param timeMs the match time; equal to the record's signing time
 * @param streams each stream of the directory that has a published segment
 * @param keyEpoch the newest content key that edges hand out; it may not be in use yet
 */
public record Timeline(long timeMs, int playoutDelayMs, List<Stream> streams, int keyEpoch)
    implements RecordBody {
  public static final int INTERVAL_MS = 100;

  /**
   * A phone follows a schedule for this long after its last confirmation, which exceeds a match.
   */
  public static final int MAX_AGE_MS = 12 * 3_600_000;

  static final int TYPE_CODE = 6;

  /** What a node assumes until it has received a timeline. */
  public static final Timeline EMPTY = new Timeline(0, 0, Collections.emptyList());

  /**
   * The progress and the schedule of one live stream. Number {@code n} stands for the capture
   * interval that starts at {@code epochMs + n * segmentMs}. The schedule changes only with the
   * stream's format, or moves earlier when a segment is ready before its interval ends.
   *
   * @param latestNumber the latest published segment
   * @param ended whether the feed ended with that segment; a restarted camera may continue it
   */
  public record Stream(int streamId, int latestNumber, boolean ended, long epochMs, int segmentMs) {
    /** Returns the end of the capture interval of {@code number}. */
    public long getScheduledEndMs(int number) {
      return epochMs + (number + 1L) * segmentMs;
    }

    /** Returns the number whose capture interval contains {@code timeMs}, or 0 before the first. */
    public int getNumberAt(long timeMs) {
      return (int) Math.max(0, Math.min(SegmentId.MAX_NUMBER, (timeMs - epochMs) / segmentMs));
    }
  }

  /** Describes a match without content keys. */
  public Timeline(long timeMs, int playoutDelayMs, List<Stream> streams) {
    this(timeMs, playoutDelayMs, streams, 0);
  }

  public @Nullable Stream findStream(int streamId) {
    return streams.stream().filter(stream -> stream.streamId == streamId).findFirst().orElse(null);
  }

  /**
   * Returns a lower bound on the deadline of {@code number}, if such a segment is ever published. A
   * number that was above {@code latestNumber} in an earlier timeline also has a deadline of at
   * least that timeline's time plus the playout delay.
   */
  public long getEarliestDeadlineMs(Stream stream, int number) {
    long scheduledEndMs = stream.getScheduledEndMs(number);
    return (number > stream.latestNumber ? Math.max(timeMs, scheduledEndMs) : scheduledEndMs)
        + playoutDelayMs;
  }

  static Timeline readFrom(WireReader reader, long timeMs) {
    return new Timeline(
        timeMs,
        reader.readInt32(),
        reader.readList(
            Directory.MAX_STREAM_COUNT,
            in ->
                new Stream(
                    in.readInt32(),
                    in.readInt32("latest number", 0, SegmentId.MAX_NUMBER),
                    in.readBoolean(),
                    in.readInt48(),
                    WireReader.checkRange(
                        "segment duration",
                        in.readUint16(),
                        StreamFormat.MIN_SEGMENT_MS,
                        StreamFormat.MAX_SEGMENT_MS))),
        reader.readUint16());
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeInt32(playoutDelayMs);
    writer.writeList(
        streams,
        (out, stream) ->
            out.writeInt32(stream.streamId)
                .writeInt32(stream.latestNumber)
                .writeBoolean(stream.ended)
                .writeInt48(stream.epochMs)
                .writeInt16(stream.segmentMs));
    writer.writeInt16(keyEpoch);
  }
}
