package org.gareplay.server.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.runtime.PublisherClient;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fan's live camera. It is transcoded from the start so that the operator can preview it, but
 * only segments that begin after the approval are published.
 */
final class FanFeed {
  static final String STOPPED_REASON = "the camera was stopped";

  private static final Logger logger = LoggerFactory.getLogger(FanFeed.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_INPUT_BYTES = 1L << 30;

  private static final int RECENT_SEGMENT_COUNT = 3;

  /** The latest complete segments, oldest first, and when the last of them ended. */
  record RecentVideo(List<byte[]> segments, long endedAtNs) {
    byte[] getLatestSegment() {
      return segments.get(segments.size() - 1);
    }

    long getAgeMs() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - endedAtNs);
    }

    private RecentVideo addSegment(byte[] segment) {
      List<byte[]> kept =
          new ArrayList<>(
              segments.subList(
                  Math.max(0, segments.size() + 1 - RECENT_SEGMENT_COUNT), segments.size()));
      kept.add(segment);
      return new RecentVideo(kept, System.nanoTime());
    }
  }

  private final OriginReplica replica;
  private final String name;
  private final int phoneId;
  private final UploadCamera camera;
  private final Thread thread;
  private final Semaphore writePermit = new Semaphore(1);

  /** The creation of the feed, so that a resumption extends no limit. */
  private final long startNs;

  private volatile long lastInputNs = System.nanoTime();
  private volatile RecentVideo recentVideo = new RecentVideo(List.of(), 0);
  private volatile boolean approved;

  /** Whether the feed is left open for another transcoder. */
  private volatile boolean released;

  private final AtomicReference<@Nullable String> abortReason = new AtomicReference<>();
  private long inputBytes;

  FanFeed(OriginReplica replica, Clip clip) throws IOException {
    this.replica = replica;
    name = clip.name();
    phoneId = clip.phoneId();
    approved = clip.state() == Clip.State.PUBLISHED;
    long ageUs = replica.getOptions().hooks().clockUs().getAsLong() - 1000 * clip.createdAtMs();
    startNs = System.nanoTime() - 1000 * Math.max(0, ageUs);
    camera = UploadCamera.open();
    thread = new Thread(this::runFeed, name);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  String getName() {
    return name;
  }

  int getPhoneId() {
    return phoneId;
  }

  RecentVideo getRecentVideo() {
    return recentVideo;
  }

  boolean isReleased() {
    return released;
  }

  /** Returns why the input is no longer accepted, or null while it is. */
  @Nullable String getAbortReason() {
    return abortReason.get();
  }

  /**
   * Blocks while the input is ahead of real time.
   *
   * @param offset the piece's position in the input, or -1 for its end; a repeated piece is ignored
   */
  void appendInput(int offset, Callable<byte[]> pieceReader) throws Exception {
    if (!writePermit.tryAcquire()) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "the pieces of feed \"" + name + "\" must be sent one at a time");
    }
    try {
      byte[] piece = pieceReader.call();
      if (offset >= 0 && offset != inputBytes) {
        if ((long) offset + piece.length <= inputBytes) {
          return;
        }
        throw new IllegalArgumentException("offset is " + offset + ", expected " + inputBytes);
      }
      inputBytes += piece.length;
      Requests.checkBodySize(inputBytes, MAX_INPUT_BYTES);
      lastInputNs = System.nanoTime();
      camera.writeInput(piece);
    } finally {
      writePermit.release();
    }
  }

  void endInput() throws IOException {
    camera.endInput();
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  boolean isFinished() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  void abortIfTimedOut() {
    long nowNs = System.nanoTime();
    if (nowNs - lastInputNs > IDLE_TIMEOUT.toNanos()) {
      abort("the camera sent no video for " + IDLE_TIMEOUT.toSeconds() + " s");
    } else if (!approved && nowNs - startNs > APPROVAL_TIMEOUT.toNanos()) {
      abort("the camera was not approved within " + APPROVAL_TIMEOUT.toMinutes() + " minutes");
    } else if (nowNs - startNs > MAX_DURATION.toNanos()) {
      abort("the camera reached the limit of " + MAX_DURATION.toMinutes() + " minutes");
    }
  }

  /** Ends the feed for good. The fan sees {@code reason}. */
  void abort(String reason) {
    abortReason.compareAndSet(null, reason);
    camera.close();
  }

  /** Stops transcoding without ending the feed, which the fan may resume elsewhere. */
  void release() {
    released = true;
    camera.close();
  }

  void awaitFinished() throws InterruptedException {
    thread.join(DRAIN_TIMEOUT.toMillis());
  }

  private void runFeed() {
    String reason = STOPPED_REASON;
    try (camera) {
      boolean open = true;
      while (open && readState() == Clip.State.PENDING) {
        open = readSegment(chunk -> {});
      }
      if (open && readState() == Clip.State.PUBLISHED) {
        approved = true;
        publishSegments();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      reason = "the camera's video could not be processed";
      logger
          .atWarn()
          .addKeyValue("feed", name)
          .addKeyValue("reason", e.getMessage())
          .log("fan feed failed");
    }
    if (!released) {
      endFeed(Objects.requireNonNullElse(abortReason.get(), reason));
    }
  }

  private void endFeed(String reason) {
    CommandResult result =
        replica
            .submitCommand(
                new Command.EndFeed(name, new Clip.Feed(replica.getOptions().replicaId(), reason)))
            .exceptionally(
                failure -> new CommandResult(CommandResult.Status.UNAVAILABLE, failure.toString()))
            .join();
    logger
        .atInfo()
        .addKeyValue("feed", name)
        .addKeyValue("reason", reason)
        .addKeyValue("recorded", result.isOk())
        .log("fan feed ended");
  }

  private void publishSegments() throws IOException, InterruptedException {
    OriginOptions options = replica.getOptions();
    Path spool = Files.createTempDirectory(options.getTemporaryDirectory(), "feed");
    try (PublisherClient publisher =
        PublisherClient.start(
            options.venue(), options.keys(), name, camera.getFormat(), spool, manifest -> {})) {
      boolean open = true;
      while (open && readState() == Clip.State.PUBLISHED) {
        open = readSegment(chunk -> publisher.addChunk(chunk, chunk.getDurationMs() == 0));
      }
      if (!open
          && !released
          && abortReason.get() == null
          && publisher.awaitDrained(DRAIN_TIMEOUT)) {
        // The end removes the stream at once, so the last segment must have played by then.
        Thread.sleep(options.playoutDelayMs() + (long) Manifest.NOMINAL_DURATION_MS);
      }
    } finally {
      Directories.deleteRecursively(spool);
    }
  }

  /**
   * Passes the chunks of the next segment to {@code sink}; returns false at the end of the input.
   */
  private boolean readSegment(Consumer<CaptureChunk> sink) throws IOException {
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    for (CaptureChunk capture = camera.readChunk(); capture != null; capture = camera.readChunk()) {
      LayerChunk chunk = capture.renditions().get(0);
      lastInputNs = System.nanoTime();
      sink.accept(capture);
      segment.writeBytes(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()));
      if (chunk.endOfSegment()) {
        recentVideo = recentVideo.addSegment(segment.toByteArray());
        return true;
      }
    }
    return false;
  }

  private Clip.State readState() {
    return replica.queryMatch(match -> match.getCatalogue().getClip(name).state());
  }
}
