package org.gareplay.codec;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A combination of consecutive source symbols of a stream. The first {@code seededCount}
 * coefficients follow from {@code seed}; the others are explicit. A recoder thus spends header
 * bytes only on the part of the window that it has not decoded.
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are immutable and never compared.
public record WindowSymbol(
    int firstIndex, int seededCount, int seed, byte[] explicitCoefficients, byte[] payload) {
  public static final int MAX_EXPLICIT_COUNT = 255;
  private static final int FIXED_HEADER_BYTES = 7;

  /** Returns null unless {@code bytes} is one symbol with a payload of {@code symbolBytes}. */
  public static @Nullable WindowSymbol parseSymbol(byte[] bytes, int symbolBytes) {
    if (bytes.length < FIXED_HEADER_BYTES) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int firstIndex = input.getInt();
    int seededCount = input.getChar();
    byte[] coefficients = new byte[input.get() & 0xff];
    if (firstIndex < 0
        || firstIndex + seededCount + coefficients.length <= firstIndex
        || bytes.length != computeHeaderBytes(seededCount, coefficients.length) + symbolBytes) {
      return null;
    }
    int seed = seededCount > 0 ? input.getInt() : 0;
    byte[] payload = new byte[symbolBytes];
    input.get(coefficients).get(payload);
    return new WindowSymbol(firstIndex, seededCount, seed, coefficients, payload);
  }

  public static int computeHeaderBytes(int seededCount, int explicitCount) {
    return FIXED_HEADER_BYTES + (seededCount > 0 ? Integer.BYTES : 0) + explicitCount;
  }

  public byte[] toBytes() {
    ByteBuffer output =
        ByteBuffer.allocate(
            computeHeaderBytes(seededCount, explicitCoefficients.length) + payload.length);
    output.putInt(firstIndex).putChar((char) seededCount).put((byte) explicitCoefficients.length);
    if (seededCount > 0) {
      output.putInt(seed);
    }
    return output.put(explicitCoefficients).put(payload).array();
  }

  /** Returns the index after the last source symbol in the combination. */
  public int getEndIndex() {
    return firstIndex + seededCount + explicitCoefficients.length;
  }

  /** Returns a new array with the coefficient of each source symbol from {@code firstIndex} on. */
  byte[] expandCoefficients() {
    byte[] coefficients = new byte[getEndIndex() - firstIndex];
    long word = 0;
    for (int offset = 0; offset < seededCount; offset++, word >>>= 8) {
      if ((offset & 7) == 0) {
        word = CoefficientVector.computeSplitMix64(seed, offset >> 3);
      }
      coefficients[offset] = (byte) Math.max(1, word & 0xff);
    }
    System.arraycopy(
        explicitCoefficients, 0, coefficients, seededCount, explicitCoefficients.length);
    return coefficients;
  }
}
