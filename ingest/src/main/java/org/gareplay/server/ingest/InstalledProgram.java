package org.gareplay.server.ingest;

import com.sun.jna.Platform;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of ffmpeg or ffprobe, and whether it runs in the {@link Sandbox}. Concurrent callers
 * share one trial, which therefore runs at normal priority. Thread-safe.
 */
final class InstalledProgram {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstalledProgram.class);

  /** Builds from Git have no release number, so the library's version identifies 5.1. */
  private static final Pattern LIBRARY_VERSION = Pattern.compile("libavformat +(\\d+)\\. *(\\d+)");

  private static final int MIN_LIBRARY_VERSION = 59_027;

  /** The callers that have waited for a failed trial get its result too. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(2);

  private static final Map<String, InstalledProgram> PROGRAMS_BY_NAME = new ConcurrentHashMap<>();

  private final String name;
  private volatile int version;
  private boolean unconfinable = !Platform.isLinux();
  private @Nullable Executable executable;
  private long nextTrialNs = System.nanoTime();

  private InstalledProgram(String name) {
    this.name = name;
  }

  static InstalledProgram getProgram(String name) {
    return PROGRAMS_BY_NAME.computeIfAbsent(name, InstalledProgram::new);
  }

  /** Returns 1000 times the major version of libavformat plus its minor version. */
  int checkVersion() throws IOException {
    if (version == 0) {
      readVersion();
    }
    return version;
  }

  private synchronized void readVersion() throws IOException {
    if (version != 0) {
      return;
    }
    String output;
    try (InputStream stream = startVersionCommand(null).getInputStream()) {
      output = new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
    Matcher matcher = LIBRARY_VERSION.matcher(output);
    if (!matcher.find()) {
      throw new FfmpegMissingException(name + " -version reports no version");
    }
    int number = Integer.parseInt(matcher.group(1)) * 1000 + Integer.parseInt(matcher.group(2));
    if (number < MIN_LIBRARY_VERSION) {
      throw new FfmpegMissingException(output.split(" Copyright|\\R", 2)[0] + " is too old");
    }
    version = number;
  }

  /**
   * Returns nothing if this system has no sandbox. A trial run keeps a failure of the sandbox from
   * being blamed on a fan's video.
   */
  synchronized Optional<Executable> findConfinable() throws IOException {
    if (unconfinable) {
      return Optional.empty();
    }
    if (executable != null && executable.isInstalled()) {
      return Optional.of(executable);
    }
    checkVersion();
    if (System.nanoTime() - nextTrialNs >= 0) {
      String error = runTrial();
      if (error == null) {
        return Optional.ofNullable(executable);
      }
      nextTrialNs = System.nanoTime() + FAILURE_RETENTION.toNanos();
      LOGGER.atWarn().addKeyValue("reason", error).log("cannot run {} in its sandbox", name);
    }
    throw new FfmpegMissingException(
        "cannot run "
            + name
            + " in its sandbox, which admits no container and needs a cache directory without noexec");
  }

  /** Returns the error, or null after storing the result. */
  private @Nullable String runTrial() {
    try {
      Executable resolved = Executable.resolveProgram(name);
      Process trial = startVersionCommand(resolved);
      String error = new String(trial.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      if (trial.onExit().join().exitValue() != 0) {
        return error;
      }
      unconfinable = error.contains(Sandbox.UNAVAILABLE);
      executable = unconfinable ? null : resolved;
      return null;
    } catch (IOException e) {
      return e.toString();
    }
  }

  private Process startVersionCommand(@Nullable Executable confined) throws IOException {
    return FfmpegProcess.startProcess(
        List.of(name, "-version"), confined, UnaryOperator.identity());
  }
}
