package org.gareplay.emulator.content;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.gareplay.codec.Encoder;

/**
 * Compares a transmitted symbol with the true content once for its thousands of receivers. The
 * cache is direct-mapped by frame identity, because each reception reads it and none may block.
 */
final class SymbolVerifier {
  private static final int CACHE_SIZE = 1024;

  @SuppressWarnings("ArrayRecordComponent")
  private record Result(byte[] frame, int offset, boolean correct) {}

  private final AtomicReferenceArray<Result> results = new AtomicReferenceArray<>(CACHE_SIZE);

  /** Returns whether the well-formed symbol equals the one that {@code encoder} would produce. */
  boolean verifySymbol(Encoder encoder, byte[] frame, int offset, int length) {
    int slot = (System.identityHashCode(frame) + offset) & (CACHE_SIZE - 1);
    Result result = results.get(slot);
    if (result == null || result.frame() != frame || result.offset() != offset) {
      byte[] symbol = Arrays.copyOfRange(frame, offset, offset + length);
      result = new Result(frame, offset, encoder.verifySymbol(symbol));
      results.set(slot, result);
    }
    return result.correct();
  }
}
