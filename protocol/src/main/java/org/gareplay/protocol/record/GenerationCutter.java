package org.gareplay.protocol.record;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.media.LayerChunk;

/** Cuts the chunks of one segment into generations while the segment is being captured. */
public final class GenerationCutter {
  /** Limit on both layers of a segment together: 33 Mbit/s at the nominal duration. */
  public static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** The size at which the origin closes a live generation: about 170 symbols. */
  public static final int LIVE_TARGET_BYTES = 210_000;

  /** The content of one closed generation. */
  @SuppressWarnings("ArrayRecordComponent") // Passed without copying and never compared.
  public record Generation(boolean keyLayer, byte[] content) {}

  /** A slow stream closes a generation after this much video, so that little is left at the end. */
  private static final int MAX_DURATION_MS = 600;

  /**
   * Each symbol of a generation takes a byte from the payload of all its frames. Lower renditions
   * serve full channels, so theirs are shorter by this factor. The top one also serves recovery,
   * which has no windows. See journal/generation-size.md.
   */
  private static final int LOWER_RENDITION_DIVISOR = 4;

  private final int targetBytes;
  private final ByteArrayOutputStream keyBuffer = new ByteArrayOutputStream();
  private final ByteArrayOutputStream dependentBuffer = new ByteArrayOutputStream();
  private int generationCount;
  private int closedBytes;
  private int dependentDurationMs;

  public GenerationCutter(int topTargetBytes, int rendition) {
    targetBytes = rendition == 0 ? topTargetBytes : topTargetBytes / LOWER_RENDITION_DIVISOR;
  }

  /**
   * Returns the generations that {@code chunk} closes, key layer first.
   *
   * @throws IllegalArgumentException if the segment exceeds {@link #MAX_SEGMENT_BYTES}
   */
  public List<Generation> addChunk(LayerChunk chunk) {
    long segmentBytes =
        (long) closedBytes
            + keyBuffer.size()
            + dependentBuffer.size()
            + chunk.keyBytes().length
            + chunk.dependentBytes().length;
    if (segmentBytes > MAX_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "segment has " + segmentBytes + " bytes, limit is " + MAX_SEGMENT_BYTES);
    }
    keyBuffer.write(chunk.keyBytes(), 0, chunk.keyBytes().length);
    dependentBuffer.write(chunk.dependentBytes(), 0, chunk.dependentBytes().length);
    List<Generation> generations = new ArrayList<>();
    if (chunk.endOfSegment()
        || generationCount == 0
        || (keyBuffer.size() >= targetBytes && hasSpareIndex())) {
      closeGenerations(true, keyBuffer, generations);
    }
    dependentDurationMs += chunk.durationMs();
    boolean full = dependentBuffer.size() >= targetBytes || dependentDurationMs >= MAX_DURATION_MS;
    if (chunk.endOfSegment() || (full && hasSpareIndex())) {
      dependentDurationMs = 0;
      closeGenerations(false, dependentBuffer, generations);
    }
    return generations;
  }

  /** Reserves enough generation indexes for the largest segment that may still arrive. */
  private boolean hasSpareIndex() {
    // This cut and the final cut of each layer may each leave one generation partly filled.
    int reservedCount = (MAX_SEGMENT_BYTES - closedBytes) / GenerationInfo.MAX_LENGTH + 3;
    return generationCount + reservedCount <= Manifest.MAX_GENERATION_COUNT;
  }

  private void closeGenerations(
      boolean keyLayer, ByteArrayOutputStream buffer, List<Generation> generations) {
    byte[] bytes = buffer.toByteArray();
    buffer.reset();
    int count = (bytes.length + GenerationInfo.MAX_LENGTH - 1) / GenerationInfo.MAX_LENGTH;
    for (int index = 0; index < count; index++) {
      int start = bytes.length * index / count;
      int end = bytes.length * (index + 1) / count;
      generations.add(new Generation(keyLayer, Arrays.copyOfRange(bytes, start, end)));
    }
    generationCount += count;
    closedBytes += bytes.length;
  }
}
