package org.gareplay.codec;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Converts between bytes and little-endian words with bulk copies and no allocation. */
final class WordPacker {
  private final byte[] staging = new byte[SymbolFormat.MAX_SYMBOL_BYTES];
  private final LongBuffer view =
      ByteBuffer.wrap(staging).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();

  /** Fills the first {@code wordCount} words of {@code row} with the bytes, padded with zeros. */
  void packBytes(byte[] bytes, int offset, int length, long[] row, int wordCount) {
    if (length > 0) {
      System.arraycopy(bytes, offset, staging, 0, length);
    }
    Arrays.fill(staging, length, 8 * wordCount, (byte) 0);
    rewindView().get(row, 0, wordCount);
  }

  /** Writes the first {@code length} bytes of {@code row}. */
  void unpackWords(long[] row, byte[] output, int offset, int length) {
    if (length > 0) {
      rewindView().put(row, 0, Gf256.countWords(length));
      System.arraycopy(staging, 0, output, offset, length);
    }
  }

  private LongBuffer rewindView() {
    // Android API 26 lacks the covariant LongBuffer.rewind().
    ((Buffer) view).rewind();
    return view;
  }
}
