package org.gareplay.server.origin.entry;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.Names;

/**
 * A normalised video file to store as a clip; each element of {@code segments} is a whole segment.
 */
public record Upload(
    String name,
    String title,
    int phoneId,
    Clip.State state,
    StreamFormat format,
    List<CaptureChunk> segments) {
  /** Live video may wait for one batch, as for one piece of a recording. */
  private static final int BATCH_BYTES = RecordingChange.AddPiece.MAX_BYTES;

  public Upload {
    Names.checkClipName(name);
    Names.checkTitle(title);
    int maxCount = ClipEntry.getMaxSegmentCount(format.segmentMs());
    if (segments.isEmpty() || segments.size() > maxCount) {
      throw new IllegalArgumentException(
          "clip has " + segments.size() + " segments, expected 1 to " + maxCount);
    }
    if (!segments.get(0).keyFrame() || !segments.stream().allMatch(CaptureChunk::isEndOfSegment)) {
      throw new IllegalArgumentException(
          "clip must consist of whole segments, the first with a key frame");
    }
  }

  /** Reads each element of {@link #segments} only when the iterator reaches its command. */
  public Iterator<Command> createCommands(int streamId, long createdAtMs) {
    return createCommands(streamId, createdAtMs, Command.StoreSegments.UNCLAIMED);
  }

  /** Like {@link #createCommands(int, long)}, for the claim of a fan's upload. */
  public Iterator<Command> createClaimedCommands(int streamId, long createdAtMs) {
    return createCommands(streamId, createdAtMs, name);
  }

  private Iterator<Command> createCommands(int streamId, long createdAtMs, String claimedName) {
    int count = segments.size();
    int durationMs = segments.stream().mapToInt(CaptureChunk::getDurationMs).sum();
    Clip.Content content =
        new Clip.Content(streamId, format, List.of(new ClipEntry.Run(0, count)), durationMs);
    Clip clip = new Clip(name, title, Clip.Kind.UPLOAD, state, phoneId, createdAtMs, content);
    return new Iterator<>() {
      private int nextNumber;

      @Override
      public boolean hasNext() {
        return nextNumber <= count;
      }

      @Override
      public Command next() {
        if (nextNumber >= count) {
          Objects.checkIndex(nextNumber++, count + 1);
          return new Command.AddClip(clip);
        }
        SegmentId first = new SegmentId(streamId, nextNumber);
        List<CaptureChunk> batch = readBatch(nextNumber);
        nextNumber += batch.size();
        return new Command.StoreSegments(first, nextNumber == count, format, batch, claimedName);
      }
    };
  }

  /** The segments of one command share its syncs and round trips. */
  private List<CaptureChunk> readBatch(int firstNumber) {
    List<CaptureChunk> batch = new ArrayList<>();
    int endNumber =
        Math.min(segments.size(), firstNumber + Command.StoreSegments.MAX_SEGMENT_COUNT);
    long byteCount = 0;
    for (int number = firstNumber; number < endNumber && byteCount < BATCH_BYTES; number++) {
      CaptureChunk segment = segments.get(number);
      batch.add(segment);
      byteCount += segment.getByteCount();
    }
    return batch;
  }
}
