package org.gareplay.server.origin.entry;

import static org.gareplay.server.storage.Varints.readVarint;
import static org.gareplay.server.storage.Varints.writeVarint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the entries that hold only a live segment and deadlines, which are nearly all. A summary
 * lacks the segment's renditions and nonce, which only the log is asked for, and stores the rest as
 * differences within its block.
 */
public final class EntrySummaries implements ReplicatedLog.SummaryCodec {
  private static final int HAS_SEGMENT = 1;
  private static final int HAS_SOURCE = 2;
  private static final int KEY_FRAME = 4;
  private static final int LAST = 8;
  private static final int TIME_ESTIMATED = 16;
  private static final int HAS_DELAY = 32;
  private static final int HAS_DISCONTINUITY = 64;

  /** Applies an entry to the match. */
  public interface EntryConsumer {
    void applyEntry(int index, MatchEntry entry);
  }

  /** The fields that rarely change within a stream. */
  private record Source(StreamFormat format, Manifest.Encryption encryption, long publisherId) {}

  private static final class Stream {
    @Nullable Source source;
    int number;
    long epochMs;
  }

  private final EntryConsumer consumer;
  private final Map<Integer, Stream> streamsById = new HashMap<>();
  private long timeMs;
  private long wallOffsetMs;

  public EntrySummaries(EntryConsumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public boolean writeSummary(byte[] payload, WireWriter out) {
    if (!MatchEntry.hasVersion(payload)) {
      return false;
    }
    MatchEntry entry = MatchEntry.parseVersionedEntry(payload);
    Change change = entry.change();
    SavedSegment segment = change.segment();
    if (!change.hasAtMostSegment()
        || (segment == null ? change.requestId() != 0 : !segment.live())
        || !entry.peaks().isEmpty()
        || entry.withheld() != null) {
      return false;
    }
    writeVarint(out, entry.timeMs() - timeMs);
    writeVarint(out, entry.wallOffsetMs() - wallOffsetMs);
    timeMs = entry.timeMs();
    wallOffsetMs = entry.wallOffsetMs();
    if (segment == null) {
      out.writeInt8(0);
    } else {
      writeSegment(out, segment);
      out.writeInt64(change.requestId());
    }
    writeVarint(out, entry.deadlines().size());
    for (SegmentDeadline deadline : entry.deadlines()) {
      deadline.segment().writeTo(out);
      writeVarint(out, deadline.deadlineMs() - timeMs);
    }
    return true;
  }

  private void writeSegment(WireWriter out, SavedSegment segment) {
    Stream stream = streamsById.computeIfAbsent(segment.streamId(), id -> new Stream());
    int keyEpoch = segment.encryption().keyEpoch();
    Source source =
        new Source(segment.format(), new Manifest.Encryption(keyEpoch, 0), segment.publisherId());
    boolean changed = !source.equals(stream.source);
    PictureTiming timing = segment.timing();
    out.writeInt8(
        HAS_SEGMENT
            | (changed ? HAS_SOURCE : 0)
            | (segment.keyFrame() ? KEY_FRAME : 0)
            | (segment.last() ? LAST : 0)
            | (segment.timeEstimated() ? TIME_ESTIMATED : 0)
            | (timing.discontinuity() != null
                ? HAS_DISCONTINUITY
                : timing.delayMs() != 0 ? HAS_DELAY : 0));
    out.writeInt32(segment.streamId());
    if (changed) {
      StreamFormats.writeFormat(out, source.format)
          .writeInt16(keyEpoch)
          .writeInt64(source.publisherId);
    }
    CaptureInterval interval = segment.interval();
    writeVarint(out, interval.previousNumber() - stream.number);
    writeVarint(out, interval.number() - interval.previousNumber());
    writeVarint(out, interval.epochMs() - stream.epochMs);
    writeVarint(out, segment.durationMs() - interval.segmentMs());
    writeVarint(out, segment.capturedAtMs() - timeMs);
    if (timing.discontinuity() != null) {
      timing.writeTo(out);
    } else if (timing.delayMs() != 0) {
      writeVarint(out, timing.delayMs());
    }
    stream.source = source;
    stream.number = interval.number();
    stream.epochMs = interval.epochMs();
  }

  @Override
  public void applySummary(int index, WireReader in) {
    timeMs += readVarint(in);
    wallOffsetMs += readVarint(in);
    int flags = in.readUint8();
    Change change = Change.NONE;
    if ((flags & HAS_SEGMENT) != 0) {
      SavedSegment segment = readSegment(in, flags);
      change = new Change(in.readInt64(), segment);
    }
    int deadlineCount = (int) readVarint(in);
    List<SegmentDeadline> deadlines = new ArrayList<>(deadlineCount);
    while (deadlines.size() < deadlineCount) {
      deadlines.add(new SegmentDeadline(SegmentId.readFrom(in), timeMs + readVarint(in)));
    }
    consumer.applyEntry(
        index, new MatchEntry(timeMs, wallOffsetMs, change, deadlines, List.of(), null));
  }

  private SavedSegment readSegment(WireReader in, int flags) {
    int streamId = in.readInt32();
    Stream stream = streamsById.computeIfAbsent(streamId, id -> new Stream());
    if ((flags & HAS_SOURCE) != 0) {
      stream.source =
          new Source(
              StreamFormats.readFormat(in),
              new Manifest.Encryption(in.readUint16(), 0),
              in.readInt64());
    }
    Source source = Objects.requireNonNull(stream.source);
    int segmentMs = source.format.segmentMs();
    int previousNumber = stream.number + (int) readVarint(in);
    stream.number = previousNumber + (int) readVarint(in);
    stream.epochMs += readVarint(in);
    return new SavedSegment(
        streamId,
        new CaptureInterval(stream.number, previousNumber, stream.epochMs, segmentMs),
        source.format,
        /* live= */ true,
        (flags & KEY_FRAME) != 0,
        (flags & LAST) != 0,
        segmentMs + (int) readVarint(in),
        timeMs + readVarint(in),
        source.encryption,
        List.of(),
        source.publisherId,
        (flags & TIME_ESTIMATED) != 0,
        readTiming(in, flags));
  }

  private static PictureTiming readTiming(WireReader in, int flags) {
    if ((flags & HAS_DISCONTINUITY) != 0) {
      return PictureTiming.readFrom(in);
    }
    return (flags & HAS_DELAY) != 0
        ? new PictureTiming((int) readVarint(in), null)
        : PictureTiming.NONE;
  }
}
