package org.gareplay.server.ingest;

import java.io.IOException;

/** Signals input that is not a readable video or exceeds a limit. The message is for the user. */
public final class InvalidVideoException extends IOException {
  private static final long serialVersionUID = 1L;

  public InvalidVideoException(String message) {
    super(message);
  }
}
