package org.gareplay.server.ingest;

/**
 * Finds absent packets in the decoders' reports, where the container does not number them. A
 * capture may start and end within a frame, so reports that such a cut explains do not count. See
 * journal/bugs/bug-absent-mpeg-packets.md.
 */
final class DamageDetector {
  /** The pictures that can follow the last one in decoding order, including that one. */
  private static final int MAX_REORDERING_DELAY = 4;

  /** With these, a report precedes its picture by so many further pictures. */
  private static final int MAX_FRAME_THREAD_COUNT = 16;

  /** The resampler can emit a block after the last frame. */
  private static final int MAX_SOUND_DELAY = 2;

  /** In a cut frame, a parser can find false frames, of which a few decode. */
  private static final int MIN_START_SOUND_COUNT = 4;

  /** The state of one medium in the current process. */
  private static final class Medium {
    private final int minStartFrameCount;
    private long frameCount;
    private long runStartIndex;
    private int reportCount;
    private int remainingFrameCount;

    /**
     * Reports count after {@code minStartFrameCount} consecutive frames without one, or after twice
     * as many in total.
     */
    Medium(int minStartFrameCount) {
      this.minStartFrameCount = minStartFrameCount;
    }

    boolean hasStarted() {
      return frameCount - runStartIndex >= minStartFrameCount
          || frameCount >= 2L * minStartFrameCount;
    }

    /** Returns whether this frame proves that a reported one was not the last. */
    boolean addFrame() {
      frameCount++;
      return reportCount > 0 && --remainingFrameCount < 0;
    }

    /** At most {@code maxFrameDelay} frames follow a report on the last one. */
    void addReport(int maxFrameDelay) {
      if (!hasStarted()) {
        runStartIndex = frameCount;
      } else if (reportCount++ == 0) {
        remainingFrameCount = maxFrameDelay;
      }
    }
  }

  private Medium video = new Medium(1);
  private Medium audio = new Medium(MIN_START_SOUND_COUNT);
  private boolean startConcealed;
  private boolean damaged;

  void startProcess() {
    video = new Medium(1);
    audio = new Medium(MIN_START_SOUND_COUNT);
    startConcealed = false;
  }

  void addEvent(DecoderLog.Event event) {
    if (event instanceof DecoderLog.Picture) {
      damaged |= video.addFrame();
    } else if (event instanceof DecoderLog.Sound) {
      damaged |= audio.addFrame();
    } else if (event instanceof DecoderLog.IncompletePicture report) {
      // The first pictures of an open group rightly lack a reference.
      startConcealed |= report.concealed() && !video.hasStarted();
      video.addReport(MAX_REORDERING_DELAY + (report.frameThreads() ? MAX_FRAME_THREAD_COUNT : 0));
    } else if (event instanceof DecoderLog.DecodingError error && error.audio()) {
      audio.addReport(MAX_SOUND_DELAY);
    }
  }

  /** See {@link Part#hasWholeStart} and {@link Part#hasWholeEnd}. A cut end explains one report. */
  void endProcess(boolean wholeStart, boolean wholeEnd) {
    damaged |= (wholeStart && startConcealed) || video.reportCount > (wholeEnd ? 0 : 1);
  }

  boolean isDamaged() {
    return damaged;
  }
}
