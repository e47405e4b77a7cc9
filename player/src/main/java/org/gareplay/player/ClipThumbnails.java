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

  private final Map<InPoint, byte[]> liveThumbnails = new LruMap<>(MAX_COUNT);
  private final Map<InPoint, byte[]> clipThumbnails = new LruMap<>(MAX_COUNT);

  void addLiveKeyFrame(SegmentId id, Segment segment) {
    liveThumbnails.put(new InPoint(id, 0), segment.createThumbnail());
  }

  /** Keeps the live key frame at the in point of {@code clip}, if there is one. */
  void retainLiveKeyFrame(ClipEntry clip) {
    clipThumbnails.computeIfAbsent(new InPoint(clip), liveThumbnails::get);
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
