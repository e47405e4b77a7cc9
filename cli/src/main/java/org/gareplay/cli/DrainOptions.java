package org.gareplay.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.publisher.PublisherClient;
import picocli.CommandLine.Option;

/** The wait for a spool to be sent, and its outcome. */
final class DrainOptions {
  @Option(
      names = "--drain-timeout-s",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "Time to wait for acknowledgements after the input ends (default: 60).")
  private int timeoutSeconds;

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  void checkOptions() {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("--drain-timeout-s must be at least 1");
    }
  }

  /**
   * Waits until the spool is sent.
   *
   * @param retryCommand the command that sends what is left after a timeout
   * @param discardedFrameCount the captured frames that did not reach the spool
   * @throws IOException unless all video was saved
   */
  void drainSpool(
      PublisherClient publisher, String spool, String retryCommand, long discardedFrameCount)
      throws IOException {
    List<String> problems = new ArrayList<>();
    boolean drained = publisher.awaitDrained(getTimeout());
    if (!drained) {
      problems.add(
          "the origin did not acknowledge all segments within %d s; they stay in %s for '%s'"
              .formatted(timeoutSeconds, spool, retryCommand));
    }
    List<String> discards = new ArrayList<>();
    publisher
        .getDiscardCounts()
        .forEach((reason, count) -> discards.add(count + " (" + reason + ")"));
    if (discardedFrameCount > 0) {
      problems.add(
          "discarded frames: %d (a backup replaced them, an encoder failed, or this host was too slow)"
              .formatted(discardedFrameCount));
    }
    if (!discards.isEmpty()) {
      problems.add("discarded segments: " + String.join(", ", discards));
    }
    if (drained && publisher.getWithheldCount() > 0) {
      publisher.awaitReported();
      problems.add(
          "%d segment(s) are withheld in %s for 'spool publish' or 'spool discard'"
              .formatted(publisher.getWithheldCount(), spool));
    }
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }
}
