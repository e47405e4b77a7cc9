package org.gareplay.server.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fan's live camera. It is transcoded from the start so that the operator can preview it, but
 * only segments that begin after the approval are published.
 */
final class FanFeed {
  private static final Logger logger = LoggerFactory.getLogger(FanFeed.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_INPUT_BYTES = 1L << 30;

  private final OriginReplica replica;
  private final String name;
  private final int phoneId;
  private final UploadCamera camera;
  private final Thread thread;
  private final Semaphore writePermit = new Semaphore(1);
  private final long startNs = System.nanoTime();
  private volatile long lastInputNs = startNs;
  private volatile byte[] latestSegment = new byte[0];
  private volatile boolean approved;
  private volatile boolean aborted;
  private long inputBytes;

  FanFeed(OriginReplica replica, String name, int phoneId) throws IOException {
    this.replica = replica;
    this.name = name;
    this.phoneId = phoneId;
    camera = UploadCamera.open();
    thread = new Thread(this::runFeed, name);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  int getPhoneId() {
    return phoneId;
  }

  /** Returns an empty array until the first segment is complete. */
  byte[] getLatestSegment() {
    return latestSegment;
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

  boolean isFinished() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  void abortIfTimedOut() {
    long nowNs = System.nanoTime();
    if (nowNs - lastInputNs > IDLE_TIMEOUT.toNanos()
        || nowNs - startNs > (approved ? MAX_DURATION : APPROVAL_TIMEOUT).toNanos()) {
      abort();
    }
  }

  void abort() {
    aborted = true;
    camera.close();
  }

  void awaitFinished() throws InterruptedException {
    thread.join(DRAIN_TIMEOUT.toMillis());
  }

  private void runFeed() {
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
      logger
          .atWarn()
          .addKeyValue("feed", name)
          .addKeyValue("reason", e.getMessage())
          .log("fan feed failed");
    }
    CommandResult result =
        replica
            .submitCommand(new Command.ModerateClip(name, false))
            .exceptionally(
                failure -> new CommandResult(CommandResult.Status.UNAVAILABLE, failure.toString()))
            .join();
    logger
        .atInfo()
        .addKeyValue("feed", name)
        .addKeyValue("withdrawn", result.isOk())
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
      if (!open && !aborted && publisher.awaitDrained(DRAIN_TIMEOUT)) {
        // The withdrawal stops the stream at once, so the last segment must have played by then.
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
        latestSegment = segment.toByteArray();
        return true;
      }
    }
    return false;
  }

  private Clip.State readState() {
    return replica.queryMatch(match -> match.getCatalogue().getClip(name).state());
  }
}
