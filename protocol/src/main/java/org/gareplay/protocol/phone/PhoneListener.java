package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Receives a phone's verified output. Callbacks must not call the {@link PhoneNode}. */
public interface PhoneListener {
  /** A condition that stops playback until the ticket, the app or the venue's state changes. */
  enum Failure {
    /** The ticket is not one of this venue and match. */
    TICKET_REJECTED,
    TICKET_REVOKED,
    UNSUPPORTED_VERSION,
    WRONG_ORIGIN_KEY;

    public static Failure fromRejection(DownlinkMessage.TicketRejected rejection) {
      if (rejection.version() != Frame.VERSION) {
        return UNSUPPORTED_VERSION;
      }
      return rejection.revoked() ? TICKET_REVOKED : TICKET_REJECTED;
    }
  }

  /** Why a request for saved video has ended unserved. */
  enum RequestFailure {
    /** Another match has started, or a backup was restored; names and numbers start again. */
    MATCH_CHANGED,
    /** The stream has left the directory. A later one of that name has other video. */
    STREAM_REMOVED,
    CLIP_WITHDRAWN,
    /**
     * The video was still queued for the listeners at a failure or a key's expiry. It can be
     * requested again.
     */
    ACCESS_LOST
  }

  /**
   * Reports the one outcome of a live segment, in segment order and by its deadline. A camera pause
   * or a change to longer segments leaves a gap in the numbers. They start again when the directory
   * has another match id or stream id.
   */
  default void onSegmentPlayed(PlayedSegment played) {
    onSegmentPlayed(
        played.stream(), played.number(), played.outcome(), played.bytes(), played.verifiedAtUs());
  }

  /** The short form of {@link #onSegmentPlayed(PlayedSegment)}, without the rendition. */
  void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs);

  /** Delivers the top rendition of a segment that the application asked for, in any order. */
  default void onSegmentFetched(String stream, int segment, byte[] bytes) {}

  /** Ends the request for a number that a camera pause left unused. */
  default void onSegmentUnused(String stream, int segment) {}

  /** Ends the request for a segment without delivering it. */
  default void onSegmentFailed(String stream, int segment, RequestFailure failure) {}

  /** Ends the request for a clip without delivering its remaining segments. */
  default void onClipFailed(String clip, RequestFailure failure) {}

  /**
   * While false, a {@link PhoneNode} withholds requested video. The client library does not ask the
   * listeners of an app.
   */
  default boolean canAcceptRequestedVideo() {
    return true;
  }

  /**
   * Delivers the segments of a requested clip in order. Playback starts with {@code index} 0, which
   * is withheld for up to 20 s, until the rest is expected to arrive in time. The rendition changes
   * only at a key frame.
   */
  default void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
    onClipSegmentFetched(clip, index, bytes);
  }

  /** The short form, without the rendition. */
  default void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {}

  default void onDirectoryChanged(Directory directory) {}

  /**
   * Reports a new or withdrawn clip. A phone that missed more catalogue entries than it
   * synchronises reports the withdrawals among them once it reaches an edge.
   */
  default void onCatalogueChanged(ClipEntry clip) {}

  /**
   * Reports that a missed entry may have withdrawn {@code clip}, a leaked key forged it, or the
   * phone no longer tracks it, so that the app must not play its own copy, or that an edge has
   * confirmed it. The clip's next entry confirms it too, and holds whatever its sequence.
   */
  default void onClipConfirmationChanged(String clip, boolean confirmed) {}

  /**
   * Reports that this phone became a head on its own evidence that another has failed.
   *
   * @param replacedPhoneId -1 if more senders seem lost than there are standbys
   */
  default void onHeadReplaced(int replacedPhoneId) {}

  default void onFailure(Failure failure) {}

  /**
   * Reports that the phone has missed a content key, as a revoked one without a tower link does.
   * The app must discard its own copies of video. Playback resumes if the key arrives.
   */
  default void onKeyExpired() {}

  /** Reports that an edge has accepted the phone after a rejection. */
  default void onRejectionEnded() {}
}
