package org.gareplay.protocol.phone;

import org.gareplay.protocol.record.ClipEntry;

/** A {@link PhoneListener} that implements the callbacks with a rendition, not the short forms. */
public interface RenditionListener extends PhoneListener {
  @Override
  void onSegmentPlayed(PlayedSegment played);

  /** Reports a segment of a stream that has one rendition and a key frame in each segment. */
  @Override
  default void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    onSegmentPlayed(
        new PlayedSegment(
            stream, segment, outcome, 0, outcome != Outcome.SKIPPED, bytes, verifiedAtUs));
  }

  @Override
  default void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {}

  @Override
  default void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
    onClipSegmentFetched(clip, index, 0, bytes);
  }
}
