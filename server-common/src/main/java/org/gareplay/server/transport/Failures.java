package org.gareplay.server.transport;

import java.util.Objects;

/** Turns the nested exceptions of network libraries into one line for an operator. */
public final class Failures {
  private Failures() {}

  /** Returns the innermost message in the chain of causes, or the type of {@code failure}. */
  public static String describeFailure(Throwable failure) {
    String description = failure.getClass().getSimpleName();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      description = Objects.requireNonNullElse(cause.getMessage(), description);
    }
    return description;
  }
}
