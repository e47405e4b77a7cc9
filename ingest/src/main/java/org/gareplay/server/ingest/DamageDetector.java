package org.gareplay.server.ingest;

/**
 * Finds absent packets in the decoders' reports, where the container does not number them. A
 * capture may start and end within a frame, so reports at either end of a process do not count. See
 * journal/bugs/bug-absent-mpeg-packets.md.
 */
final class DamageDetector {
  /** A report precedes its picture by up to 16 decoding threads and the reordered pictures. */
  private static final int MAX_PICTURE_DELAY = 20;

  /** The resampler can emit a block after the last frame. */
  private static final int MAX_SOUND_DELAY = 2;

  /** The state of one medium in the current process. */
  private static final class Medium {
    private final int maxFrameDelay;
    private boolean started;
    private boolean reported;
    private int laterFrameCount;

    Medium(int maxFrameDelay) {
      this.maxFrameDelay = maxFrameDelay;
    }

    /** Returns whether this frame proves that a reported one was not the last. */
    boolean addFrame() {
      started = true;
      return reported && ++laterFrameCount > maxFrameDelay;
    }

    void addReport() {
      reported |= started;
    }
  }

  private Medium video = new Medium(MAX_PICTURE_DELAY);
  private Medium audio = new Medium(MAX_SOUND_DELAY);
  private boolean damaged;

  void startProcess() {
    video = new Medium(MAX_PICTURE_DELAY);
    audio = new Medium(MAX_SOUND_DELAY);
  }

  void addEvent(DecoderLog.Event event) {
    if (event instanceof DecoderLog.Picture) {
      damaged |= video.addFrame();
    } else if (event instanceof DecoderLog.Sound) {
      damaged |= audio.addFrame();
    } else if (event instanceof DecoderLog.IncompletePicture) {
      video.addReport();
    } else if (event instanceof DecoderLog.DecodingError error && error.audio()) {
      audio.addReport();
    }
  }

  boolean isDamaged() {
    return damaged;
  }
}
