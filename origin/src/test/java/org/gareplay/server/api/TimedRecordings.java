package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/** Publishes video with the capture times of live cameras, but without their wait. */
public final class TimedRecordings {
  private TimedRecordings() {}

  /**
   * Publishes 6 s of the streams "main" and "goal", the second 300 ms later, and ends their feeds.
   * Returns the time in their middle.
   */
  public static Instant publishTwoCameras(VenueFile venue, KeyDirectory keys, Path directory)
      throws IOException {
    Instant start = Instant.now().minusSeconds(7);
    publishCamera(venue, keys, directory.resolve("main"), BuiltInCamera.View.MAIN, start);
    publishCamera(
        venue, keys, directory.resolve("goal"), BuiltInCamera.View.GOAL, start.plusMillis(300));
    return start.plusSeconds(3);
  }

  private static void publishCamera(
      VenueFile venue, KeyDirectory keys, Path spool, BuiltInCamera.View view, Instant start)
      throws IOException {
    Recording recording = BuiltInCamera.createRecording(view, 1, 3);
    String stream = spool.getFileName().toString();
    try (PublisherClient publisher =
        PublisherClient.start(venue, keys, stream, recording.format(), spool, manifest -> {})) {
      List<CaptureChunk> segments = recording.getWholeSegments();
      Instant end = start;
      for (int index = 0; index < segments.size(); index++) {
        end = end.plusMillis(segments.get(index).getDurationMs());
        long ageUs = Duration.between(end, Instant.now()).toNanos() / 1000;
        publisher.addChunk(segments.get(index), index == segments.size() - 1, ageUs);
      }
      assertThat(publisher.awaitDrained(Duration.ofSeconds(60))).isTrue();
    }
  }
}
