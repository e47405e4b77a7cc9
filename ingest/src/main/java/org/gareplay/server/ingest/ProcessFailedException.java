package org.gareplay.server.ingest;

import java.io.IOException;

/** Signals a failure of ffmpeg that proves nothing about its input, so a retry may succeed. */
public final class ProcessFailedException extends IOException {
  private static final long serialVersionUID = 1L;

  ProcessFailedException(String inputName, String cause) {
    super("ffmpeg failed while it read " + inputName + ": " + cause);
  }
}
