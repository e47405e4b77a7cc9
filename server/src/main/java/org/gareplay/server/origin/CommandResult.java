package org.gareplay.server.origin;

/**
 * The outcome of a {@link Command}.
 *
 * @param message the clip's name if a clip command succeeded, or the reason for a failure
 */
public record CommandResult(Status status, String message) {
  /** Only after {@code UNAVAILABLE} may a failed command still take effect. */
  public enum Status {
    OK,
    INVALID,
    NOT_FOUND,
    CONFLICT,
    DISK_FULL,
    UNAVAILABLE
  }

  public boolean isOk() {
    return status == Status.OK;
  }
}
