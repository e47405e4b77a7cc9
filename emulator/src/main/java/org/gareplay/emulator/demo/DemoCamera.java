package org.gareplay.emulator.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.runtime.PublisherClient;

/** Publishes one view of the built-in video to an emulated venue until it is closed. */
public final class DemoCamera implements AutoCloseable {
  private static final int PUBLICATION_TIMEOUT_S = 60;

  private final String streamName;
  private final BuiltInCamera camera;
  private final PublisherClient publisher;
  private final CountDownLatch firstSegmentSaved = new CountDownLatch(1);
  private final CompletableFuture<Boolean> captureEnded = new CompletableFuture<>();

  public DemoCamera(
      Emulation emulation, StreamSettings stream, BuiltInCamera.View view, Path spoolDirectory)
      throws IOException {
    streamName = stream.name();
    camera = new BuiltInCamera(view, stream.getFormat());
    publisher =
        PublisherClient.start(
            emulation.getVenue(),
            emulation.getKeys(),
            streamName,
            camera.getFormat(),
            spoolDirectory,
            manifest -> firstSegmentSaved.countDown());
    new Thread(this::publishChunks, "camera-" + streamName).start();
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
    } finally {
      captureEnded.complete(true);
    }
  }

  @Override
  public void close() {
    camera.close();
    captureEnded.join();
    publisher.close();
  }
}
