package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.api.SegmentView;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.message.Names;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code publish} command. */
@Command(
    name = "publish",
    description = {
      "Publish a live stream.",
      "Prints one JSON line for each segment that the origin has saved."
    })
final class PublishCommand implements Callable<Integer> {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 3;

  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;
  @Mixin private CameraOptions source;

  @Option(
      names = "--drain",
      description =
          "Capture nothing; only send what the spool holds. Title and format are ignored.")
  private boolean drainOnly;

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      defaultValue = "live",
      description = "Stream name (default: live).")
  private String stream;

  @Option(
      names = "--title",
      paramLabel = "TEXT",
      description = "Title that fans see, of up to 48 bytes (default: the stream's title or name).")
  private String title = "";

  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description = "Directory for unacknowledged segments (default: spool/NAME).")
  private @Nullable Path spoolDirectory;

  @Option(
      names = "--segments",
      paramLabel = "COUNT",
      description = "Stop after this many segments.")
  private int maxSegmentCount = Integer.MAX_VALUE;

  @Option(
      names = "--drain-timeout-s",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "Time to wait for acknowledgements after the input ends (default: 60).")
  private int drainTimeoutSeconds;

  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean stopping;

  /**
   * Keeps a reader of standard output that has stopped from blocking the publisher's event loop.
   */
  private final ExecutorService printer = Executors.newSingleThreadExecutor();

  @Override
  public Integer call() throws IOException {
    checkOptions();
    Path spool =
        Objects.requireNonNullElse(spoolDirectory, Path.of("spool", Names.checkStreamName(stream)));
    VenueFile venue = deployment.readVenue();
    try (Camera camera = source.openCamera();
        PublisherClient publisher =
            PublisherClient.start(
                venue,
                deployment.getKeys(),
                stream,
                drainOnly ? StreamFormat.BASIC : source.getStreamFormat(),
                spool,
                this::printSegment,
                drainOnly ? Publisher::setDrainOnly : created -> created.setTitle(title))) {
      if (camera != null) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopCapture(camera), "shutdown"));
        try {
          captureSegments(camera, publisher);
        } catch (IOException e) {
          // The video before the failure is still saved.
          publisher.awaitDrained(Duration.ofSeconds(drainTimeoutSeconds));
          throw e;
        }
      }
      if (!publisher.awaitDrained(Duration.ofSeconds(drainTimeoutSeconds))) {
        throw new IOException(
            "the origin did not acknowledge all segments within "
                + drainTimeoutSeconds
                + " s; they stay in "
                + spool
                + " for 'publish --drain'");
      }
      checkNothingDiscarded(publisher);
    } finally {
      CompletableFuture.runAsync(printer::shutdown, printer).join();
      finished.countDown();
    }
    return 0;
  }

  private static void checkNothingDiscarded(PublisherClient publisher) throws IOException {
    List<String> losses = new ArrayList<>();
    publisher
        .getDiscardCounts()
        .forEach((reason, count) -> losses.add(count + " (" + reason + ")"));
    if (!losses.isEmpty()) {
      throw new IOException("discarded segments: " + String.join(", ", losses));
    }
  }

  private void checkOptions() {
    Names.checkStreamTitle(title);
    if (source.getSourceCount() + (drainOnly ? 1 : 0) != 1) {
      throw new IllegalArgumentException("expected exactly one of INPUT, --built-in and --drain");
    }
    if (maxSegmentCount < 1 || drainTimeoutSeconds < 1) {
      throw new IllegalArgumentException("--segments and --drain-timeout-s must be at least 1");
    }
  }

  private void captureSegments(Camera camera, PublisherClient publisher) throws IOException {
    int segmentCount = 0;
    boolean last = false;
    CaptureChunk chunk;
    while (!last && (chunk = camera.readChunk()) != null) {
      if (chunk.isEndOfSegment()) {
        segmentCount++;
        last = stopping || segmentCount == maxSegmentCount;
      }
      publisher.setOnBackup(camera.isOnBackup());
      publisher.addChunk(
          chunk, last || camera.hasEnded() || (chunk.getDurationMs() == 0 && !camera.canResume()));
    }
  }

  /**
   * Ends the feed with the open segment, which then gets a short time to be saved. A short segment
   * ends by itself; closing the camera ends a long one.
   */
  private void stopCapture(Camera camera) {
    stopping = true;
    try {
      if (!finished.await(2L * Packager.MAX_CHUNK_MS, TimeUnit.MILLISECONDS)) {
        camera.close();
        var unused = finished.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void printSegment(Manifest manifest) {
    String line = Json.MAPPER.valueToTree(SegmentView.describeSegment(stream, manifest)).toString();
    printer.execute(() -> spec.commandLine().getOut().println(line));
  }
}
