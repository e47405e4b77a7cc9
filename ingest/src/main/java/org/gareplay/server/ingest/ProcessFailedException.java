package org.gareplay.server.ingest;

import java.io.IOException;

/** Signals a failure of ffmpeg that proves nothing about its input, so a retry may succeed. */
public final class ProcessFailedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final boolean resourceError;

  ProcessFailedException(String inputName, String cause) {
    this(inputName, cause, /* resourceError= */ false);
  }

  ProcessFailedException(String inputName, String cause, boolean resourceError) {
    super("ffmpeg failed while it read " + inputName + ": " + cause);
    this.resourceError = resourceError;
  }

  /** Returns whether ffmpeg reported a lack of resources, as it also does for a corrupt size. */
  public boolean isResourceError() {
    return resourceError;
  }
}
