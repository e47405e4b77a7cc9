package org.gareplay.emulator.harness;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;

/** The harness's own hashing, which shares no code with the protocol that it checks. */
final class Hashes {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Result(byte[] bytes, String hex) {}

  private static final AtomicReferenceArray<Result> RECENT_RESULTS = new AtomicReferenceArray<>(31);

  private Hashes() {}

  /** Hashes immutable bytes. A comparison with a recent equal input replaces the computation. */
  static String hashRepeatedToHex(byte[] bytes) {
    int index = bytes.length % RECENT_RESULTS.length();
    Result result = RECENT_RESULTS.get(index);
    if (result == null || !Arrays.equals(result.bytes, bytes)) {
      result = new Result(bytes, hashToHex(bytes));
      RECENT_RESULTS.set(index, result);
    }
    return result.hex;
  }

  /** Returns the hashes and the size of each rendition of a whole segment. */
  static List<HistoryEvent.Rendition> describeRenditions(CaptureChunk segment) {
    return segment.renditions().stream()
        .map(
            layers -> {
              byte[] bytes = Layers.joinLayers(layers.keyBytes(), layers.dependentBytes());
              return new HistoryEvent.Rendition(
                  hashToHex(bytes), hashToHex(layers.keyBytes()), bytes.length);
            })
        .toList();
  }

  static String hashToHex(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }
}
