package org.gareplay.emulator.history;

/** Names one segment of a live stream or of a clip. */
public record SegmentKey(HistoryEvent.Source source, int segment) {
  public static SegmentKey ofStream(String stream, int segment) {
    return new SegmentKey(HistoryEvent.Source.ofStream(stream), segment);
  }

  @Override
  public String toString() {
    return "segment " + segment + " of " + (source.isClip() ? "clip " : "stream ") + source.name();
  }
}
