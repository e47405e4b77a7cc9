package org.gareplay.server.ingest;

import org.jspecify.annotations.Nullable;

/**
 * Recognises changed tracks in a live source that no {@link PartSplitter} sees, such as RTSP. Each
 * judgement covers a number of frames, so it does not depend on the host's speed.
 */
final class TrackMonitor {
  /** At least a second, and longer than any pause between the audio packets of a multiplex. */
  private static final int SILENT_PICTURE_COUNT = 60;

  /** The old track's last frames can follow the first sign of a change. */
  private static final int RECOVERY_SOUND_COUNT = 25;

  /** Packet loss causes at most one error per picture; the wrong decoder causes many. */
  private static final int MAX_EXCESS_ERROR_COUNT = 75;

  private final boolean audioSelected;
  private boolean pictureDecoded;
  private boolean audioDecoded;
  private boolean audioAdded;
  private int silentPictureCount;
  private int awaitedSoundCount;
  private int excessVideoErrorCount;
  private int excessAudioErrorCount;
  private long lostSoundUs;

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
      return " has added an audio track";
    }
    return audioDecoded
            && ((silent && awaitedSoundCount > 0) || excessAudioErrorCount > MAX_EXCESS_ERROR_COUNT)
        ? " sends audio that cannot be decoded; its codec may have changed"
        : null;
  }

  /** Returns the duration of the pictures since the latest sound, if a change may have ended it. */
  long getLostSoundUs() {
    return audioSelected && (audioAdded || awaitedSoundCount > 0) ? lostSoundUs : 0;
  }

  private void countEvent(DecoderLog.Event event) {
    if (event instanceof DecoderLog.Picture picture) {
      lostSoundUs += audioDecoded ? picture.getNominalDurationUs() : 0;
      pictureDecoded = true;
      silentPictureCount++;
      excessVideoErrorCount = Math.max(0, excessVideoErrorCount - 1);
    } else if (event instanceof DecoderLog.Sound) {
      audioDecoded = true;
      silentPictureCount = 0;
      lostSoundUs = 0;
      awaitedSoundCount = Math.max(0, awaitedSoundCount - 1);
      excessAudioErrorCount = Math.max(0, excessAudioErrorCount - 1);
    } else if (event instanceof DecoderLog.UndeclaredAudio) {
      audioAdded = true;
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
