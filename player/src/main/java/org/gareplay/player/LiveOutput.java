package org.gareplay.player;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Segment;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * Turns a phone's outcomes into one gapless playlist. Players stall on missing video, so every
 * outcome becomes an ordinary part. Numbers without an outcome take no time. Not thread-safe.
 */
final class LiveOutput {
  /** HLS segments stay available for one playlist duration after they leave the playlist. */
  private static final int RETAINED_MS = 2 * HlsFormatter.LISTED_DURATION_MS;

  /** The latest part, with the camera's timestamps. */
  private record Previous(
      String stream, int number, Outcome outcome, Segment segment, long endDateMs) {}

  private final Playlist playlist;
  private final HlsOutput hls;
  private @Nullable Previous previous;

  /** Numbers the parts from {@code nowMs}, so that their numbers also rise across restarts. */
  LiveOutput(long nowMs, LongSupplier monotonicClockMs) {
    long firstNumber = nowMs / StreamFormat.MIN_SEGMENT_MS;
    playlist = new Playlist(RETAINED_MS, firstNumber);
    hls = new HlsOutput(new Playlist(RETAINED_MS, firstNumber), monotonicClockMs);
  }

  HlsOutput getHlsOutput() {
    return hls;
  }

  Playlist getPlaylist() {
    return playlist;
  }

  /**
   * Returns the listed video, or null for a skip before the first picture of the stream.
   *
   * @throws MalformedMediaException if {@code bytes} is not video, or precedes the first key frame
   */
  @Nullable Segment addOutcome(
      Directory.Entry entry, int number, Outcome outcome, byte[] bytes, int playoutDelayMs) {
    String stream = entry.name();
    int segmentMs = entry.format().segmentMs();
    Previous last = previous != null && previous.stream.equals(stream) ? previous : null;
    Segment predecessor = last == null ? null : last.segment;
    Segment segment =
        switch (outcome) {
          case FULL, REDUCED -> Segment.parse(bytes, predecessor);
          case KEY_ONLY -> Segment.fromKeyLayer(bytes, predecessor);
          case SKIPPED -> predecessor == null ? null : holdPicture(predecessor, segmentMs);
        };
    if (segment == null) {
      return null;
    }
    long nowMs = System.currentTimeMillis();
    long startDateMs = nowMs - segment.getDurationMs();
    boolean resumed =
        last == null || number != last.number + 1 || !segment.isContinuationOf(last.segment);
    if (previous != null) {
      startDateMs = resumed ? Math.max(startDateMs, previous.endDateMs) : previous.endDateMs;
    }
    Part part =
        playlist.addPart(
            segment,
            new Part.Delivery(
                stream, new SegmentId(entry.streamId(), number), outcome, resumed, startDateMs));
    hls.addPart(part, segmentMs + playoutDelayMs);
    previous =
        new Previous(stream, number, outcome, segment, startDateMs + segment.getDurationMs());
    return segment;
  }

  /** Returns a segment that starts at the in point of {@code clip}, if that has just played. */
  @Nullable Segment findInPoint(ClipEntry clip) {
    PlaylistSnapshot snapshot = playlist.getSnapshot();
    List<Segment> preroll = new ArrayList<>();
    int inMs = clip.inMs();
    for (int index = 0; index < clip.getSegmentCount(); index++) {
      SegmentId id = clip.getSegment(index);
      Part part = snapshot.findLastPart(other -> other.delivery().source().equals(id));
      if (part == null
          || !part.delivery().outcome().isWhole()
          || (index == 0 && !part.media().startsWithKeyFrame())) {
        return null;
      }
      if (inMs < part.media().getDurationMs()) {
        return part.media().trimStart(preroll, inMs);
      }
      preroll.add(part.media());
      inMs -= part.media().getDurationMs();
    }
    return null;
  }

  /** Drops the video of {@code stream}. */
  void discardStream(String stream) {
    playlist.removeStream(stream);
    hls.discardStream(stream);
    if (previous != null && previous.stream.equals(stream)) {
      previous = null;
    }
  }

  /** Repeats the last picture, or the last key frame where a player must be able to join. */
  private Segment holdPicture(Segment predecessor, int durationMs) {
    return playlist.isAtSegmentStart(durationMs)
        ? predecessor.createFiller(durationMs)
        : predecessor.createFreeze(durationMs);
  }
}
