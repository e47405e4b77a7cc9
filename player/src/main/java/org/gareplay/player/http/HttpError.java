package org.gareplay.player.http;

import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Ends a request with a status code and the body {@code {"error": MESSAGE}}. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;

  public HttpError(int status, String message) {
    super(message);
    this.status = status;
  }

  /** Returns {@code value}, or answers 404 if it is null. */
  public static <T> T requireFound(@Nullable T value, String resourceName) {
    if (value == null) {
      throw new HttpError(HttpStatus.SC_NOT_FOUND, resourceName + " not found");
    }
    return value;
  }

  int getStatus() {
    return status;
  }
}
