package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.SegmentSplitter;
import org.jspecify.annotations.Nullable;

/**
 * Holds each chunk until as much time has passed since the first read as the stream has lasted.
 * That plays a file in real time and never delays a live source, which cannot run ahead.
 */
final class PacedSplitter {
  private final SegmentSplitter splitter;
  private long startNs;
  private long streamDurationMs;

  PacedSplitter(InputStream input) {
    splitter = new SegmentSplitter(input, VideoFormat.FRAMES_PER_SEGMENT);
  }

  @Nullable LayerChunk readChunk() throws IOException {
    if (streamDurationMs == 0) {
      startNs = System.nanoTime();
    }
    LayerChunk chunk = splitter.readChunk();
    if (chunk == null) {
      return null;
    }
    streamDurationMs += chunk.durationMs();
    try {
      TimeUnit.NANOSECONDS.sleep(startNs + streamDurationMs * 1_000_000 - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("capture was interrupted");
    }
    return chunk;
  }
}
