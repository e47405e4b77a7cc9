package org.gareplay.player;

import java.util.Map;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** The pictures at the in points of recent clips, as MP4 files. Not thread-safe. */
final class ClipThumbnails {
  private static final int MAX_COUNT = 64;

  /** A thumbnail between key frames includes the frames that it depends on. */
  private static final int MAX_CLIP_BYTES = 16 << 20;

  private record InPoint(SegmentId firstSegment, int inMs) {
    InPoint(ClipEntry clip) {
      this(clip.firstSegment(), clip.inMs());
    }
  }

  private final Map<SegmentId, byte[]> liveThumbnails = new LruMap<>(MAX_COUNT);
  private final Map<InPoint, byte[]> clipThumbnails = new LruMap<>(MAX_COUNT);

  void addLiveKeyFrame(SegmentId id, Segment segment) {
    liveThumbnails.put(id, segment.createThumbnail());
  }

  /** Keeps the first live key frame from the in point of {@code clip} to its out point, if any. */
  void retainLiveKeyFrame(ClipEntry clip) {
    int segmentMs = clip.format().segmentMs();
    // A failing camera shortens segments, so each one may start this much before its nominal time.
    int shortfallMs = Math.max(0, clip.getSegmentCount() * segmentMs - clip.durationMs());
    for (int index = 0; index < clip.getSegmentCount(); index++) {
      int startMs = index * segmentMs;
      boolean inRange = Math.max(0, startMs - shortfallMs) >= clip.inMs() && startMs < clip.outMs();
      byte[] keyFrame = inRange ? liveThumbnails.get(clip.getSegment(index)) : null;
      if (keyFrame != null) {
        clipThumbnails.putIfAbsent(new InPoint(clip), keyFrame);
        return;
      }
    }
  }

  /** {@code segment} starts at the in point of {@code clip}. */
  void addThumbnail(ClipEntry clip, Segment segment) {
    clipThumbnails.put(new InPoint(clip), segment.createThumbnail());
    while (clipThumbnails.values().stream().mapToLong(bytes -> bytes.length).sum()
        > MAX_CLIP_BYTES) {
      clipThumbnails.remove(clipThumbnails.keySet().iterator().next());
    }
  }

  byte @Nullable [] findThumbnail(ClipEntry clip) {
    return clipThumbnails.get(new InPoint(clip));
  }

  void removeAllThumbnails() {
    liveThumbnails.clear();
    clipThumbnails.clear();
  }
}
