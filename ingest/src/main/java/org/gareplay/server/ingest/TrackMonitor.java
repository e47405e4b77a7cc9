package org.gareplay.server.ingest;

import org.jspecify.annotations.Nullable;

/**
 * Recognises a live source whose tracks have changed, which only a new connection can decode. Each
 * judgement covers a number of frames, so it does not depend on the host's speed.
 */
final class TrackMonitor {
  static final String ADDED_AUDIO = " has added an audio track";

  /** At least a second, and longer than any pause between the audio packets of a multiplex. */
  private static final int SILENT_PICTURE_COUNT = 60;

  /** The old track's last frames can follow the first sign of a change. */
  private static final int RECOVERY_SOUND_COUNT = 25;

  /** Packet loss causes at most one error per picture; the wrong decoder causes many. */
  private static final int MAX_EXCESS_ERROR_COUNT = 75;

  /** The decoder may still hold so many pictures of a track that has been replaced. */
  private static final int RECOVERY_PICTURE_COUNT = 40;

  /** An AAC frame at 8 kHz lasts 8 pictures at 60 per second. */
  private static final int MAX_PICTURES_PER_SOUND = 10;

  private final boolean audioSelected;
  private boolean pictureDecoded;
  private boolean audioDecoded;
  private boolean audioAdded;
  private int silentPictureCount;

  /** Like {@link #silentPictureCount}, but not reset by a frame that a wrong decoder returns. */
  private int uncoveredPictureCount;

  private int awaitedSoundCount;
  private int awaitedPictureCount;
  private int excessVideoErrorCount;
  private int excessAudioErrorCount;

  TrackMonitor(boolean audioSelected) {
    this.audioSelected = audioSelected;
  }

  /** Accounts for {@code event}, and returns the reason to reconnect as a predicate, or null. */
  @Nullable String findProblem(DecoderLog.Event event) {
    countEvent(event);
    if (excessVideoErrorCount > MAX_EXCESS_ERROR_COUNT) {
      return " sends video that cannot be decoded; its codec may have changed";
    }
    if (!audioSelected) {
      return null;
    }
    boolean silent = silentPictureCount > SILENT_PICTURE_COUNT;
    if (audioAdded && (silent || !audioDecoded)) {
      return ADDED_AUDIO;
    }
    return audioDecoded
            && ((silent && awaitedSoundCount > 0) || excessAudioErrorCount > MAX_EXCESS_ERROR_COUNT)
        ? " sends audio that cannot be decoded; its codec may have changed"
        : null;
  }

  /** Returns, at the end of a recording, whether a track has stopped at a sign of a change. */
  boolean hasLostTrack() {
    return awaitedPictureCount > 0
        || excessVideoErrorCount > MAX_EXCESS_ERROR_COUNT
        || (audioSelected
            && uncoveredPictureCount > SILENT_PICTURE_COUNT
            && (audioAdded || (audioDecoded && awaitedSoundCount > 0)));
  }

  private void countEvent(DecoderLog.Event event) {
    if (event instanceof DecoderLog.Picture) {
      pictureDecoded = true;
      silentPictureCount++;
      uncoveredPictureCount = Math.min(2 * SILENT_PICTURE_COUNT, uncoveredPictureCount + 1);
      awaitedPictureCount = Math.max(0, awaitedPictureCount - 1);
      excessVideoErrorCount = Math.max(0, excessVideoErrorCount - 1);
    } else if (event instanceof DecoderLog.Sound) {
      audioDecoded = true;
      silentPictureCount = 0;
      uncoveredPictureCount = Math.max(0, uncoveredPictureCount - MAX_PICTURES_PER_SOUND);
      awaitedSoundCount = Math.max(0, awaitedSoundCount - 1);
      excessAudioErrorCount = Math.max(0, excessAudioErrorCount - 1);
    } else if (event instanceof DecoderLog.UndeclaredAudio) {
      audioAdded = true;
    } else if (event instanceof DecoderLog.UndeclaredVideo) {
      awaitedPictureCount = RECOVERY_PICTURE_COUNT;
    } else if (event instanceof DecoderLog.DecodingError error && error.audio()) {
      awaitedSoundCount = RECOVERY_SOUND_COUNT;
      excessAudioErrorCount++;
    } else if (event instanceof DecoderLog.DecodingError && pictureDecoded) {
      excessVideoErrorCount++;
    } else if (event instanceof DecoderLog.ProgramChange) {
      // The parsers of some codecs discard another codec's frames without an error.
      awaitedSoundCount = RECOVERY_SOUND_COUNT;
    }
  }
}
