package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.transport.ServerClock;
import picocli.CommandLine.Option;

/** The options that all generators of a run share. */
final class RunOptions {
  @Option(
      names = "--start",
      paramLabel = "UNIX_SECONDS",
      required = true,
      description = "When the phones begin to arrive.")
  private long startS;

  @Option(
      names = "--duration-s",
      paramLabel = "SECONDS",
      required = true,
      description = "The time from the start until the generators end.")
  private int durationS;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "Directory for this process's history.")
  private Path outputDirectory;

  long getStartUs() {
    return TimeUnit.SECONDS.toMicros(startS);
  }

  long getEndUs() {
    return TimeUnit.SECONDS.toMicros(startS + durationS);
  }

  /** Throws once the run has started, because a late generator would change the load. */
  HistoryFile createHistory(String name) throws IOException {
    if (ServerClock.getNowUs() > getStartUs() || durationS <= 0) {
      throw new IllegalArgumentException(
          "--start must be in the future and --duration-s positive, got %d and %d at %d"
              .formatted(startS, durationS, ServerClock.getNowUs() / 1_000_000));
    }
    HistoryFile history = new HistoryFile(outputDirectory, name);
    history.writeEvent(new Event(getStartUs(), Event.Kind.SCHEDULED, 0, durationS, 0));
    return history;
  }
}
