package org.gareplay.server.ingest;

import java.io.IOException;

/** Signals that an encoder has died after it had worked, so that another attempt may succeed. */
public final class EncoderFailedException extends IOException {
  private static final long serialVersionUID = 1L;

  EncoderFailedException(String cause) {
    super("an ffmpeg encoder failed (" + cause + ")");
  }
}
