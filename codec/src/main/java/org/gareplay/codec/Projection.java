package org.gareplay.codec;

/**
 * A seeded linear map from a payload to {@link #CHECKSUM_BYTES} bytes. It commutes with coding, so
 * the checksums of the source symbols verify any encoded symbol. An error that was chosen without
 * knowledge of the seed passes with probability 2^-16.
 */
public final class Projection {
  public static final int CHECKSUM_BYTES = 2;

  private final SymbolFormat format;
  private final byte[][] rows;

  /** Fills the rows with the little-endian output of SplitMix64, as the wire format specifies. */
  public Projection(SymbolFormat format, long seed) {
    this.format = format;
    rows = new byte[CHECKSUM_BYTES][format.symbolBytes()];
    int wordIndex = 0;
    for (byte[] row : rows) {
      for (int offset = 0; offset < row.length; offset += 8) {
        long word = CoefficientVector.computeSplitMix64(seed, wordIndex++);
        for (int index = 0; index < 8; index++) {
          row[offset + index] = (byte) (word >>> (8 * index));
        }
      }
    }
  }

  /** Returns the checksum of each source symbol of {@code content}, concatenated. */
  public byte[] computeChecksums(byte[] content) {
    format.checkContentLength(content.length);
    byte[] checksums = new byte[CHECKSUM_BYTES * format.symbolCount()];
    for (int index = 0; index < format.symbolCount(); index++) {
      int length = format.countContentBytes(index, content.length);
      for (int row = 0; row < CHECKSUM_BYTES; row++) {
        checksums[CHECKSUM_BYTES * index + row] =
            (byte) computeDotProduct(rows[row], content, index * format.symbolBytes(), length);
      }
    }
    return checksums;
  }

  /** Returns whether the well-formed encoded {@code symbol} agrees with {@code checksums}. */
  public boolean verifySymbol(byte[] symbol, byte[] checksums) {
    CoefficientVector vector = Workspace.getCurrent().vector;
    vector.loadEncoded(symbol, format.symbolCount());
    int payloadOffset = symbol.length - format.symbolBytes();
    for (int row = 0; row < CHECKSUM_BYTES; row++) {
      int syndrome = computeDotProduct(rows[row], symbol, payloadOffset, format.symbolBytes());
      for (int index = 0; index < format.symbolCount(); index++) {
        syndrome ^=
            Gf256.multiplyElements(
                vector.elements[index] & 0xff, checksums[CHECKSUM_BYTES * index + row] & 0xff);
      }
      if (syndrome != 0) {
        return false;
      }
    }
    return true;
  }

  private static int computeDotProduct(byte[] row, byte[] bytes, int offset, int length) {
    int sum = 0;
    for (int index = 0; index < length; index++) {
      sum ^= Gf256.multiplyElements(bytes[offset + index] & 0xff, row[index] & 0xff);
    }
    return sum;
  }
}
