package org.gareplay.server.ingest;

import java.io.Closeable;
import java.io.IOException;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;

/** A live source of chunks. One thread reads; any thread may close it. */
public interface Camera extends Closeable {
  /** Starts a camera. */
  interface Opener {
    Camera openCamera() throws IOException;
  }

  StreamFormat getFormat();

  /** Returns the frame rate of the latest chunk, or 0 if it is unknown. */
  default int getFramesPerSecond() {
    return 0;
  }

  /** Returns the timing of the chunk that {@link #readChunk} has just returned. */
  default ChunkTiming getTiming() {
    return ChunkTiming.createContinuous(System.nanoTime());
  }

  /** Returns the video so far that this camera has received, and will never return. */
  default DiscardedVideo getDiscardedVideo() {
    return DiscardedVideo.NONE;
  }

  /** Returns whether more chunks may follow the empty chunk that has just closed a segment. */
  default boolean canResume() {
    return false;
  }

  /**
   * Returns whether the chunk that {@link #readChunk} has just returned is known to be the last.
   */
  default boolean hasEnded() throws IOException {
    return false;
  }

  /** Returns whether the source is a recording that is played once. Any thread may call this. */
  default boolean isFiniteRecording() {
    return false;
  }

  /** Returns whether a backup input replaces the camera now. */
  default boolean isOnBackup() {
    return false;
  }

  /**
   * Returns the duration of the live video and sound lost so far at the source that the origin
   * cannot find in the chunks' capture times: gaps that a source's buffer or a repeated picture
   * hides, changes of tracks, and any sound.
   */
  default long getSkippedMs() {
    return 0;
  }

  /**
   * Blocks until the next chunk has been captured. If the source ends or is interrupted within a
   * segment, an empty chunk closes that segment. After an interruption, the next segment starts
   * with a key frame.
   *
   * @return null after the end of the source or {@link #close}
   * @throws InvalidVideoException if the source fails for good
   */
  @Nullable CaptureChunk readChunk() throws IOException;

  /**
   * Stops receiving a live source, so that the chunks end after the pictures received so far. Any
   * thread may call this, repeatedly.
   *
   * @return false, without an effect, if the camera plays a source at its own pace
   */
  default boolean stopReceiving() {
    return false;
  }

  @Override
  void close();
}
