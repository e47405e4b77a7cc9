package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.api.RecordingReader;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.ingest.ProcessFailedException;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the recordings of a feed, and finishes each in the log with the video that it lost. A
 * recording that is not finished stays there for another transcoder, or counts as a loss when the
 * feed ends. One thread saves; any thread may call the other methods.
 */
final class FeedSaver {
  static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** The delays between them double from 1 s. Another replica then takes over. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final Logger logger = LoggerFactory.getLogger(FeedSaver.class);

  private final OriginReplica replica;
  private final String name;
  private final RecoveryFailures failures;
  private final BooleanSupplier approved;
  private final Consumer<CaptureChunk> chunkListener;
  private volatile @Nullable UploadCamera recoveryCamera;
  private volatile @Nullable FeedSpool currentSpool;
  private volatile boolean cancelled;
  private volatile boolean abandoned;
  private volatile boolean replicaStopping;
  private volatile boolean behind;

  FeedSaver(
      OriginReplica replica,
      String name,
      RecoveryFailures failures,
      BooleanSupplier approved,
      Consumer<CaptureChunk> chunkListener) {
    this.replica = replica;
    this.name = name;
    this.failures = failures;
    this.approved = approved;
    this.chunkListener = chunkListener;
  }

  /** Returns whether it waits for the origin or catches up, which is not the sender's fault. */
  boolean isBehind() {
    return behind;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** See {@link FeedSpool#setConnected}. */
  void setConnected(boolean connected) {
    FeedSpool spool = currentSpool;
    if (spool != null) {
      spool.setConnected(connected);
    }
  }

  /** Stops transcoding stored recordings. */
  void cancelRecovery() {
    cancelled = true;
    UploadCamera camera = recoveryCamera;
    if (camera != null) {
      camera.close();
    }
  }

  /** Leaves the unsaved video to another transcoder. Must precede the kill of this one. */
  void markAbandoned() {
    abandoned = true;
  }

  /** Ends each wait for the origin. Unsaved video stays in the spool. */
  void onReplicaStopping() {
    replicaStopping = true;
  }

  /** Returns null if the input ends before a segment begins with the feed approved. */
  @Nullable CaptureChunk readFirstApprovedChunk(RecordingTranscoder source) {
    boolean segmentStart = true;
    CaptureChunk chunk;
    while ((chunk = readChunk(source)) != null && !(segmentStart && approved.getAsBoolean())) {
      source.skipSegment();
      segmentStart = chunk.isEndOfSegment();
    }
    behind = true;
    return chunk;
  }

  /**
   * Finishes the recording unless its transcoder fails or is cancelled.
   *
   * @param lastRecording whether the feed ends with the input
   */
  void saveLiveRecording(
      RecordingTranscoder source, @Nullable CaptureChunk first, BooleanSupplier lastRecording)
      throws IOException {
    if (publishChunks(source, first, /* live= */ true, lastRecording)
        && source.getFailure() == null) {
      finishRecording(source, /* truncated= */ false);
    }
  }

  /**
   * Saves the unsaved video of {@code recordings}, in order. Waits through any outage.
   *
   * @throws IOException if this replica's disk or transcoder fails, which leaves the pieces stored
   */
  void saveStoredRecordings(List<StoredRecording> recordings)
      throws IOException, InterruptedException {
    for (StoredRecording recording : recordings) {
      if (recording.checkpoint() == null) {
        repeatUntilAnswered(() -> commitFinish(recording.id(), 0, false, /* fenced= */ true));
        continue;
      }
      Path file = Files.createTempFile(replica.getOptions().getTemporaryDirectory(), "feed", "");
      try {
        FileState state = awaitFile(recording, file);
        if (state != FileState.OBSOLETE) {
          saveFile(recording, file, state == FileState.TRUNCATED);
        }
      } finally {
        Files.deleteIfExists(file);
      }
    }
  }

  private enum FileState {
    COMPLETE,
    TRUNCATED,
    /** A former host has finished the recording, the feed is closed, or this saver cancelled. */
    OBSOLETE
  }

  private FileState awaitFile(StoredRecording recording, Path file)
      throws IOException, InterruptedException {
    for (; !cancelled; LockSupport.parkNanos(RETRY_INTERVAL.toNanos())) {
      try {
        return RecordingReader.writeFile(
                replica, recording, file, FeedSpace.MIN_RECOVERY_FREE_BYTES)
            ? FileState.COMPLETE
            : FileState.TRUNCATED;
      } catch (CommandException e) {
        if (!isTransient(e)) {
          break;
        }
        if (e.toResult().status() == CommandResult.Status.DISK_FULL) {
          throw new IOException(e.getMessage(), e);
        }
        logger.debug("cannot read a recording of feed {} now: {}", name, e.getMessage());
      }
    }
    return FileState.OBSOLETE;
  }

  /** Finishing deletes the pieces, so a failure that is not the file's gets further attempts. */
  private void saveFile(StoredRecording recording, Path file, boolean truncated)
      throws IOException {
    for (int attemptCount = 1;
        !tryToSaveFile(recording, file, truncated, attemptCount == MAX_ATTEMPT_COUNT);
        attemptCount++) {
      for (int waitCount = 0; waitCount < 1 << attemptCount && !cancelled; waitCount++) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Returns false if the transcoder has failed, and another may save more. */
  private boolean tryToSaveFile(
      StoredRecording recording, Path file, boolean truncated, boolean lastAttempt)
      throws IOException {
    RecordingTranscoder source = RecordingTranscoder.startRecovery(replica, recording, file);
    try (UploadCamera camera = source.getCamera()) {
      recoveryCamera = camera;
      camera.setInitialAge(Duration.ofMillis(estimateAgeMs(source)));
      behind = false;
      if (publishChunks(source, cancelled ? null : readChunk(source), false, () -> false)) {
        IOException failure = source.getFailure();
        if (failure != null && !(failure instanceof InvalidVideoException)) {
          if (!lastAttempt) {
            return false;
          }
          if (!(failure instanceof ProcessFailedException process && process.isResourceError())
              || !failures.addFailure(name, recording.id())) {
            throw failure;
          }
        }
        finishRecording(source, truncated || failure != null);
      }
    }
    return true;
  }

  /** Returns whether the origin has saved or refused each chunk up to the end of the output. */
  private boolean publishChunks(
      RecordingTranscoder source,
      @Nullable CaptureChunk first,
      boolean live,
      BooleanSupplier lastRecording)
      throws IOException {
    if (first == null) {
      behind = true;
      return !cancelled;
    }
    CaptureEstimator captures = new CaptureEstimator(replica, name);
    // The transcoder may have delayed the first chunk.
    captures.setInitialAge(
        (live ? source.getLiveAgeMs() : estimateAgeMs(source)) + first.getDurationMs());
    try (FeedSpool spool = FeedSpool.create(replica, name)) {
      currentSpool = spool;
      source.setCheckpointBarrier(spool::commitWithheldSegments);
      CaptureChunk chunk = first;
      while (chunk != null) {
        long ageMs = live ? 0 : estimateAgeMs(source);
        behind = ageMs > 0;
        CaptureContext context = captures.estimateContext(chunk);
        // The next host transcodes the interrupted segment whole.
        if (!replicaStopping && !abandoned) {
          boolean endOfFeed = chunk.getDurationMs() == 0 && lastRecording.getAsBoolean();
          spool.addChunk(chunk, source.getSegmentToken(), context, endOfFeed, ageMs);
        }
        chunk = chunk.isEndOfSegment() && !approved.getAsBoolean() ? null : readChunk(source);
      }
      behind = true;
      if (abandoned && !replicaStopping) {
        spool.markObsolete();
        return false;
      }
      return spool.awaitSaved(() -> replicaStopping) && !cancelled;
    }
  }

  /** A former host leaves to the current one whatever that could still save. */
  private void finishRecording(RecordingTranscoder source, boolean truncated) {
    repeatUntilAnswered(
        () -> {
          replica.awaitCurrent();
          RecordingTranscoder.Loss loss = source.measureLoss();
          boolean fenced = truncated || !loss.lastSegmentSaved();
          commitFinish(source.getRecordingId(), loss.durationMs(), truncated, fenced);
        });
  }

  private void commitFinish(long recordingId, long lostMs, boolean truncated, boolean fenced) {
    replica.executeCommand(
        new Command.ChangeRecording(
            new RecordingChange.Finish(name, recordingId, lostMs, truncated),
            fenced ? replica.getOptions().replicaId() : Command.ChangeRecording.ANY_HOST));
  }

  private void repeatUntilAnswered(Runnable request) {
    for (; !replicaStopping; LockSupport.parkNanos(RETRY_INTERVAL.toNanos())) {
      try {
        request.run();
        return;
      } catch (CommandException e) {
        logger.debug("cannot finish a recording of feed {}: {}", name, e.getMessage());
        if (!isTransient(e)) {
          return;
        }
      }
    }
  }

  static boolean isTransient(CommandException error) {
    CommandResult.Status status = error.toResult().status();
    return status == CommandResult.Status.UNAVAILABLE || status == CommandResult.Status.DISK_FULL;
  }

  /** Returns how long ago the latest chunk was filmed, if its recording started without delay. */
  private long estimateAgeMs(RecordingTranscoder source) {
    long startedAtMs = RecordingIds.getStartedAtMs(source.getRecordingId());
    return Math.max(0, replica.getMatchTimeMs() - startedAtMs - source.getPositionMs());
  }

  private @Nullable CaptureChunk readChunk(RecordingTranscoder source) {
    CaptureChunk chunk = source.readChunk();
    if (chunk != null) {
      chunkListener.accept(chunk);
    }
    return chunk;
  }
}
