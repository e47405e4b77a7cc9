package org.gareplay.server.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running {@code ffmpeg} or {@code ffprobe} whose result is on standard output. */
final class FfmpegProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FfmpegProcess.class);

  private final Process process;
  private final CompletableFuture<String> errorMessage = new CompletableFuture<>();
  private volatile boolean closed;

  FfmpegProcess(String program, List<String> arguments) throws FfmpegMissingException {
    List<String> command = new ArrayList<>(List.of(program, "-loglevel", "repeat+error"));
    command.addAll(arguments);
    try {
      process = new ProcessBuilder(command).start();
    } catch (IOException e) {
      throw new FfmpegMissingException(program, e);
    }
    Thread reader = new Thread(this::readErrors, program + "-stderr");
    reader.setDaemon(true);
    reader.start();
  }

  /** Kills the process after {@code timeout}, which makes {@link #checkExit} fail. */
  FfmpegProcess setTimeout(Duration timeout) {
    var unused =
        process
            .onExit()
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                timedOut -> {
                  errorMessage.complete(
                      "processing exceeded the timeout of " + timeout.toSeconds() + " s");
                  killProcess();
                  return process;
                });
    return this;
  }

  OutputStream getStandardInput() {
    return process.getOutputStream();
  }

  InputStream getStandardOutput() {
    return process.getInputStream();
  }

  /** Waits for the exit, and throws if it was a failure that {@link #close} did not cause. */
  void checkExit(String inputName) throws InvalidVideoException {
    if (process.onExit().join().exitValue() != 0 && !closed) {
      throw new InvalidVideoException(
          "cannot read " + inputName + " as a video: " + errorMessage.join());
    }
  }

  @Override
  public void close() {
    closed = true;
    killProcess();
    process.onExit().join();
  }

  /** Unlike {@link Process#destroyForcibly}, this lets a reader reach the end of the output. */
  private void killProcess() {
    process.toHandle().destroyForcibly();
  }

  private void readErrors() {
    String cause = "ffmpeg was terminated";
    try (BufferedReader reader = process.errorReader(StandardCharsets.UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        LOGGER.debug("ffmpeg: {}", line);
        // The text before the last colon repeats the input's path, which a fan must not see.
        cause = line.substring(line.lastIndexOf(": ") + 1).strip();
      }
    } catch (IOException e) {
      cause = e.toString();
    }
    errorMessage.complete(cause);
  }
}
