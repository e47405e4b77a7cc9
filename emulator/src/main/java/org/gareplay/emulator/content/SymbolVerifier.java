package org.gareplay.emulator.content;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;

/**
 * Compares a transmitted symbol with the true content once for its thousands of receivers. The
 * cache is direct-mapped by frame identity, because each reception reads it and none may block.
 */
final class SymbolVerifier {
  private static final int CACHE_SIZE = 1024;

  @SuppressWarnings("ArrayRecordComponent")
  private record Result(byte[] frame, int offset, boolean correct) {}

  private final AtomicReferenceArray<Result> results = new AtomicReferenceArray<>(CACHE_SIZE);

  /**
   * Returns whether the bytes in the range meet {@code condition}, which depends only on the frame.
   */
  boolean verifySymbol(byte[] frame, int offset, int length, Predicate<byte[]> condition) {
    int slot = (System.identityHashCode(frame) + offset) & (CACHE_SIZE - 1);
    Result result = results.get(slot);
    if (result == null || result.frame() != frame || result.offset() != offset) {
      byte[] symbol = Arrays.copyOfRange(frame, offset, offset + length);
      result = new Result(frame, offset, condition.test(symbol));
      results.set(slot, result);
    }
    return result.correct();
  }
}
