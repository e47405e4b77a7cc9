package org.gareplay.codec;

/**
 * The dimensions of a generation and the layout of its encoded symbols.
 *
 * <p>An encoded symbol is a big-endian int32 identifier, then {@code symbolCount} coefficients if
 * the identifier is {@link #RECODED_SYMBOL_ID}, then {@code symbolBytes} of payload. An identifier
 * below {@code symbolCount} selects that source symbol; a larger one seeds a dense vector.
 *
 * @param symbolCount source symbols in the generation, 1 to {@link #MAX_SYMBOL_COUNT}
 * @param symbolBytes payload size, a multiple of 8 up to {@link #MAX_SYMBOL_BYTES}
 */
public record SymbolFormat(int symbolCount, int symbolBytes) {
  /** Several generations that are decoded as one have up to this many. */
  public static final int MAX_SYMBOL_COUNT = 800;

  public static final int MAX_SYMBOL_BYTES = 1440;
  public static final int RECODED_SYMBOL_ID = -1;
  public static final int ID_BYTES = 4;

  public SymbolFormat {
    if (symbolCount < 1 || symbolCount > MAX_SYMBOL_COUNT) {
      throw new IllegalArgumentException(
          "symbolCount is " + symbolCount + ", expected 1 to " + MAX_SYMBOL_COUNT);
    }
    if (symbolBytes < 8 || symbolBytes > MAX_SYMBOL_BYTES || symbolBytes % 8 != 0) {
      throw new IllegalArgumentException(
          "symbolBytes is " + symbolBytes + ", expected a multiple of 8 up to " + MAX_SYMBOL_BYTES);
    }
  }

  /** Returns the identifier of the encoded symbol at {@code offset}. */
  public static int readSymbolId(byte[] bytes, int offset) {
    return (bytes[offset] << 24)
        | ((bytes[offset + 1] & 0xff) << 16)
        | ((bytes[offset + 2] & 0xff) << 8)
        | (bytes[offset + 3] & 0xff);
  }

  /** Writes the identifier at the start of {@code output}. */
  public static void writeSymbolId(int symbolId, byte[] output) {
    for (int index = 0; index < ID_BYTES; index++) {
      output[index] = (byte) (symbolId >> (24 - 8 * index));
    }
  }

  /** Returns whether the range lies within {@code bytes} and holds exactly one encoded symbol. */
  public boolean isWellFormed(byte[] bytes, int offset, int length) {
    if (offset < 0 || length < ID_BYTES || length > bytes.length - offset) {
      return false;
    }
    int symbolId = readSymbolId(bytes, offset);
    return symbolId >= RECODED_SYMBOL_ID && length == getEncodedLength(symbolId);
  }

  /** Copies the coefficient vector of the encoded {@code symbol}, whose payload may be absent. */
  public void copyVector(byte[] symbol, byte[] output, int outputOffset) {
    CoefficientVector vector = Workspace.getCurrent().vector;
    vector.loadEncoded(symbol, symbolCount);
    System.arraycopy(vector.elements, 0, output, outputOffset, symbolCount);
  }

  public boolean isSourceSymbol(int symbolId) {
    return symbolId >= 0 && symbolId < symbolCount;
  }

  /** Returns the offset of the payload within an encoded symbol. */
  public int getPayloadOffset(int symbolId) {
    return symbolId == RECODED_SYMBOL_ID ? ID_BYTES + symbolCount : ID_BYTES;
  }

  public int getEncodedLength(int symbolId) {
    return getPayloadOffset(symbolId) + symbolBytes;
  }

  void checkContentLength(int length) {
    if (length > symbolCount * symbolBytes) {
      throw new IllegalArgumentException("content of " + length + " bytes exceeds " + this);
    }
  }

  /** Returns the bytes of source symbol {@code index} that are content rather than padding. */
  int countContentBytes(int index, int contentLength) {
    return Math.max(0, Math.min(symbolBytes, contentLength - index * symbolBytes));
  }

  /**
   * Returns a value that equal encoded symbols share: the identifier, or the last four bytes of a
   * recoded symbol. Its low bits index the filters that spare most symbols a search for duplicates.
   */
  public static int computeFingerprint(byte[] bytes, int offset, int length) {
    int symbolId = readSymbolId(bytes, offset);
    return symbolId == RECODED_SYMBOL_ID
        ? readSymbolId(bytes, offset + length - ID_BYTES)
        : symbolId;
  }
}
