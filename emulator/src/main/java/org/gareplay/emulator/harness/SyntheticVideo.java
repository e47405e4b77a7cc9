package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;

/** Creates segments of random bytes with a key layer. */
final class SyntheticVideo {
  private static final int SEGMENT_MS = 1000 * Scenario.SEGMENT_S;
  private static final int CHUNK_COUNT = 10;
  private static final double CLIP_KEY_SHARE = 0.15;

  private SyntheticVideo() {}

  /** Returns ten chunks; the first also holds the key frame. */
  static List<LayerChunk> createLiveSegment(StreamSettings stream, SplittableRandom random) {
    int byteCount = countBytes(stream.mbps() * stream.sizeFactor().drawValue(random), SEGMENT_MS);
    int keyByteCount = (int) Math.round(byteCount * stream.keyShare().drawValue(random));
    int dependentByteCount = byteCount - keyByteCount;
    List<LayerChunk> chunks = new ArrayList<>();
    for (int index = 0; index < CHUNK_COUNT; index++) {
      int keyLength = index == 0 ? keyByteCount : 0;
      byte[] bytes = new byte[keyLength + (dependentByteCount + index) / CHUNK_COUNT];
      random.nextBytes(bytes);
      chunks.add(
          Layers.createChunk(bytes, keyLength, SEGMENT_MS / CHUNK_COUNT, index == CHUNK_COUNT - 1));
    }
    return chunks;
  }

  /** Returns one chunk per segment. */
  static List<LayerChunk> createClip(ClipSettings clip, SplittableRandom random) {
    List<LayerChunk> segments = new ArrayList<>();
    for (int index = 0; index < clip.getSegmentCount(); index++) {
      int durationMs =
          (int) Math.min(SEGMENT_MS, Math.ceil(1000 * clip.durationS()) - index * SEGMENT_MS);
      byte[] bytes = new byte[countBytes(ClipSettings.MBPS, durationMs)];
      random.nextBytes(bytes);
      segments.add(
          Layers.createChunk(bytes, (int) (bytes.length * CLIP_KEY_SHARE), durationMs, true));
    }
    return segments;
  }

  private static int countBytes(double mbps, int durationMs) {
    return (int) Math.max(1, Math.round(mbps * durationMs * 1000 / 8));
  }
}
