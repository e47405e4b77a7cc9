package org.gareplay.protocol.record;

import java.util.ArrayList;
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

  /** The shortest pause that is listed as a {@link Gap}; a jump of match time is twice as long. */
  public static final int MIN_GAP_MS = 300_000;

  /** With this many gaps in every stream, a timeline still fits in one record. */
  public static final int MAX_GAP_COUNT = 7;

  static final int TYPE_CODE = 6;

  private static final int ENDED_FLAG = 1;
  private static final int BACKLOG_FLAG = 2;
  private static final int GAP_COUNT_SHIFT = 2;

  /** What a node assumes until it has received a timeline. */
  public static final Timeline EMPTY = new Timeline(0, 0, Collections.emptyList());

  /** The unused numbers between two saved segments, both exclusive. */
  public record Gap(int previousNumber, int nextNumber) {}

  /**
   * The progress and the schedule of one live stream. Number {@code n} stands for the capture
   * interval that starts at {@code epochMs + n * segmentMs}. The schedule changes only with the
   * stream's format, or moves earlier when a segment is ready before its interval ends.
   *
   * @param latestNumber the latest published segment
   * @param ended whether the stream ended with that segment; a restarted camera may continue it
   * @param backlogNumber the first segment before its deadline that was published over half a
   *     playout delay behind the schedule, or {@link #NO_BACKLOG}
   * @param gaps the newest ranges of unused numbers that stand for {@link #MIN_GAP_MS} or more
   */
  public record Stream(
      int streamId,
      int latestNumber,
      boolean ended,
      long epochMs,
      int segmentMs,
      int backlogNumber,
      List<Gap> gaps) {
    public static final int NO_BACKLOG = Integer.MAX_VALUE;

    /** Describes a stream without a backlog or gaps. */
    public Stream(int streamId, int latestNumber, boolean ended, long epochMs, int segmentMs) {
      this(streamId, latestNumber, ended, epochMs, segmentMs, NO_BACKLOG, Collections.emptyList());
    }

    private static Stream readFrom(WireReader reader) {
      int streamId = reader.readInt32();
      int latestNumber = reader.readInt32("latest number", 0, SegmentId.MAX_NUMBER);
      int flags = reader.readUint8();
      long epochMs = reader.readInt48();
      int segmentMs =
          WireReader.checkRange(
              "segment duration",
              reader.readUint16(),
              StreamFormat.MIN_SEGMENT_MS,
              StreamFormat.MAX_SEGMENT_MS);
      int backlogNumber =
          (flags & BACKLOG_FLAG) == 0
              ? NO_BACKLOG
              : reader.readInt32("backlog number", 0, latestNumber);
      int gapCount = WireReader.checkRange("gap count", flags >> GAP_COUNT_SHIFT, 0, MAX_GAP_COUNT);
      List<Gap> gaps = new ArrayList<>(gapCount);
      while (gaps.size() < gapCount) {
        int previousNumber = reader.readInt32("number before a gap", 0, latestNumber);
        gaps.add(
            new Gap(
                previousNumber,
                reader.readInt32("number after a gap", previousNumber + 1, latestNumber)));
      }
      return new Stream(
          streamId,
          latestNumber,
          (flags & ENDED_FLAG) != 0,
          epochMs,
          segmentMs,
          backlogNumber,
          gaps);
    }

    private void writeTo(WireWriter writer) {
      boolean hasBacklog = backlogNumber != NO_BACKLOG;
      writer
          .writeInt32(streamId)
          .writeInt32(latestNumber)
          .writeInt8(
              (ended ? ENDED_FLAG : 0)
                  | (hasBacklog ? BACKLOG_FLAG : 0)
                  | (gaps.size() << GAP_COUNT_SHIFT))
          .writeInt48(epochMs)
          .writeInt16(segmentMs);
      if (hasBacklog) {
        writer.writeInt32(backlogNumber);
      }
      gaps.forEach(gap -> writer.writeInt32(gap.previousNumber).writeInt32(gap.nextNumber));
    }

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
    for (Stream stream : streams) {
      if (stream.streamId == streamId) {
        return stream;
      }
    }
    return null;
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
        reader.readList(Directory.MAX_STREAM_COUNT, Stream::readFrom),
        reader.readUint16());
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeInt32(playoutDelayMs);
    writer.writeList(streams, (out, stream) -> stream.writeTo(out));
    writer.writeInt16(keyEpoch);
  }
}
