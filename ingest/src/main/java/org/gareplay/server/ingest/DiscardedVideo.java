package org.gareplay.server.ingest;

/** Pictures that a camera has received and not returned. */
public record DiscardedVideo(long frameCount, long durationUs) {
  public static final DiscardedVideo NONE = new DiscardedVideo(0, 0);

  DiscardedVideo addVideo(DiscardedVideo other) {
    return new DiscardedVideo(frameCount + other.frameCount, durationUs + other.durationUs);
  }
}
