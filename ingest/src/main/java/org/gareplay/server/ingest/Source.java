package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection to an input, as a sequence of parts within which the tracks stay the same. One
 * thread reads; any thread may close it.
 */
interface Source extends AutoCloseable {
  static Source ofParts(List<Part> parts) {
    Iterator<Part> remaining = parts.iterator();
    return () -> remaining.hasNext() ? remaining.next() : null;
  }

  /** Blocks until the next part starts. Returns null after the last one or {@link #close}. */
  @Nullable Part readPart() throws IOException;

  /** Returns whether to decode the latest part, which ffmpeg has opened, or else to skip it. */
  default boolean acceptPart(SourceDescription description) throws IOException {
    return true;
  }

  /** Reports that ffmpeg could not open the latest part, and so cannot describe it. */
  default void onOpenFailed() {}

  /** Returns whether the input is certainly a recording, whatever its parts declare. */
  default boolean isRecording() {
    return false;
  }

  /** Returns whether the parts hold the segments of live HLS, which ffmpeg then cannot tell. */
  default boolean isLiveHls() {
    return false;
  }

  /** Returns the duration of the segments skipped where the timestamps cannot show a gap. */
  default long getSkippedUs() {
    return 0;
  }

  /** Returns what was read instead of the input itself, after the last part. */
  default List<RecordedPart> listRecordedParts() {
    return List.of();
  }

  /** Returns whether the server has declared the input's length in bytes. */
  default boolean hasSize() {
    return false;
  }

  /** Returns whether the bytes have ended before their declared length. */
  default boolean isTruncated() {
    return false;
  }

  @Override
  default void close() {}
}
