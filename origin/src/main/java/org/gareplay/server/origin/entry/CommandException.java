package org.gareplay.server.origin.entry;

/** Refuses a command or a query. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final CommandResult.Status status;

  public CommandException(CommandResult.Status status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  public CommandResult toResult() {
    return new CommandResult(status, String.valueOf(getMessage()));
  }
}
