package org.gareplay.server.ingest;

import java.io.IOException;

/** Signals that {@code ffmpeg} or {@code ffprobe} cannot be started. */
public final class FfmpegMissingException extends IOException {
  private static final long serialVersionUID = 1L;

  FfmpegMissingException(String program, IOException cause) {
    super("cannot run " + program + ": install ffmpeg 5.1 or newer and add it to PATH", cause);
  }
}
