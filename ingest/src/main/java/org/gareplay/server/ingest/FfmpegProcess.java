package org.gareplay.server.ingest;

import com.sun.jna.Platform;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running {@code ffmpeg} or {@code ffprobe} whose result is on standard output. */
final class FfmpegProcess implements AutoCloseable {
  /** Matches the names of the components that begin a line of the log. */
  static final String LOG_CONTEXT = "(?:\\[[^\\]]+ @ \\w+] ){0,3}";

  static final String NO_COLOUR_VARIABLE = "AV_LOG_FORCE_NOCOLOR";

  private static final Logger LOGGER = LoggerFactory.getLogger(FfmpegProcess.class);

  /** Excludes a hint, and the effect of {@link AspectRatioOptions}. */
  private static final Pattern ERROR_LINE =
      Pattern.compile(
          LOG_CONTEXT
              + "\\[(error|fatal)] "
              + "(?!Did you mean|Codec \\(\\w+\\) not on whitelist)(.{0,1000})");

  /** A URL may hold a password or a stream key. */
  private static final Pattern LOCATION = Pattern.compile("\\S*(://|file:)\\S* ?");

  /** Builds from Git have no release number, so the library's version identifies 5.1. */
  private static final Pattern LIBRARY_VERSION = Pattern.compile("libavformat +(\\d+)\\. *(\\d+)");

  private static final int MIN_LIBRARY_VERSION = 59_027;
  private static final int MAX_LINE_LENGTH = 1 << 16;
  private static final Map<String, Integer> SUPPORTED_PROGRAMS = new ConcurrentHashMap<>();

  /** Empty for a program that this system cannot confine. */
  private static final Map<String, Optional<Executable>> EXECUTABLES = new ConcurrentHashMap<>();

  private final Process process;
  private final List<InputUrl> urls;
  private final CompletableFuture<String> lastError = new CompletableFuture<>();
  private volatile @Nullable Duration expiredTimeout;
  private volatile boolean closed;
  private volatile boolean errorLogged;

  FfmpegProcess(String program, List<String> arguments) throws IOException {
    this(program, arguments, /* confined= */ false, line -> {}, () -> {});
  }

  /**
   * Calls {@code logListener} with each line of the log and then {@code endListener}. A {@code
   * confined} process runs in the {@link Sandbox}, if this system has one.
   */
  FfmpegProcess(
      String program,
      List<String> arguments,
      boolean confined,
      Consumer<String> logListener,
      Runnable endListener)
      throws IOException {
    checkVersion(program);
    Executable executable = confined ? findConfinable(program).orElse(null) : null;
    List<String> command =
        new ArrayList<>(List.of(program, "-hide_banner", "-loglevel", "repeat+level+info"));
    command.addAll(arguments);
    urls = arguments.stream().map(InputUrl::parseUrl).filter(Objects::nonNull).toList();
    process = startProcess(command, executable);
    Thread reader = new Thread(() -> readLog(logListener, endListener), program + "-log");
    reader.setDaemon(true);
    reader.start();
  }

  /** Formats {@code template} and splits it at spaces, so {@code values} must not be user text. */
  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  static List<String> formatArguments(String template, Object... values) {
    return List.of(String.format(Locale.ROOT, template, values).split(" "));
  }

  /** Kills the process after {@code timeout}, which makes {@link #checkExit} fail. */
  FfmpegProcess setTimeout(Duration timeout) {
    return setTimeout(timeout, System.nanoTime());
  }

  /** Counts {@code timeout} from {@code startNs}. */
  FfmpegProcess setTimeout(Duration timeout, long startNs) {
    var unused =
        process
            .onExit()
            .orTimeout(startNs + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)
            .exceptionally(
                timedOut -> {
                  expiredTimeout = timeout;
                  killProcess();
                  return process;
                });
    return this;
  }

  /**
   * Kills the process if this JVM dies. An ffmpeg that waits for its source writes nothing, so it
   * would not notice, and would keep its port.
   */
  void startWatchdog() throws IOException {
    if (Platform.isWindows()) {
      return;
    }
    Process watchdog =
        new ProcessBuilder("/bin/sh", "-c", "read line; kill -KILL " + process.pid()).start();
    // Process.destroy would also close the input, at whose end the shell kills.
    var unused = process.onExit().thenRun(() -> watchdog.toHandle().destroyForcibly());
  }

  OutputStream getStandardInput() {
    return process.getOutputStream();
  }

  InputStream getStandardOutput() {
    return process.getInputStream();
  }

  /** Waits for the exit, and returns the error of a failure that {@link #close} did not cause. */
  @Nullable String awaitFailure() {
    return process.onExit().join().exitValue() != 0 && !closed ? lastError.join() : null;
  }

  boolean hasLoggedError() {
    return errorLogged;
  }

  /** Waits for the exit, and blames a failure on {@code input}. */
  void checkExit(Input input) throws InvalidVideoException {
    String error = awaitFailure();
    if (error == null) {
      return;
    }
    Duration timeout = expiredTimeout;
    if (timeout != null) {
      throw new InvalidVideoException(
          "processing " + input.name() + " exceeded the timeout of " + timeout.toSeconds() + " s");
    }
    throw new InvalidVideoException(
        "cannot read " + input.name() + " as a video" + (input.trusted() ? ": " + error : ""));
  }

  @Override
  public void close() {
    closed = true;
    killProcess();
    process.onExit().join();
  }

  /** Returns 1000 times the major version of libavformat plus its minor version. */
  static int checkVersion(String program) throws IOException {
    Integer known = SUPPORTED_PROGRAMS.get(program);
    if (known != null) {
      return known;
    }
    String output;
    try (InputStream stream = startProcess(List.of(program, "-version"), null).getInputStream()) {
      output = new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
    Matcher version = LIBRARY_VERSION.matcher(output);
    if (!version.find()) {
      throw new FfmpegMissingException(program + " -version reports no version");
    }
    int number = Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2));
    if (number < MIN_LIBRARY_VERSION) {
      throw new FfmpegMissingException(output.split(" Copyright|\\R", 2)[0] + " is too old");
    }
    SUPPORTED_PROGRAMS.put(program, number);
    return number;
  }

  /** A trial run keeps a failure of the sandbox from being blamed on a fan's video. */
  static Optional<Executable> findConfinable(String program) throws IOException {
    if (!Platform.isLinux()) {
      return Optional.empty();
    }
    Optional<Executable> known = EXECUTABLES.get(program);
    if (known != null && known.stream().allMatch(Executable::isInstalled)) {
      return known;
    }
    checkVersion(program);
    String error;
    try {
      Executable executable = Executable.resolveProgram(program);
      Process trial = startProcess(List.of(program, "-version"), executable);
      error = new String(trial.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      if (trial.onExit().join().exitValue() == 0) {
        Optional<Executable> result =
            error.contains(Sandbox.UNAVAILABLE) ? Optional.empty() : Optional.of(executable);
        EXECUTABLES.put(program, result);
        return result;
      }
    } catch (IOException e) {
      error = e.toString();
    }
    LOGGER.atWarn().addKeyValue("reason", error).log("cannot run {} in its sandbox", program);
    throw new FfmpegMissingException(
        "cannot run "
            + program
            + " in its sandbox, which admits no container and needs a cache directory without noexec");
  }

  /** Runs {@code confined} in the {@link Sandbox} instead of the command's first element. */
  private static Process startProcess(List<String> command, @Nullable Executable confined)
      throws FfmpegMissingException {
    try {
      ProcessBuilder builder =
          confined == null
              ? new ProcessBuilder(command)
              : Sandbox.confineCommand(confined, command.subList(1, command.size()));
      builder.environment().put(NO_COLOUR_VARIABLE, "1");
      builder.command(ProcessPriority.wrapCommand(builder.command()));
      return builder.start();
    } catch (IOException e) {
      FfmpegMissingException missing = new FfmpegMissingException("cannot run " + command.get(0));
      missing.initCause(e);
      throw missing;
    }
  }

  /** Unlike {@link Process#destroyForcibly}, this lets a reader reach the end of the output. */
  private void killProcess() {
    process.toHandle().destroyForcibly();
  }

  private String removeSecrets(String message) {
    String redacted = message;
    for (InputUrl url : urls) {
      redacted = url.removeSecrets(redacted);
    }
    return LOCATION.matcher(redacted).replaceAll("").strip();
  }

  /** Truncates a long line, because an input's metadata can make one as large as the input. */
  private static @Nullable String readLine(Reader reader) throws IOException {
    StringBuilder line = new StringBuilder();
    int character;
    while ((character = reader.read()) >= 0 && character != '\n' && character != '\r') {
      if (line.length() < MAX_LINE_LENGTH) {
        line.append((char) character);
      }
    }
    return character < 0 && line.isEmpty() ? null : line.toString();
  }

  private void readLog(Consumer<String> logListener, Runnable endListener) {
    String error = "ffmpeg was terminated";
    boolean fatal = false;
    try (BufferedReader reader = process.errorReader(StandardCharsets.UTF_8)) {
      for (String line = readLine(reader); line != null; line = readLine(reader)) {
        Matcher errorLine = ERROR_LINE.matcher(line);
        // The first fatal error is the cause, and the later ones only name the step that failed.
        if (!fatal && errorLine.lookingAt()) {
          errorLogged = true;
          fatal = errorLine.group(1).equals("fatal");
          error = removeSecrets(errorLine.group(2));
          LOGGER.debug("ffmpeg: {}", error);
        }
        logListener.accept(line);
      }
    } catch (IOException e) {
      error = e.toString();
    } finally {
      lastError.complete(error);
      endListener.run();
    }
  }
}
