package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.gareplay.server.api.SegmentView;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;

/** Publishes the withheld segments of a fan's camera through a temporary spool. */
final class WithheldRelease {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * The saved segments, and those that stay withheld.
   *
   * @param reason the origin's latest refusal, or ""
   */
  record Result(List<SegmentView> segments, int withheldCount, String reason) {}

  private WithheldRelease() {}

  /** A repetition saves no segment twice, because the origin recognises its token. */
  static Result publishSegments(
      OriginReplica replica, String name, List<Long> tokens, Duration timeout) throws IOException {
    if (tokens.isEmpty()) {
      return new Result(List.of(), 0, "");
    }
    OriginOptions options = replica.getOptions();
    Path directory = Files.createTempDirectory(options.getTemporaryDirectory(), "withheld");
    try {
      for (int index = 0; index < tokens.size(); index++) {
        long token = tokens.get(index);
        byte[] file =
            replica.queryMatch(match -> match.getWithheldSegments().readFile(name, token));
        Files.write(WithheldFiles.getPath(directory, index), file);
      }
      List<SegmentView> segments = new CopyOnWriteArrayList<>();
      String reason;
      try (PublisherClient publisher =
          PublisherClient.startRelease(
              options.venue(),
              options.keys(),
              name,
              directory,
              manifest -> segments.add(SegmentView.describeSegment(name, manifest)))) {
        awaitDrained(publisher, timeout);
        reason = publisher.getLatestRefusal();
      }
      int withheldCount = 0;
      for (int index = 0; index < tokens.size(); index++) {
        if (Files.exists(WithheldFiles.getPath(directory, index))) {
          withheldCount++;
        } else {
          replica.executeCommand(
              new Command.ChangeRecording(
                  new RecordingChange.DeleteWithheld(
                      name, tokens.get(index), /* published= */ true)));
        }
      }
      return new Result(segments, withheldCount, reason);
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  /** A server that stops interrupts its handlers. */
  private static void awaitDrained(PublisherClient publisher, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    boolean drained = false;
    while (!drained
        && deadlineNs - System.nanoTime() > 0
        && !Thread.currentThread().isInterrupted()) {
      drained = publisher.awaitDrained(POLL_INTERVAL);
    }
  }
}
