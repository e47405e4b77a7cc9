package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What Linux finally runs for a command that may be a wrapper script.
 *
 * @param arguments those that precede the caller's, starting with the program's name
 * @param environment as {@code NAME=VALUE}; without the variables that may hold the origin's
 *     secrets
 * @param mappedFiles the executable and its libraries
 */
record Executable(
    String path, List<String> arguments, List<String> environment, List<String> mappedFiles) {
  private static final Set<String> INHERITED_VARIABLES =
      Set.of("PATH", "LD_LIBRARY_PATH", "LANG", "LC_ALL", "LC_CTYPE");

  private static final List<String> TRIAL_ARGUMENTS = List.of("-i", "pipe:0");

  /** More than a pipe holds, and less than ffmpeg reads before it gives up on a format. */
  private static final int TRIAL_INPUT_BYTES = 256 << 10;

  /** Starts ffmpeg or ffprobe, and inspects it once it waits for more input. */
  static Executable resolveProgram(String program) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(program);
    builder.command().addAll(TRIAL_ARGUMENTS);
    Process trial =
        builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
    try (OutputStream input = trial.getOutputStream()) {
      input.write(new byte[TRIAL_INPUT_BYTES]);
      input.flush();
      Executable innermost = findInnermost(trial.toHandle());
      if (innermost == null) {
        throw new NoSuchFileException(program, null, "no process has its arguments");
      }
      return innermost;
    }
  }

  /** Returns false once an upgrade has removed one of the program's files. */
  boolean isInstalled() {
    return mappedFiles.stream().map(Path::of).allMatch(Files::exists);
  }

  private static @Nullable Executable findInnermost(ProcessHandle process) throws IOException {
    for (ProcessHandle child : process.children().toList()) {
      Executable inner = findInnermost(child);
      if (inner != null) {
        return inner;
      }
    }
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    List<String> arguments = readStrings(directory.resolve("cmdline"), "\0");
    int index = Collections.lastIndexOfSubList(arguments, TRIAL_ARGUMENTS);
    if (index < 1) {
      return null;
    }
    return new Executable(
        directory.resolve("exe").toRealPath().toString(),
        arguments.subList(0, index),
        readStrings(directory.resolve("environ"), "\0").stream()
            .filter(Executable::isPassedOn)
            .toList(),
        readStrings(directory.resolve("maps"), "\n").stream()
            .filter(line -> line.contains(" /"))
            .map(line -> line.substring(line.indexOf(" /") + 1))
            .distinct()
            .toList());
  }

  /** Admits the variables that a wrapper has set. */
  private static boolean isPassedOn(String variable) {
    String name = variable.split("=", 2)[0];
    return INHERITED_VARIABLES.contains(name) || !variable.equals(name + "=" + System.getenv(name));
  }

  private static List<String> readStrings(Path file, String separator) throws IOException {
    return Stream.of(new String(Files.readAllBytes(file), UTF_8).split(separator)).toList();
  }
}
