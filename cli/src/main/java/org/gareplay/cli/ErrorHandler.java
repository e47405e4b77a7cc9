package org.gareplay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Reports bad input as one line with exit code 2. Commands signal it with {@link
 * IllegalArgumentException} or {@link IOException}. Any other exception is a defect, and keeps its
 * stack trace.
 */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  static final int EXIT_BAD_INPUT = 2;

  /** {@code EX_SOFTWARE} of sysexits.h; exit code 1 is reserved for a broken promise. */
  private static final int EXIT_INTERNAL_ERROR = 70;

  /** The JDK reports these with only the path as their message. */
  private static final Map<Class<?>, String> FILE_ERROR_REASONS =
      Map.of(
          NoSuchFileException.class, "no such file or directory",
          AccessDeniedException.class, "permission denied",
          FileAlreadyExistsException.class, "already exists",
          NotDirectoryException.class, "not a directory");

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    if (arguments.length == 0) {
      command.usage(command.getErr());
      return EXIT_BAD_INPUT;
    }
    printError(command, exception.getMessage() + " (see --help)");
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    return EXIT_BAD_INPUT;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    if (exception instanceof IllegalArgumentException
        || exception instanceof IOException
        || exception instanceof UncheckedIOException) {
      LoggerFactory.getLogger(ErrorHandler.class).debug("command failed", exception);
      printError(command, describeException(exception));
      return EXIT_BAD_INPUT;
    }
    printError(command, "internal error");
    exception.printStackTrace(command.getErr());
    return EXIT_INTERNAL_ERROR;
  }

  private static String describeException(Throwable exception) {
    Throwable cause = exception.getCause();
    if (cause != null && cause.toString().equals(exception.getMessage())) {
      return describeException(cause);
    }
    if (exception instanceof FileSystemException fileError && fileError.getReason() == null) {
      return fileError.getMessage()
          + ": "
          + FILE_ERROR_REASONS.getOrDefault(
              exception.getClass(), exception.getClass().getSimpleName());
    }
    return Objects.requireNonNullElse(exception.getMessage(), exception.toString());
  }

  static void printError(CommandLine command, String message) {
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
  }
}
