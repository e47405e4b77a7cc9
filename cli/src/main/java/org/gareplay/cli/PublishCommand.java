package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.api.SegmentView;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.CameraInput;
import org.gareplay.server.ingest.FfmpegCamera;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.origin.Names;
import org.gareplay.server.runtime.PublisherClient;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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

  @Parameters(
      paramLabel = "INPUT",
      arity = "0..1",
      description = "A file, a capture device or a URL that ffmpeg reads.")
  private @Nullable String input;

  @Option(
      names = "--built-in",
      paramLabel = "VIEW",
      arity = "0..1",
      fallbackValue = "main",
      description = "Publish the built-in video, main or goal, which needs no ffmpeg.")
  private BuiltInCamera.@Nullable View builtInView;

  @Option(names = "--drain", description = "Capture nothing; only send what the spool holds.")
  private boolean drainOnly;

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      defaultValue = "live",
      description = "Stream name (default: live).")
  private String stream;

  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description = "Directory for unacknowledged segments (default: spool/NAME).")
  private @Nullable Path spoolDirectory;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "ffmpeg input format, such as v4l2.")
  private @Nullable String ffmpegFormat;

  @Option(names = "--loop", description = "Repeat the input file.")
  private boolean loop;

  @Option(
      names = "--mbps",
      defaultValue = "4",
      description = "Bitrate in Mbit/s, at most 25 (default: 4).")
  private double mbps;

  @Option(
      names = "--width",
      defaultValue = "1280",
      description = "Width in pixels (default: 1280).")
  private int width;

  @Option(
      names = "--height",
      defaultValue = "720",
      description = "Height in pixels (default: 720).")
  private int height;

  @Option(
      names = "--segments",
      paramLabel = "COUNT",
      description = "Stop after this many segments of 2 s.")
  private int maxSegmentCount = Integer.MAX_VALUE;

  @Option(
      names = "--drain-timeout-s",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "Time to wait for acknowledgements after the input ends (default: 60).")
  private int drainTimeoutSeconds;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    Path spool =
        Objects.requireNonNullElse(spoolDirectory, Path.of("spool", Names.checkStreamName(stream)));
    VenueFile venue = deployment.readVenue();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    try (Camera camera = openCamera();
        PublisherClient publisher =
            PublisherClient.start(venue, deployment.getKeys(), stream, spool, this::printSegment)) {
      if (camera != null) {
        // Closing the camera ends the open segment, which then gets a short time to be saved.
        Runtime.getRuntime()
            .addShutdownHook(
                new Thread(
                    () -> {
                      camera.close();
                      finished
                          .completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                          .join();
                    },
                    "shutdown"));
        captureSegments(camera, publisher);
      }
      if (!publisher.awaitDrained(Duration.ofSeconds(drainTimeoutSeconds))) {
        throw new IOException(
            "the origin did not acknowledge all segments within "
                + drainTimeoutSeconds
                + " s; they stay in "
                + spool
                + " for 'publish --drain'");
      }
    } finally {
      finished.complete(true);
    }
    return 0;
  }

  private void checkOptions() {
    if (Collections.frequency(List.of(input != null, builtInView != null, drainOnly), true) != 1) {
      throw new IllegalArgumentException("expected exactly one of INPUT, --built-in and --drain");
    }
    // Leaves room for the encoder's overshoot below GenerationCutter.MAX_SEGMENT_BYTES.
    if (!(mbps >= 0.2 && mbps <= 25)) {
      throw new IllegalArgumentException("--mbps must be from 0.2 to 25, got " + mbps);
    }
    if (maxSegmentCount < 1 || drainTimeoutSeconds < 1) {
      throw new IllegalArgumentException("--segments and --drain-timeout-s must be at least 1");
    }
  }

  private @Nullable Camera openCamera() throws IOException {
    StreamFormat format = new StreamFormat(2000, 2000, List.of((int) Math.round(mbps * 1000)));
    if (input != null) {
      return FfmpegCamera.open(
          new CameraInput(input, ffmpegFormat, loop), new VideoFormat(width, height, format, 60));
    }
    return builtInView == null ? null : new BuiltInCamera(builtInView, format);
  }

  private void captureSegments(Camera camera, PublisherClient publisher) throws IOException {
    int segmentCount = 0;
    CaptureChunk chunk;
    while (segmentCount < maxSegmentCount && (chunk = camera.readChunk()) != null) {
      segmentCount += chunk.isEndOfSegment() ? 1 : 0;
      publisher.addChunk(
          chunk.renditions().get(0), segmentCount == maxSegmentCount || chunk.getDurationMs() == 0);
    }
  }

  private void printSegment(Manifest manifest) {
    spec.commandLine()
        .getOut()
        .println(Json.MAPPER.valueToTree(SegmentView.describeSegment(stream, manifest)).toString());
  }
}
