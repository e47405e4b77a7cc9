package org.gareplay.server.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One recording of a fan's live camera. It is transcoded from the start so that the operator can
 * preview it, but only segments that begin after the approval are published.
 */
final class FanFeed {
  static final String STOPPED_REASON = "the camera was stopped";

  private static final Logger logger = LoggerFactory.getLogger(FanFeed.class);
  private static final String FAILED_REASON = "the camera's video could not be processed";
  private static final int IDLE_TIMEOUT_SECONDS = 15;
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  /** Video leaves the transcoder in real time, so this bounds how far a sender may be ahead. */
  private static final int FLUSH_TIMEOUT_SECONDS = 75;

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
  private final Clip initialClip;
  private final UploadCamera camera;
  private final Thread thread;
  private final FeedInput input;

  /** The creation of the feed, so that a resumption extends no limit. */
  private final long startNs;

  private final AtomicInteger idleSeconds = new AtomicInteger();
  private volatile RecentVideo recentVideo = new RecentVideo(List.of(), 0);
  private volatile Clip.State state;

  /** Whether the feed is left open for another transcoder. */
  private volatile boolean released;

  private final AtomicReference<@Nullable String> abortReason = new AtomicReference<>();
  private volatile boolean replicaStopping;
  private volatile boolean cancelled;
  private boolean failed;
  private final ByteArrayOutputStream openSegment = new ByteArrayOutputStream();
  private int flushSeconds;

  /** The feed's earlier recording on this replica, whose video is published first. */
  private @Nullable FanFeed predecessor;

  FanFeed(OriginReplica replica, Clip clip) throws IOException {
    this.replica = replica;
    name = clip.name();
    initialClip = clip;
    state = clip.state();
    long ageUs = replica.getOptions().hooks().clockUs().getAsLong() - 1000 * clip.createdAtMs();
    startNs = System.nanoTime() - 1000 * Math.max(0, ageUs);
    camera = UploadCamera.open(Clip.Feed.FORMAT);
    input = new FeedInput(camera);
    thread = new Thread(this::runFeed, name);
    thread.setDaemon(true);
  }

  void start(@Nullable FanFeed previous) {
    predecessor = previous;
    thread.start();
  }

  String getName() {
    return name;
  }

  int getPhoneId() {
    return initialClip.phoneId();
  }

  long getCreatedAtMs() {
    return initialClip.createdAtMs();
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

  /** See {@link FeedInput#appendPiece}. */
  FeedInput.Result appendInput(int offset, byte[] piece) throws IOException {
    FeedInput.Result result = input.appendPiece(offset, piece);
    if (result == FeedInput.Result.ACCEPTED) {
      idleSeconds.set(0);
    } else if (result == FeedInput.Result.MISMATCHED) {
      idleSeconds.set(IDLE_TIMEOUT_SECONDS - (int) FeedHost.RESUME_TIMEOUT.toSeconds());
    } else if (result == FeedInput.Result.TOO_LARGE) {
      abort("the camera reached the limit of " + (FeedInput.MAX_BYTES >> 30) + " GiB");
    }
    return result;
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  boolean isFinished() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  /**
   * Must be called once a second. Idle time is counted in these calls, so that neither a pause of
   * this process nor an outage counts against the sender.
   *
   * @param available whether this replica accepts pieces now
   */
  void abortIfTimedOut(boolean available) {
    long ageNs = System.nanoTime() - startNs;
    Clip.State currentState = readState();
    if (released || abortReason.get() != null) {
      if (available && ++flushSeconds > FLUSH_TIMEOUT_SECONDS) {
        cancelTranscoding();
      }
    } else if (idleSeconds.updateAndGet(seconds -> available ? seconds + 1 : Math.min(seconds, 0))
        > IDLE_TIMEOUT_SECONDS) {
      abort("the camera sent no video for " + IDLE_TIMEOUT_SECONDS + " s");
    } else if (currentState == Clip.State.PENDING && ageNs > APPROVAL_TIMEOUT.toNanos()) {
      abort("the camera was not approved within " + APPROVAL_TIMEOUT.toMinutes() + " minutes");
    } else if (ageNs > MAX_DURATION.toNanos()) {
      abort("the camera reached the limit of " + MAX_DURATION.toMinutes() + " minutes");
    }
  }

  /** Ends the feed for good, once its accepted video is saved. The fan sees {@code reason}. */
  void abort(String reason) {
    abortReason.compareAndSet(null, reason);
    endInput();
  }

  /** Saves the accepted video without ending the feed, which the fan may resume elsewhere. */
  void release() {
    released = true;
    endInput();
  }

  /** Discards the video that is not transcoded yet. */
  void cancelTranscoding() {
    cancelled = true;
    camera.close();
  }

  /** Follows {@link #release} when the replica stops. Unsaved video stays in the spool. */
  void awaitShutdown(long shutdownStartNs) throws InterruptedException {
    awaitFinished(SHUTDOWN_TIMEOUT.minusNanos(System.nanoTime() - shutdownStartNs));
    replicaStopping = true;
    cancelTranscoding();
    awaitFinished(SHUTDOWN_TIMEOUT);
  }

  void awaitFinished(Duration timeout) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedJoin(thread, timeout.toNanos());
  }

  private void endInput() {
    input.endInput();
    if (readState() != Clip.State.PUBLISHED) {
      camera.close();
    }
  }

  private void runFeed() {
    String loss = "";
    try (camera) {
      CaptureChunk first = readFirstApprovedChunk();
      FanFeed previous = predecessor;
      predecessor = null;
      if (previous != null) {
        previous.thread.join();
      }
      loss = first == null ? "" : publishChunks(first);
    } catch (IOException | InterruptedException | RuntimeException e) {
      reportFailure(e);
      loss = "; its last video was not saved";
    }
    abortReason.compareAndSet(null, released ? null : FAILED_REASON);
    input.endInput();
    endFeed((failed ? FAILED_REASON : abortReason.get()) + loss);
  }

  private void reportFailure(Exception failure) {
    failed = true;
    logger
        .atWarn()
        .addKeyValue("feed", name)
        .addKeyValue("reason", failure.getMessage())
        .log("fan feed failed");
  }

  /** Repeats the command through an outage, so that the fan gets the true reason. */
  private void endFeed(String reason) {
    Command command =
        new Command.EndFeed(name, new Clip.Feed(replica.getOptions().replicaId(), reason));
    while (!released) {
      try {
        replica.executeCommand(command);
        logger
            .atInfo()
            .addKeyValue("feed", name)
            .addKeyValue("reason", reason)
            .log("fan feed ended");
        return;
      } catch (CommandException e) {
        logger.debug("cannot end feed {} now: {}", name, e.getMessage());
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  /** Returns null if the input ends before a segment begins with the feed approved. */
  private @Nullable CaptureChunk readFirstApprovedChunk() {
    boolean segmentStart = true;
    CaptureChunk chunk;
    while ((chunk = readChunk()) != null
        && !(segmentStart && readState() == Clip.State.PUBLISHED)) {
      segmentStart = chunk.isEndOfSegment();
    }
    return chunk;
  }

  /** Returns what was lost as a suffix of the end reason, or "". */
  private String publishChunks(CaptureChunk first) throws IOException {
    try (FeedSpool spool =
        new FeedSpool(replica, FeedSpool.createDirectory(replica.getOptions(), name))) {
      StopFilter stops = new StopFilter(replica, name);
      CaptureChunk chunk = first;
      while (chunk != null) {
        CaptureChunk admitted = stops.filterChunk(chunk);
        if (admitted != null) {
          spool.addChunk(admitted, chunk.getDurationMs() == 0 && !released);
        }
        chunk = chunk.isEndOfSegment() && readState() != Clip.State.PUBLISHED ? null : readChunk();
      }
      String loss = cancelled ? "; video that was sent far ahead of real time was not saved" : "";
      spool.awaitSaved(() -> replicaStopping);
      long unsavedMs = spool.getUnsavedMs() + stops.getWithheldMs();
      return unsavedMs > 0
          ? loss + "; " + unsavedMs / 1000.0 + " s of its video were not saved"
          : loss;
    }
  }

  /** Also updates the preview. Returns null once the transcoder has ended or failed. */
  private @Nullable CaptureChunk readChunk() {
    CaptureChunk capture;
    try {
      capture = camera.readChunk();
    } catch (IOException e) {
      if (!input.isEmpty()) {
        reportFailure(e);
      }
      return null;
    }
    if (capture != null) {
      LayerChunk chunk = capture.renditions().get(0);
      idleSeconds.updateAndGet(seconds -> Math.min(seconds, 0));
      openSegment.writeBytes(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()));
      if (chunk.endOfSegment()) {
        recentVideo = recentVideo.addSegment(openSegment.toByteArray());
        openSegment.reset();
      }
    }
    return capture;
  }

  /** Returns the last known state while the replica is catching up. */
  private Clip.State readState() {
    try {
      state = replica.queryMatch(match -> match.getCatalogue().getClip(name).state());
    } catch (CommandException e) {
      logger.debug("cannot read feed {} now: {}", name, e.getMessage());
    }
    return state;
  }
}
