package org.gareplay.server.ingest;

import java.io.IOException;

/**
 * Signals that {@code ffmpeg} or {@code ffprobe} is absent, too old, unconfined or unable to
 * encode.
 */
public final class FfmpegMissingException extends IOException {
  private static final long serialVersionUID = 1L;

  FfmpegMissingException(String problem) {
    this(problem, "install ffmpeg 5.1 or newer, with libx264, and add it to PATH");
  }

  FfmpegMissingException(String problem, String remedy) {
    super(problem + "; " + remedy);
  }
}
