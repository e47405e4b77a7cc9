package org.gareplay.player;

import java.util.List;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;

/**
 * A finished copy of the last seconds of one camera, which outlasts the live window.
 *
 * @param lastSegment the segment that was on the fan's screen
 * @param complete whether it has the whole duration without a gap, as the origin's cut does
 */
record InstantReplay(Playlist playlist, SegmentId lastSegment, int durationMs, boolean complete) {
  static final int DURATION_MS = 10_000;

  /**
   * Copies what a fan has just seen who plays {@code behindMs} before the end of {@code live}, from
   * the key frame before it.
   */
  static InstantReplay copyLatest(PlaylistSnapshot live, long behindMs) {
    PlaylistSnapshot seen = live.keepUntil(behindMs);
    Part last = seen.getLastPart();
    long startMs = last.getEndMs() - DURATION_MS;
    Part first =
        seen.findLastPart(
            part -> part.media().startsWithKeyFrame() && part.media().getStartMs() <= startMs);
    Playlist playlist = Playlist.createReplay(0);
    boolean started = false;
    for (Part part : seen.parts()) {
      started |= first == null ? part.media().startsWithKeyFrame() : part.equals(first);
      if (started) {
        playlist.addPart(part.media(), part.delivery());
      }
    }
    playlist.markEnded();
    List<Part> parts = playlist.getSnapshot().parts();
    boolean complete =
        first != null && parts.stream().skip(1).noneMatch(part -> part.delivery().resumed());
    return new InstantReplay(
        playlist, last.delivery().source(), Part.sumDurationsMs(parts), complete);
  }

  /** Returns the offset in {@code clip} of the seconds that end with segment {@code lastNumber}. */
  static int findStartMs(ClipEntry clip, long lastNumber) {
    int endMs = 0;
    for (int index = 0;
        index < clip.getSegmentCount() && clip.getSegment(index).number() <= lastNumber;
        index++) {
      endMs += clip.format().segmentMs();
    }
    return Math.max(clip.inMs(), Math.min(endMs, clip.outMs()) - DURATION_MS);
  }
}
