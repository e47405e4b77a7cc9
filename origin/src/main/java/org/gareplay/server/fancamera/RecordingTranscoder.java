package org.gareplay.server.fancamera;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.fancamera.StoredRecording.Checkpoint;
import org.gareplay.server.ingest.StartPoint;
import org.gareplay.server.ingest.UploadCamera;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Transcodes a recording, and tracks the checkpoint from which another replica could continue. One
 * thread reads; any thread may get the checkpoint or close the camera.
 */
final class RecordingTranscoder {
  private final OriginReplica replica;
  private final StoredRecording recording;
  private final UploadCamera camera;

  /** The position at which the camera's output starts. */
  private final long startMs;

  /** The starts of the segments that were not saved yet, as far as is known. */
  private final Deque<Checkpoint> unsavedSegments = new ArrayDeque<>();

  private volatile Checkpoint checkpoint = new Checkpoint(0, StartPoint.FIRST_PICTURE);
  private long positionMs;
  private long segmentStartMs;
  private boolean segmentOpen;
  private boolean failed;

  private RecordingTranscoder(
      OriginReplica replica, StoredRecording recording, UploadCamera camera, long startMs) {
    this.replica = replica;
    this.recording = recording;
    this.camera = camera;
    this.startMs = startMs;
    positionMs = startMs;
  }

  /** Transcodes the pieces that are written to {@link #getCamera}. */
  static RecordingTranscoder startLive(OriginReplica replica, StoredRecording recording)
      throws IOException {
    return new RecordingTranscoder(replica, recording, UploadCamera.open(Clip.Feed.FORMAT), 0);
  }

  /** Transcodes the stored bytes that follow both {@code checkpoint} and the saved segments. */
  static RecordingTranscoder startRecovery(
      OriginReplica replica, StoredRecording recording, Checkpoint checkpoint) throws IOException {
    long startMs = checkpoint.positionMs();
    for (long savedMs; (savedMs = findSavedMs(replica, recording, startMs)) > 0; ) {
      startMs += savedMs;
    }
    StartPoint start =
        new StartPoint(checkpoint.timestampUs(), 1000 * (startMs - checkpoint.positionMs()));
    return new RecordingTranscoder(
        replica,
        recording,
        UploadCamera.openFile(Clip.Feed.FORMAT, recording.getFile(), start),
        startMs);
  }

  UploadCamera getCamera() {
    return camera;
  }

  StoredRecording getRecording() {
    return recording;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Returns the position at which the latest chunk ends. */
  long getPositionMs() {
    return positionMs;
  }

  /** Returns the token of the latest chunk's segment. */
  long getSegmentToken() {
    return recording.getSegmentToken(segmentStartMs);
  }

  @Nullable CaptureChunk readChunk() throws IOException {
    CaptureChunk chunk;
    try {
      chunk = camera.readChunk();
    } catch (IOException e) {
      failed = true;
      throw e;
    }
    if (chunk == null) {
      return null;
    }
    if (!segmentOpen) {
      segmentStartMs = positionMs;
      unsavedSegments.add(createCheckpoint(positionMs));
      passSavedSegments();
    }
    positionMs += chunk.getDurationMs();
    segmentOpen = !chunk.isEndOfSegment();
    return chunk;
  }

  /**
   * Declares that the latest chunk's segment, which began before the approval, is not published.
   */
  void skipSegment() {
    unsavedSegments.clear();
    checkpoint = createCheckpoint(segmentStartMs + Clip.Feed.FORMAT.segmentMs());
  }

  private Checkpoint createCheckpoint(long atMs) {
    return new Checkpoint(atMs, camera.getSourceTimestampUs(1000 * (atMs - startMs)));
  }

  /** Segments are saved in order, so one that precedes a saved one is saved or discarded. */
  private void passSavedSegments() {
    try {
      for (Checkpoint segment : unsavedSegments) {
        if (findSavedMs(replica, recording, segment.positionMs()) > 0) {
          checkpoint = segment;
        }
      }
    } catch (CommandException catchingUp) {
      return;
    }
    unsavedSegments.removeIf(segment -> segment.positionMs() <= checkpoint.positionMs());
  }

  private static long findSavedMs(OriginReplica replica, StoredRecording recording, long atMs) {
    return replica.queryMatch(
        match ->
            match.findSavedDurationMs(recording.getFeedName(), recording.getSegmentToken(atMs)));
  }
}
