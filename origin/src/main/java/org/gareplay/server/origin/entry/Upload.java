package org.gareplay.server.origin.entry;

import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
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
    int count = segments.size();
    int durationMs = segments.stream().mapToInt(CaptureChunk::getDurationMs).sum();
    Clip.Content content =
        new Clip.Content(streamId, format, List.of(new ClipEntry.Run(0, count)), durationMs);
    Clip clip = new Clip(name, title, Clip.Kind.UPLOAD, state, phoneId, createdAtMs, content);
    return IntStream.rangeClosed(0, count)
        .<Command>mapToObj(
            number ->
                number == count
                    ? new Command.AddClip(clip)
                    : new Command.StoreSegment(
                        new SegmentId(streamId, number),
                        number == count - 1,
                        format,
                        segments.get(number)))
        .iterator();
  }
}
