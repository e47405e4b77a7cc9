package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.ChunkTiming;
import org.gareplay.server.message.Names;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(PublishCommand.class);

  /** The pictures that are still in the encoders after this time count as discarded. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

  /** Covers the report of withheld segments and the spool's last fsync. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;
  @Mixin private CameraOptions source;
  @Mixin private SpoolOptions spool;
  @Mixin private DrainOptions drain;

  @Option(
      names = "--drain",
      description =
          "Capture nothing; only send what the spool holds. Title and format are ignored.")
  private boolean drainOnly;

  @Option(
      names = "--main",
      negatable = true,
      description = "Rank a new stream first (default: only the stream named live).")
  private @Nullable Boolean mainCamera;

  @Option(
      names = "--title",
      paramLabel = "TEXT",
      description = "Title that fans see, of up to 48 bytes (default: the stream's title or name).")
  private String title = "";

  @Option(
      names = "--segments",
      paramLabel = "COUNT",
      description = "Stop after this many segments.")
  private int maxSegmentCount = Integer.MAX_VALUE;

  private final CountDownLatch captureEnded = new CountDownLatch(1);
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean stopping;
  private volatile boolean recordingInterrupted;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    String stream = spool.getStream();
    VenueFile venue = deployment.readVenue();
    Path spoolDirectory =
        drainOnly ? spool.findExistingDirectory(deployment) : spool.findDirectory(deployment);
    try (SegmentPrinter printer = new SegmentPrinter(stream, spec.commandLine().getOut());
        Camera camera = source.openCamera();
        PublisherClient publisher =
            PublisherClient.start(
                venue,
                deployment.getKeys(),
                stream,
                drainOnly ? StreamFormat.BASIC : source.getStreamFormat(),
                spoolDirectory,
                printer::printSegment,
                this::configurePublisher)) {
      if (camera != null) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopCapture(camera), "shutdown"));
        try {
          captureSegments(camera, publisher);
        } catch (IOException e) {
          // The video before the failure is still saved.
          captureEnded.countDown();
          publisher.awaitDrained(drain.getTimeout());
          throw e;
        }
      }
      captureEnded.countDown();
      drain.drainSpool(
          publisher,
          spoolDirectory.toString(),
          "publish --drain",
          camera == null ? 0 : camera.getDiscardedVideo().frameCount());
      if (recordingInterrupted) {
        throw new IOException("a signal stopped publish before the end of the recording");
      }
    } finally {
      finished.countDown();
    }
    return 0;
  }

  private void configurePublisher(Publisher publisher) {
    if (drainOnly) {
      publisher.setDrainOnly();
    } else {
      publisher.setTitle(title);
      publisher.setMainCamera(
          Objects.requireNonNullElse(
              mainCamera, spool.getStream().equals(SpoolOptions.DEFAULT_STREAM)));
    }
  }

  private void checkOptions() {
    Names.checkStreamTitle(title);
    if (source.getSourceCount() + (drainOnly ? 1 : 0) != 1) {
      throw new IllegalArgumentException("expected exactly one of INPUT, --built-in and --drain");
    }
    if (maxSegmentCount < 1) {
      throw new IllegalArgumentException("--segments must be at least 1");
    }
    drain.checkOptions();
  }

  private void captureSegments(Camera camera, PublisherClient publisher) throws IOException {
    int segmentCount = 0;
    boolean last = false;
    CaptureChunk chunk;
    while (!last && (chunk = camera.readChunk()) != null) {
      boolean flushing = stopping && camera.stopReceiving();
      if (chunk.isEndOfSegment()) {
        segmentCount++;
        last = (stopping && !flushing) || segmentCount == maxSegmentCount;
      }
      publisher.setOnBackup(camera.isOnBackup());
      publisher.setSkippedMs(
          camera.getSkippedMs() + camera.getDiscardedVideo().durationUs() / 1000);
      ChunkTiming timing = camera.getTiming();
      publisher.addChunk(
          chunk,
          last || camera.hasEnded() || (chunk.getDurationMs() == 0 && !camera.canResume()),
          timing.endNs(),
          timing.discontinuity());
    }
  }

  /**
   * Ends the feed, and the process as if the input had ended. The next chunk ends a live input or a
   * short segment, so that the feed's last chunk is marked. This ends the others.
   */
  private void stopCapture(Camera camera) {
    if (finished.getCount() == 0) {
      return;
    }
    recordingInterrupted = captureEnded.getCount() > 0 && camera.isFiniteRecording();
    stopping = true;
    LOGGER
        .atInfo()
        .addKeyValue("drain_timeout_s", drain.getTimeout().toSeconds())
        .log("stopping once the spool is sent");
    try {
      if (!captureEnded.await(2L * Packager.MAX_CHUNK_MS, TimeUnit.MILLISECONDS)
          && !(camera.stopReceiving()
              && captureEnded.await(FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
        camera.close();
      }
      Main.haltAfterCommand(drain.getTimeout().plus(CLOSE_TIMEOUT));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
