package org.gareplay.server.origin.entry;

import java.util.List;
import org.gareplay.protocol.access.Revocation;

/**
 * The outcome of a {@link Command}.
 *
 * @param message the clip's name after a clip command, the key's index after a rotation, or the
 *     reason for a failure
 * @param revocations those that the command put into force
 */
public record CommandResult(Status status, String message, List<Revocation> revocations) {
  public static final CommandResult NOT_CAUGHT_UP =
      new CommandResult(Status.UNAVAILABLE, "the replica has not caught up with its peers yet");

  public CommandResult(Status status, String message) {
    this(status, message, List.of());
  }

  /** Only after {@code UNAVAILABLE} may a failed command still take effect. */
  public enum Status {
    OK,
    INVALID,
    FORBIDDEN,
    NOT_FOUND,
    CONFLICT,
    DISK_FULL,
    LIMIT_REACHED,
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
