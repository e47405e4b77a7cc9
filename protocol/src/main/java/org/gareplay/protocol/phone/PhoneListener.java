package org.gareplay.protocol.phone;

import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;

/** Receives a phone's verified output. Callbacks must not call the {@link PhoneNode}. */
public interface PhoneListener {
  /** A condition that retries cannot resolve. */
  enum Failure {
    TICKET_REJECTED,
    WRONG_ORIGIN_KEY
  }

  /**
   * Reports the one outcome of a live segment, in segment order and by its deadline.
   *
   * @param bytes the source's segment if FULL, its key layer if KEY_ONLY, empty if SKIPPED
   * @param verifiedAtUs when the bytes passed the hash check, on the phone's monotonic clock
   */
  void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs);

  /** Delivers a segment that {@link PhoneNode#requestSegments} asked for, in any order. */
  default void onSegmentFetched(String stream, int segment, byte[] bytes) {}

  /**
   * Delivers the segments of a requested clip in order. Playback starts with {@code index} 0, which
   * is withheld until the rest is expected to arrive in time.
   */
  default void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {}

  default void onDirectoryChanged(Directory directory) {}

  /**
   * Reports a new or withdrawn clip. A phone that missed more catalogue entries than it
   * synchronises reports the withdrawals among them once it reaches an edge.
   */
  default void onCatalogueChanged(ClipEntry clip) {}

  /** Reports that this phone became a head on its own evidence that another has failed. */
  default void onHeadReplaced(int replacedPhoneId) {}

  default void onFailure(Failure failure) {}
}
