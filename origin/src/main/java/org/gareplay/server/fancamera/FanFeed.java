package org.gareplay.server.fancamera;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One recording of a fan's live camera. It is transcoded from the start so that the operator can
 * preview it, but only segments that begin after the approval are published. They follow the
 * unsaved video of the feed's earlier recordings, which is transcoded from the log's pieces.
 */
public final class FanFeed {
  public static final String STOPPED_REASON = "the camera was stopped";

  private static final Logger logger = LoggerFactory.getLogger(FanFeed.class);
  private static final String FAILED_REASON = "the camera's video could not be processed";
  private static final String AHEAD_SUFFIX = "; it was sent far ahead of real time";
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private final OriginReplica replica;
  private final String name;
  private final Clip initialClip;
  private final FeedHost host;
  private final RecordingTranscoder transcoder;
  private final RecordingWriter writer;
  private final UploadCamera camera;
  private final FeedInput input;
  private final FeedSaver saver;
  private final FeedTimeouts timeouts;
  private final FeedPreview preview = new FeedPreview();
  private final Thread thread;
  private final AtomicReference<@Nullable String> abortReason = new AtomicReference<>();
  private volatile Clip.State state;

  /** Whether the feed is left open for another transcoder. */
  private volatile boolean released;

  private boolean failed;
  private boolean resumed;

  /** The feed's earlier recording on this replica, whose video is published first. */
  private @Nullable FanFeed predecessor;

  FanFeed(OriginReplica replica, FeedHost host, Clip clip) throws IOException {
    this.replica = replica;
    this.host = host;
    name = clip.name();
    initialClip = clip;
    state = clip.state();
    long nowMs = replica.getOptions().hooks().clockUs().getAsLong() / 1000;
    timeouts = new FeedTimeouts(Duration.ofMillis(Math.max(0, nowMs - clip.createdAtMs())));
    long id = RecordingIds.createId(replica.getMatchTimeMs(), replica.getOptions().replicaId());
    writer = new RecordingWriter(replica, name, id, this::isApproved);
    transcoder = RecordingTranscoder.startLive(replica, name, id);
    camera = transcoder.getCamera();
    input = new FeedInput(camera, writer);
    saver =
        new FeedSaver(
            replica, name, host.getRecoveryFailures(), this::isApproved, this::onChunkTranscoded);
    thread = new Thread(this::runFeed, name);
    thread.setDaemon(true);
  }

  /** Only a feed that is {@code resuming} has earlier recordings. */
  void start(@Nullable FanFeed previous, boolean resuming) {
    resumed = resuming;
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

  long getRecordingId() {
    return transcoder.getRecordingId();
  }

  FeedPreview.RecentVideo getRecentVideo() {
    return preview.getRecentVideo();
  }

  boolean isReleased() {
    return released;
  }

  /** Returns why the input is no longer accepted, or null while it is. */
  @Nullable String getAbortReason() {
    return abortReason.get();
  }

  /** See {@link FeedInput#appendPiece}. An approved feed's accepted piece is durable. */
  FeedInput.Result appendInput(int offset, byte[] piece) throws IOException {
    FeedInput.Result result;
    try {
      result = input.appendPiece(offset, piece);
      if (result == FeedInput.Result.ACCEPTED) {
        timeouts.onPieceAccepted();
        if (isApproved()) {
          writer.commitAll(transcoder.getCheckpoint());
        }
      }
    } catch (CommandException e) {
      if (FeedSaver.isTransient(e)) {
        throw e;
      }
      result = FeedInput.Result.MISMATCHED;
    }
    if (result == FeedInput.Result.MISMATCHED) {
      timeouts.onPieceMismatched();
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
   * Must be called once a second.
   *
   * @param available whether this replica accepts pieces now
   */
  public void abortIfTimedOut(boolean available) {
    saver.setConnected(available);
    if (!released && abortReason.get() == null) {
      String reason =
          timeouts.countInputSecond(
              available && !input.isWriting(), camera.getPicturelessDuration(), readState());
      if (reason != null) {
        abort(reason);
      }
    } else if (available && !saver.isBehind()) {
      FeedTimeouts.FlushState flush = timeouts.countFlushSecond();
      if (flush == FeedTimeouts.FlushState.AHEAD) {
        cancelTranscoding();
      } else if (flush == FeedTimeouts.FlushState.STALLED) {
        abandonRecordings();
      }
    }
  }

  /** Ends the feed for good, once its accepted video is saved. The fan sees {@code reason}. */
  public void abort(String reason) {
    abortReason.compareAndSet(null, reason);
    endInput();
  }

  /** Saves the accepted video without ending the feed, which the fan may resume elsewhere. */
  void release() {
    released = true;
    endInput();
  }

  /** Stops transcoding, and leaves the feed open with its pieces, for another transcoder. */
  public void abandonRecordings() {
    release();
    cancelTranscoding();
  }

  /** Discards the video that is not transcoded yet. */
  void cancelTranscoding() {
    if (released) {
      saver.markAbandoned();
    }
    saver.cancelRecovery();
    camera.close();
  }

  /** Follows {@link #release} when the replica stops. Unsaved video stays in the spool. */
  void awaitShutdown(long shutdownStartNs) throws InterruptedException {
    awaitFinished(SHUTDOWN_TIMEOUT.minusNanos(System.nanoTime() - shutdownStartNs));
    saver.onReplicaStopping();
    cancelTranscoding();
    awaitFinished(SHUTDOWN_TIMEOUT);
  }

  void awaitFinished(Duration timeout) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedJoin(thread, timeout.toNanos());
  }

  private void endInput() {
    input.endInput();
    if (!isApproved()) {
      camera.close();
    }
  }

  private void runFeed() {
    try (camera) {
      saveRecordings();
    } catch (IOException | InterruptedException | RuntimeException e) {
      reportFailure(e);
      // The feed's end would delete the pieces, and the failure may be this replica's alone.
      if (state == Clip.State.PUBLISHED && !released) {
        abandonRecordings();
        host.handOverFeed(name);
      }
    }
    closeInput();
    boolean ahead = saver.isCancelled() && state == Clip.State.PUBLISHED;
    endFeed((failed ? FAILED_REASON : abortReason.get()) + (ahead ? AHEAD_SUFFIX : ""));
  }

  private void saveRecordings() throws IOException, InterruptedException {
    CaptureChunk first = saver.readFirstApprovedChunk(transcoder);
    FanFeed previous = predecessor;
    predecessor = null;
    if (previous != null) {
      previous.thread.join();
    }
    List<StoredRecording> earlier = resumed && isApproved() ? awaitStoredRecordings() : List.of();
    if (earlier == null) {
      return;
    }
    saver.saveStoredRecordings(
        earlier.stream().filter(recording -> !host.isTranscoding(recording.id())).toList());
    if (saver.isCancelled()) {
      return;
    }
    saver.saveLiveRecording(transcoder, first, () -> !released);
    IOException failure = transcoder.getFailure();
    if (failure != null && !input.isEmpty()) {
      reportFailure(failure);
      // The process may have been killed, so the stored pieces get a second transcoder.
      camera.close();
      closeInput();
      List<StoredRecording> stored = awaitStoredRecordings();
      if (stored != null) {
        saver.saveStoredRecordings(
            stored.stream().filter(recording -> recording.id() == getRecordingId()).toList());
      }
    }
  }

  private void closeInput() {
    abortReason.compareAndSet(null, released ? null : FAILED_REASON);
    input.endInput();
    writer.close();
  }

  /** Waits through any outage. Returns null if the feed has moved or ended, or is cancelled. */
  private @Nullable List<StoredRecording> awaitStoredRecordings() {
    for (; !saver.isCancelled(); LockSupport.parkNanos(FeedSaver.RETRY_INTERVAL.toNanos())) {
      try {
        if (!host.isCurrentHost(name)) {
          return null;
        }
        if (!host.isRecovering(name)) {
          List<StoredRecording> stored =
              replica.queryMatch(match -> match.getRecordings().listRecordings(name));
          // Otherwise the list may have the recording that a later host is transcoding.
          return host.isCurrentHost(name) ? stored : null;
        }
      } catch (CommandException e) {
        logger.debug("cannot list the recordings of feed {} now: {}", name, e.getMessage());
      }
    }
    return null;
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
    while (!released) {
      try {
        host.endFeed(name, replica.getOptions().replicaId(), reason);
        return;
      } catch (CommandException e) {
        logger.debug("cannot end feed {} now: {}", name, e.getMessage());
        LockSupport.parkNanos(FeedSaver.RETRY_INTERVAL.toNanos());
      }
    }
  }

  private void onChunkTranscoded(CaptureChunk chunk) {
    timeouts.onChunkTranscoded(chunk.getDurationMs());
    preview.addChunk(chunk.renditions().get(0));
  }

  private boolean isApproved() {
    return readState() == Clip.State.PUBLISHED;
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
