package org.gareplay.emulator.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/** Publishes a built-in camera until it is closed. */
public final class DemoCamera implements AutoCloseable {
  private static final int PUBLICATION_TIMEOUT_S = 60;
  private static final Map<String, String> TITLES =
      Map.of("main", "Main camera", "goal", "Behind the goal", "corner", "Corner", "wide", "Wide");

  private final String streamName;
  private final BuiltInCamera camera;
  private final PublisherClient publisher;
  private final CountDownLatch firstSegmentSaved = new CountDownLatch(1);
  private final Thread captureThread;

  public DemoCamera(
      VenueFile venue,
      KeyDirectory keys,
      String streamName,
      BuiltInCamera camera,
      Path spoolDirectory)
      throws IOException {
    this.streamName = streamName;
    this.camera = camera;
    publisher =
        PublisherClient.start(
            venue,
            keys,
            streamName,
            camera.getFormat(),
            spoolDirectory,
            manifest -> firstSegmentSaved.countDown(),
            created -> created.setTitle(TITLES.getOrDefault(streamName, "")));
    captureThread = new Thread(this::publishChunks, "camera-" + streamName);
  }

  public void startCapture() {
    captureThread.start();
  }

  public void awaitFirstSegment() throws IOException, InterruptedException {
    if (!firstSegmentSaved.await(PUBLICATION_TIMEOUT_S, TimeUnit.SECONDS)) {
      throw new IOException(
          "the origin saved no segment of stream "
              + streamName
              + " within "
              + PUBLICATION_TIMEOUT_S
              + " s");
    }
  }

  private void publishChunks() {
    try {
      for (CaptureChunk chunk = camera.readChunk(); chunk != null; chunk = camera.readChunk()) {
        publisher.addChunk(chunk, /* endOfFeed= */ false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    camera.close();
    try {
      captureThread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    publisher.close();
  }
}
