package org.gareplay.server.ingest;

import com.sun.jna.Platform;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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

  /** ffmpeg handles SIGTERM and SIGINT. */
  private static final String SIGNAL_LINE = "[info] Exiting normally, received signal";

  /** The exit code after a signal is this plus its number, which is below 32. */
  private static final int SIGNAL_EXIT_CODE = 128;

  private final Process process;
  private final List<InputUrl> urls;
  private final CompletableFuture<String> lastError = new CompletableFuture<>();
  private final HostErrorDetector hostErrors = new HostErrorDetector();
  private final boolean confined;
  private volatile @Nullable ProcessingLimit limit;
  private volatile boolean signalLogged;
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
    this(program, arguments, confined, logListener, endListener, ProcessPriority::wrapCommand);
  }

  private FfmpegProcess(
      String program,
      List<String> arguments,
      boolean confined,
      Consumer<String> logListener,
      Runnable endListener,
      UnaryOperator<List<String>> wrapper)
      throws IOException {
    this.confined = confined;
    checkVersion(program);
    Executable executable =
        confined ? InstalledProgram.getProgram(program).findConfinable().orElse(null) : null;
    List<String> command =
        new ArrayList<>(List.of(program, "-hide_banner", "-loglevel", "repeat+level+info"));
    command.addAll(arguments);
    urls = arguments.stream().map(InputUrl::parseUrl).filter(Objects::nonNull).toList();
    process = startProcess(command, executable, wrapper);
    Thread reader = new Thread(() -> readLog(logListener, endListener), program + "-log");
    reader.setDaemon(true);
    reader.start();
  }

  /**
   * Starts an ffmpeg that a terminal's SIGINT does not reach. It must exit at the end of its
   * standard input, because no other signal to this JVM's process group reaches it either.
   */
  static FfmpegProcess startDetached(List<String> arguments) throws IOException {
    return new FfmpegProcess(
        "ffmpeg",
        arguments,
        /* confined= */ false,
        line -> {},
        () -> {},
        ProcessPriority::wrapDetachedCommand);
  }

  /** Formats {@code template} and splits it at spaces, so {@code values} must not be user text. */
  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  static List<String> formatArguments(String template, Object... values) {
    return List.of(String.format(Locale.ROOT, template, values).split(" "));
  }

  /** Kills the process at a {@link ProcessingLimit}, which makes {@link #checkExit} fail. */
  FfmpegProcess setTimeout(Duration timeout) {
    return setLimit(new ProcessingLimit(timeout));
  }

  FfmpegProcess setLimit(ProcessingLimit newLimit) {
    limit = newLimit;
    newLimit.watchProcess(process, /* trusted= */ !confined);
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

  /**
   * Waits for the exit, and blames a failure on {@code input}.
   *
   * @throws ProcessFailedException if a confined process has failed for another reason, or has
   *     lacked a resource, whatever its exit code
   */
  void checkExit(Input input) throws IOException {
    String error = awaitFailure();
    boolean hostFailed = confined && !closed && awaitHostError();
    if (error == null && !hostFailed) {
      return;
    }
    ProcessingLimit currentLimit = limit;
    if (currentLimit != null) {
      currentLimit.checkLimit(input.name());
    }
    if (hostFailed) {
      throw new ProcessFailedException(
          input.name(), "the host lacks memory or another resource", /* resourceError= */ true);
    }
    int exitCode = process.exitValue();
    boolean signalled =
        signalLogged || (exitCode > SIGNAL_EXIT_CODE && exitCode < SIGNAL_EXIT_CODE + 32);
    // Without a logged error, the sandbox's JVM or the dynamic linker has failed.
    if (confined && (signalled || !errorLogged)) {
      throw new ProcessFailedException(input.name(), "exit code " + exitCode);
    }
    throw new InvalidVideoException(
        "cannot read " + input.name() + " as a video" + (input.trusted() ? ": " + error : ""));
  }

  /** Waits for the end of the log. */
  private boolean awaitHostError() {
    lastError.join();
    return hostErrors.hasHostError();
  }

  @Override
  public void close() {
    closed = true;
    killProcess();
    process.onExit().join();
  }

  /** Returns 1000 times the major version of libavformat plus its minor version. */
  static int checkVersion(String program) throws IOException {
    return InstalledProgram.getProgram(program).checkVersion();
  }

  /** Runs {@code confined} in the {@link Sandbox} instead of the command's first element. */
  static Process startProcess(
      List<String> command, @Nullable Executable confined, UnaryOperator<List<String>> wrapper)
      throws FfmpegMissingException {
    try {
      ProcessBuilder builder =
          confined == null
              ? new ProcessBuilder(command)
              : Sandbox.confineCommand(confined, command.subList(1, command.size()));
      builder.environment().put(NO_COLOUR_VARIABLE, "1");
      builder.command(wrapper.apply(builder.command()));
      return builder.start();
    } catch (IOException e) {
      FfmpegMissingException missing = new FfmpegMissingException("cannot run " + command.get(0));
      missing.initCause(e);
      throw missing;
    }
  }

  /** Unlike {@link Process#destroyForcibly}, this lets a reader reach the end of the output. */
  void killProcess() {
    process.toHandle().destroyForcibly();
  }

  private String removeSecrets(String message) {
    String redacted = message;
    for (InputUrl url : urls) {
      redacted = url.removeSecrets(redacted);
    }
    return LOCATION.matcher(redacted).replaceAll("").strip();
  }

  private void readLog(Consumer<String> logListener, Runnable endListener) {
    String error = "ffmpeg was terminated";
    boolean fatal = false;
    try (Reader reader = process.errorReader(StandardCharsets.UTF_8)) {
      LogLineReader lines = new LogLineReader(reader);
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        Matcher errorLine = ERROR_LINE.matcher(line);
        // The first fatal error is the cause, and the later ones only name the step that failed.
        if (!fatal
            && (line.contains("[error]") || line.contains("[fatal]"))
            && errorLine.lookingAt()) {
          errorLogged = true;
          fatal = errorLine.group(1).equals("fatal");
          error = removeSecrets(errorLine.group(2));
          LOGGER.debug("ffmpeg: {}", error);
        }
        if (line.startsWith(SIGNAL_LINE)) {
          signalLogged = true;
        }
        hostErrors.parseLine(line);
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
