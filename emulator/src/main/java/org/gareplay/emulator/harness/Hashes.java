package org.gareplay.emulator.harness;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicReferenceArray;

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

  static String hashToHex(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }
}
