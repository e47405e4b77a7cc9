package org.gareplay.server.fancamera;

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
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One recording of a fan's live camera. It is transcoded from the start so that the operator can
 * preview it, but only segments that begin after the approval are published. They follow the
 * unsaved video of the feed's earlier recordings, which is transcoded from their stored bytes.
 */
public final class FanFeed {
  public static final String STOPPED_REASON = "the camera was stopped";

  private static final Logger logger = LoggerFactory.getLogger(FanFeed.class);
  private static final String FAILED_REASON = "the camera's video could not be processed";
  static final String UNSAVED_SUFFIX = "; its last video was not saved";
  private static final int IDLE_TIMEOUT_SECONDS = 15;
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);

  /** After this many attempts, a reachable peer that sends no copies no longer delays the feed. */
  private static final int MAX_COMPLETE_COLLECTION_COUNT = 4;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  /** Video leaves the transcoder in real time, so this bounds how far a sender may be ahead. */
  private static final int FLUSH_TIMEOUT_SECONDS = 75;

  private static final int RECENT_SEGMENT_COUNT = 3;

  /** The latest complete segments, oldest first, and when the last of them ended. */
  public record RecentVideo(List<byte[]> segments, long endedAtNs) {
    public byte[] getLatestSegment() {
      return segments.get(segments.size() - 1);
    }

    public long getAgeMs() {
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
  private final FeedHost host;
  private final RecordingReplicator replicator;
  private final RecordingTranscoder transcoder;
  private final UploadCamera camera;
  private volatile @Nullable UploadCamera recoveryCamera;
  private volatile @Nullable FeedSpool currentSpool;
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
  private boolean resumed;
  private final ByteArrayOutputStream openSegment = new ByteArrayOutputStream();
  private int flushSeconds;

  /** Whether the thread waits for the origin or catches up, so that its sender is not to blame. */
  private volatile boolean behind;

  /** The feed's earlier recording on this replica, whose video is published first. */
  private @Nullable FanFeed predecessor;

  FanFeed(OriginReplica replica, FeedHost host, RecordingReplicator replicator, Clip clip)
      throws IOException {
    this.replica = replica;
    this.host = host;
    this.replicator = replicator;
    name = clip.name();
    initialClip = clip;
    state = clip.state();
    long nowMs = replica.getOptions().hooks().clockUs().getAsLong() / 1000;
    startNs = System.nanoTime() - 1_000_000 * Math.max(0, nowMs - clip.createdAtMs());
    long id = StoredRecording.createId(replica.getMatchTimeMs(), replica.getOptions().replicaId());
    StoredRecording recording = replicator.getStore().openRecording(name, id);
    transcoder = RecordingTranscoder.startLive(replica, recording);
    camera = transcoder.getCamera();
    input = new FeedInput(camera, recording);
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

  StoredRecording getRecording() {
    return transcoder.getRecording();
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

  /** See {@link FeedInput#appendPiece}. An approved feed's accepted piece is durable. */
  FeedInput.Result appendInput(int offset, byte[] piece) throws IOException {
    FeedInput.Result result = input.appendPiece(offset, piece, readState() == Clip.State.PUBLISHED);
    if (result == FeedInput.Result.ACCEPTED) {
      idleSeconds.set(0);
      if (readState() == Clip.State.PUBLISHED) {
        replicator.replicateRecording(getRecording(), transcoder.getCheckpoint());
        // A later host may have collected the copies before they had this piece.
        return host.isCurrentHost(name) ? result : FeedInput.Result.MISMATCHED;
      }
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
   * this process, an outage nor a blocked piece counts against the sender.
   *
   * @param available whether this replica accepts pieces now
   */
  public void abortIfTimedOut(boolean available) {
    FeedSpool spool = currentSpool;
    if (spool != null) {
      spool.setConnected(available);
    }
    long ageNs = System.nanoTime() - startNs;
    Clip.State currentState = readState();
    if (released || abortReason.get() != null) {
      if (available && !behind && ++flushSeconds > FLUSH_TIMEOUT_SECONDS) {
        cancelTranscoding();
      }
    } else if (idleSeconds.updateAndGet(
                seconds -> available && !input.isWriting() ? seconds + 1 : Math.min(seconds, 0))
            > IDLE_TIMEOUT_SECONDS
        || camera.getPicturelessDuration().toSeconds() >= IDLE_TIMEOUT_SECONDS) {
      abort("the camera sent no video for " + IDLE_TIMEOUT_SECONDS + " s");
    } else if (currentState == Clip.State.PENDING && ageNs > APPROVAL_TIMEOUT.toNanos()) {
      abort("the camera was not approved within " + APPROVAL_TIMEOUT.toMinutes() + " minutes");
    } else if (ageNs > MAX_DURATION.toNanos()) {
      abort("the camera reached the limit of " + MAX_DURATION.toMinutes() + " minutes");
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

  /** Discards the video that is not transcoded yet. */
  void cancelTranscoding() {
    cancelled = true;
    camera.close();
    UploadCamera recovering = recoveryCamera;
    if (recovering != null) {
      recovering.close();
    }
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
      behind = true;
      FanFeed previous = predecessor;
      predecessor = null;
      if (previous != null) {
        previous.thread.join();
      }
      List<StoredRecording> earlier =
          resumed && readState() == Clip.State.PUBLISHED ? collectEarlierRecordings() : List.of();
      if (earlier == null) {
        loss = UNSAVED_SUFFIX;
      } else {
        for (StoredRecording recording : earlier) {
          loss += recoverRecording(recording);
        }
        loss += publishChunks(transcoder, first, new StopFilter(replica, name));
        if (transcoder.hasFailed() && !cancelled) {
          // The process may have been killed, so the stored pieces get a second transcoder.
          abortReason.compareAndSet(null, released ? null : FAILED_REASON);
          input.endInput();
          camera.close();
          loss += recoverRecording(getRecording());
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      reportFailure(e);
      loss = UNSAVED_SUFFIX;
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
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Returns null if the input ends before a segment begins with the feed approved. */
  private @Nullable CaptureChunk readFirstApprovedChunk() {
    boolean segmentStart = true;
    CaptureChunk chunk;
    while ((chunk = readChunk(transcoder)) != null
        && !(segmentStart && readState() == Clip.State.PUBLISHED)) {
      transcoder.skipSegment();
      segmentStart = chunk.isEndOfSegment();
    }
    return chunk;
  }

  /** Waits through any outage. Returns null if the feed has moved or ended, or is cancelled. */
  private @Nullable List<StoredRecording> collectEarlierRecordings() {
    int attemptCount = 0;
    for (; !cancelled; LockSupport.parkNanos(RETRY_INTERVAL.toNanos())) {
      try {
        if (!host.isCurrentHost(name)) {
          return null;
        }
        if (!host.isRecovering(name)) {
          replicator.collectRecordings(name, attemptCount++ < MAX_COMPLETE_COLLECTION_COUNT);
          List<StoredRecording> earlier = host.listAbandonedRecordings(name);
          // Otherwise the list may have the recording that a later host is transcoding.
          return host.isCurrentHost(name) ? earlier : null;
        }
      } catch (CommandException e) {
        logger.debug("cannot collect the recordings of feed {} now: {}", name, e.getMessage());
      }
    }
    return null;
  }

  /** Returns what was lost as a suffix of the end reason, or "". */
  private String recoverRecording(StoredRecording recording) throws IOException {
    StoredRecording.Checkpoint checkpoint = recording.getCheckpoint();
    if (checkpoint == null) {
      replicator.deleteLocally(recording);
      return "";
    }
    RecordingTranscoder source = RecordingTranscoder.startRecovery(replica, recording, checkpoint);
    try (UploadCamera recovering = source.getCamera()) {
      recoveryCamera = recovering;
      StopFilter stops = new StopFilter(replica, name);
      long ageMs = estimateAgeMs(source);
      stops.setInitialAge(ageMs);
      recovering.setInitialAge(Duration.ofMillis(ageMs));
      behind = false;
      return publishChunks(source, cancelled ? null : readChunk(source), stops);
    }
  }

  /** Returns what was lost as a suffix of the end reason, or "". */
  private String publishChunks(
      RecordingTranscoder source, @Nullable CaptureChunk first, StopFilter stops)
      throws IOException {
    boolean drained = true;
    long unsavedMs = 0;
    if (first != null) {
      try (FeedSpool spool =
          new FeedSpool(replica, FeedSpool.createDirectory(replica.getOptions(), name))) {
        currentSpool = spool;
        boolean lastRecording = source.equals(transcoder);
        CaptureChunk chunk = first;
        while (chunk != null) {
          long ageMs = lastRecording ? 0 : estimateAgeMs(source);
          behind = ageMs > 0;
          CaptureChunk admitted = stops.filterChunk(chunk);
          // The next host transcodes the interrupted segment whole.
          if (admitted != null && !replicaStopping) {
            boolean endOfFeed = lastRecording && chunk.getDurationMs() == 0 && !released;
            spool.addChunk(admitted, source.getSegmentToken(), endOfFeed, ageMs);
          }
          chunk =
              chunk.isEndOfSegment() && readState() != Clip.State.PUBLISHED
                  ? null
                  : readChunk(source);
        }
        behind = true;
        drained = spool.awaitSaved(() -> replicaStopping);
        unsavedMs = spool.getUnsavedMs() + stops.getWithheldMs();
      }
    }
    boolean cutShort = cancelled || source.hasFailed();
    if (drained && !cutShort) {
      replicator.deleteEverywhere(source.getRecording());
    }
    // A former host deletes each copy of a recording once it has saved all of its video.
    String loss =
        cancelled && state == Clip.State.PUBLISHED
            ? "; video that was sent far ahead of real time was not saved"
            : cutShort
                    && !source.equals(transcoder)
                    && source.getPositionMs() > 0
                    && !source.getRecording().isDeleted()
                ? UNSAVED_SUFFIX
                : "";
    return unsavedMs > 0
        ? loss + "; " + unsavedMs / 1000.0 + " s of its video were not saved"
        : loss;
  }

  /** Returns how long ago the latest chunk was filmed, if its recording started without delay. */
  private long estimateAgeMs(RecordingTranscoder source) {
    return Math.max(
        0,
        replica.getMatchTimeMs() - source.getRecording().getStartedAtMs() - source.getPositionMs());
  }

  /** Also updates the preview. Returns null once {@code source} has ended or failed. */
  private @Nullable CaptureChunk readChunk(RecordingTranscoder source) {
    CaptureChunk capture;
    try {
      capture = source.readChunk();
    } catch (IOException e) {
      if (source.equals(transcoder) && !input.isEmpty()) {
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
