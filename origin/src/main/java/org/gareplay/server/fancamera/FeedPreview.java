package org.gareplay.server.fancamera;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;

/** Keeps a feed's latest segments for the operator. One thread adds; any thread may read. */
public final class FeedPreview {
  private static final int SEGMENT_COUNT = 3;

  /** The latest complete segments, oldest first, and when the last of them ended. */
  public record RecentVideo(List<byte[]> segments, long endedAtNs) {
    public byte[] getLatestSegment() {
      return segments.get(segments.size() - 1);
    }

    public long getAgeMs() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - endedAtNs);
    }
  }

  private final ByteArrayOutputStream openSegment = new ByteArrayOutputStream();
  private volatile RecentVideo recentVideo = new RecentVideo(List.of(), 0);

  FeedPreview() {}

  void addChunk(LayerChunk chunk) {
    openSegment.writeBytes(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()));
    if (chunk.endOfSegment()) {
      List<byte[]> segments = new ArrayList<>(recentVideo.segments());
      segments.add(openSegment.toByteArray());
      if (segments.size() > SEGMENT_COUNT) {
        segments.remove(0);
      }
      recentVideo = new RecentVideo(segments, System.nanoTime());
      openSegment.reset();
    }
  }

  RecentVideo getRecentVideo() {
    return recentVideo;
  }
}
