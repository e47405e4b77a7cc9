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

  /** Returns {@link #message}, or throws the failure as a {@link CommandException}. */
  public String requireOk() {
    if (!isOk()) {
      throw new CommandException(status, message);
    }
    return message;
  }

  public boolean isOk() {
    return status == Status.OK;
  }
}
