package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.StartPoint;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Transcodes a recording, and compares its segments with those that the log has saved. That gives
 * the checkpoint from which another replica could continue, and the video that is lost. One thread
 * reads; any thread may get the checkpoint or close the camera.
 */
final class RecordingTranscoder {
  /**
   * The transcoded video that the log lacks.
   *
   * @param lastSegmentSaved whether no other transcoder could save more, because segments are saved
   *     in order
   */
  record Loss(long durationMs, boolean lastSegmentSaved) {}

  private record SegmentStart(long positionMs, long timestampUs) {}

  private record RecoveryStart(long positionMs, long lostMs) {}

  private final OriginReplica replica;
  private final String feedName;
  private final long recordingId;
  private final UploadCamera camera;

  private final long startNs = System.nanoTime();

  /** The position at which the camera's output starts. */
  private final long startMs;

  /** The segments from the checkpoint on, oldest first. */
  private final List<SegmentStart> segments = new ArrayList<>();

  private volatile Checkpoint checkpoint;
  private BooleanSupplier checkpointBarrier = () -> true;
  private long positionMs;
  private long segmentStartMs;
  private boolean segmentOpen;
  private @Nullable IOException failure;

  private RecordingTranscoder(
      OriginReplica replica,
      String feedName,
      long recordingId,
      UploadCamera camera,
      Checkpoint checkpoint,
      long startMs) {
    this.replica = replica;
    this.feedName = feedName;
    this.recordingId = recordingId;
    this.camera = camera;
    this.checkpoint = checkpoint;
    this.startMs = startMs;
    positionMs = startMs;
  }

  /** Transcodes the pieces that are written to {@link #getCamera}. */
  static RecordingTranscoder startLive(OriginReplica replica, String feedName, long recordingId)
      throws IOException {
    Checkpoint start = new Checkpoint(0, StartPoint.FIRST_PICTURE, 0);
    UploadCamera camera = UploadCamera.open(Clip.Feed.FORMAT);
    return new RecordingTranscoder(replica, feedName, recordingId, camera, start, 0);
  }

  /** Transcodes the part of {@code file} that follows the checkpoint and the stored segments. */
  static RecordingTranscoder startRecovery(
      OriginReplica replica, StoredRecording recording, Path file) throws IOException {
    Checkpoint checkpoint = Objects.requireNonNull(recording.checkpoint());
    String feedName = recording.clipName();
    RecoveryStart first =
        replica.queryMatch(match -> findRecoveryStart(match, recording, checkpoint));
    long startMs = first.positionMs();
    StartPoint start =
        new StartPoint(checkpoint.timestampUs(), 1000 * (startMs - checkpoint.positionMs()));
    UploadCamera camera = UploadCamera.openFile(Clip.Feed.FORMAT, file, start);
    return new RecordingTranscoder(
        replica,
        feedName,
        recording.id(),
        camera,
        new Checkpoint(checkpoint.positionMs(), checkpoint.timestampUs(), first.lostMs()),
        startMs);
  }

  UploadCamera getCamera() {
    return camera;
  }

  long getRecordingId() {
    return recordingId;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** The checkpoint passes an unsaved segment only after {@code barrier} has returned true. */
  void setCheckpointBarrier(BooleanSupplier barrier) {
    checkpointBarrier = barrier;
  }

  /** Returns why the output ended before the input, or null. */
  @Nullable IOException getFailure() {
    return failure;
  }

  /** Returns the position at which the latest chunk ends. */
  long getPositionMs() {
    return positionMs;
  }

  /**
   * Returns the greatest age that the latest chunk of a live recording can have. Its sender may
   * have filmed since the transcoder's start, however late the first piece arrived.
   */
  long getLiveAgeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) - positionMs;
  }

  /** Returns the token of the latest chunk's segment. */
  long getSegmentToken() {
    return RecordingIds.getSegmentToken(recordingId, segmentStartMs);
  }

  /** Returns null once the output has ended or {@linkplain #getFailure failed}. */
  @Nullable CaptureChunk readChunk() {
    CaptureChunk chunk;
    try {
      chunk = camera.readChunk();
    } catch (IOException e) {
      failure = e;
      return null;
    }
    if (chunk == null) {
      return null;
    }
    if (!segmentOpen) {
      segmentStartMs = positionMs;
      segments.add(createSegmentStart(positionMs));
      advanceCheckpoint();
    }
    positionMs += chunk.getDurationMs();
    segmentOpen = !chunk.isEndOfSegment();
    return chunk;
  }

  /**
   * Declares that the latest chunk's segment, which began before the approval, is not published.
   */
  void skipSegment() {
    segments.clear();
    SegmentStart next = createSegmentStart(segmentStartMs + Clip.Feed.FORMAT.segmentMs());
    checkpoint = new Checkpoint(next.positionMs(), next.timestampUs(), 0);
  }

  /** Requires a current replica, and that no chunk still waits to be saved. */
  Loss measureLoss() {
    long lostMs = checkpoint.lostMs();
    boolean lastSegmentSaved = true;
    long[] savedMs = readSavedDurationsMs();
    for (int index = 0; index < savedMs.length; index++) {
      lostMs += Math.max(0, getDurationMs(index) - savedMs[index]);
      lastSegmentSaved = getDurationMs(index) > 0 ? savedMs[index] > 0 : lastSegmentSaved;
    }
    return new Loss(lostMs, lastSegmentSaved);
  }

  private SegmentStart createSegmentStart(long atMs) {
    return new SegmentStart(atMs, camera.getSourceTimestampUs(1000 * (atMs - startMs)));
  }

  /**
   * Segments are saved in order, so one that precedes a saved one is saved, withheld or lost for
   * good.
   */
  private void advanceCheckpoint() {
    long[] savedMs;
    try {
      savedMs = readSavedDurationsMs();
    } catch (CommandException catchingUp) {
      return;
    }
    if (!checkpointBarrier.getAsBoolean()) {
      return;
    }
    long lostMs = checkpoint.lostMs();
    for (int index = 0; index < savedMs.length; index++) {
      if (savedMs[index] > 0) {
        SegmentStart saved = segments.get(index);
        checkpoint = new Checkpoint(saved.positionMs(), saved.timestampUs(), lostMs);
      }
      lostMs += Math.max(0, getDurationMs(index) - savedMs[index]);
    }
    segments.removeIf(segment -> segment.positionMs() < checkpoint.positionMs());
  }

  private long getDurationMs(int index) {
    long endMs = index + 1 < segments.size() ? segments.get(index + 1).positionMs() : positionMs;
    return endMs - segments.get(index).positionMs();
  }

  /** Returns what one state of the log has saved of each of {@link #segments}. */
  private long[] readSavedDurationsMs() {
    List<SegmentStart> starts = List.copyOf(segments);
    return replica.queryMatch(
        match ->
            starts.stream()
                .mapToLong(start -> findSavedMs(match, feedName, recordingId, start.positionMs()))
                .toArray());
  }

  private static long findSavedMs(MatchState match, String feedName, long recordingId, long atMs) {
    return match.findSavedDurationMs(feedName, RecordingIds.getSegmentToken(recordingId, atMs));
  }

  /** A withheld segment is known to be whole only if the log also has its successor. */
  private static RecoveryStart findRecoveryStart(
      MatchState match, StoredRecording recording, Checkpoint checkpoint) {
    String feedName = recording.clipName();
    LongPredicate withheld =
        atMs ->
            match
                .getWithheldSegments()
                .wasWithheld(feedName, RecordingIds.getSegmentToken(recording.id(), atMs));
    long atMs = checkpoint.positionMs();
    long lostMs = checkpoint.lostMs();
    while (true) {
      long savedMs = findSavedMs(match, feedName, recording.id(), atMs);
      long nextMs = atMs + Clip.Feed.FORMAT.segmentMs();
      if (savedMs > 0) {
        atMs += savedMs;
      } else if (withheld.test(atMs)
          && (withheld.test(nextMs) || findSavedMs(match, feedName, recording.id(), nextMs) > 0)) {
        lostMs += nextMs - atMs;
        atMs = nextMs;
      } else {
        return new RecoveryStart(atMs, lostMs);
      }
    }
  }
}
