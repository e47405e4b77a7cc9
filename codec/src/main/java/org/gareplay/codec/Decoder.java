package org.gareplay.codec;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Collects encoded symbols of one generation in any order. The rank is available at any time, and a
 * {@link Recoder} can combine the symbols before they have full rank.
 *
 * <p>Adding a symbol stores only a reference. Elimination is deferred until a result is requested,
 * and reads each payload once. Held symbols are never modified, so decoding can be repeated with
 * some of them excluded. They are indexed in order of addition. Not thread-safe.
 */
public final class Decoder extends CoefficientSource {
  private final byte[][] arrays;

  /** Per symbol, the identifier in the high half and the array offset in the low half. */
  private final long[] descriptors;

  private int heldCount;

  public Decoder(SymbolFormat format) {
    super(format);
    arrays = new byte[computeCapacity(format.symbolCount())][];
    descriptors = new long[arrays.length];
  }

  /** Returns the limit on held symbols. The surplus serves to locate wrong symbols. */
  public int getCapacity() {
    return arrays.length;
  }

  @Override
  public int getHeldCount() {
    return heldCount;
  }

  /**
   * Adds an encoded symbol and retains {@code bytes}, which must never change. Returns false, with
   * no effect, if the symbol is malformed or the decoder is at its capacity.
   */
  public boolean addSymbol(byte[] bytes, int offset, int length) {
    if (heldCount == arrays.length || !format.isWellFormed(bytes, offset, length)) {
      return false;
    }
    arrays[heldCount] = bytes;
    descriptors[heldCount++] = ((long) SymbolFormat.readSymbolId(bytes, offset) << 32) | offset;
    return true;
  }

  /** Removes a symbol and decrements the index of each later one. */
  public void removeSymbol(int index) {
    System.arraycopy(arrays, index + 1, arrays, index, heldCount - index - 1);
    System.arraycopy(descriptors, index + 1, descriptors, index, heldCount - index - 1);
    heldCount--;
    invalidateRank();
  }

  /** Returns a copy of a held encoded symbol. */
  public byte[] copySymbol(int index) {
    int offset = (int) descriptors[index];
    return Arrays.copyOfRange(
        arrays[index], offset, offset + format.getEncodedLength(getSymbolId(index)));
  }

  /** Returns whether a held symbol equals the well-formed encoded symbol at {@code offset}. */
  public boolean matchesSymbol(int index, byte[] bytes, int offset) {
    byte[] heldBytes = arrays[index];
    int heldOffset = (int) descriptors[index];
    int length = format.getEncodedLength(getSymbolId(index));
    for (int position = 0; position < length; position++) {
      if (heldBytes[heldOffset + position] != bytes[offset + position]) {
        return false;
      }
    }
    return true;
  }

  /** Fills {@code content} and returns true if the held symbols have full rank. */
  public boolean decodeContent(byte[] content) {
    return decodeContent(content, Elimination.NO_SYMBOLS);
  }

  /** Fills {@code content} and returns true if the symbols not in {@code excluded} suffice. */
  public boolean decodeContent(byte[] content, BitSet excluded) {
    format.checkContentLength(content.length);
    Workspace workspace = Workspace.getCurrent();
    Elimination elimination = workspace.elimination;
    if (!elimination.invertMatrix(this, excluded)) {
      return false;
    }
    for (int known = 0; known < elimination.knownCount; known++) {
      copySourceSymbol(elimination.getSourceIndex(elimination.knownColumns[known]), content);
    }
    int wordCount = format.symbolBytes() / 8;
    long[][] coded = subtractKnownSymbols(workspace, elimination.missingCount, wordCount);
    long[][] decoded = Substitution.applyTransform(workspace, coded, wordCount);
    for (int row = 0; row < elimination.missingCount; row++) {
      storeSourceSymbol(workspace, elimination.missingColumns[row], decoded[row], content);
    }
    return true;
  }

  /** Copies the held source symbol at {@code index} to its position in {@code content}. */
  void copySourceSymbol(int index, byte[] content) {
    int column = getSymbolId(index);
    int start = Math.min(column * format.symbolBytes(), content.length);
    int length = format.countContentBytes(column, content.length);
    System.arraycopy(arrays[index], getPayloadOffset(index), content, start, length);
  }

  void storeSourceSymbol(Workspace workspace, int column, long[] row, byte[] content) {
    int length = format.countContentBytes(column, content.length);
    workspace.packer.unpackWords(row, content, column * format.symbolBytes(), length);
  }

  /**
   * Calls {@link Substitution#subtractKnownSymbols}. If {@code wordCount} exceeds a payload, the
   * unit vector of its index follows it, so that a linear combination of rows records the weight of
   * each held symbol.
   */
  long[][] subtractKnownSymbols(Workspace workspace, int rowCount, int wordCount) {
    int payloadWords = format.symbolBytes() / 8;
    RowLoader payloads =
        (index, row) -> {
          loadPayload(workspace, index, row, payloadWords);
          if (wordCount > payloadWords) {
            Arrays.fill(row, payloadWords, wordCount, 0);
            row[payloadWords + (index >> 3)] = 1L << (8 * (index & 7));
          }
        };
    return Substitution.subtractKnownSymbols(workspace, this, payloads, rowCount, wordCount);
  }

  /** Loads a payload, padded with zeros to {@code wordCount}. */
  void loadPayload(Workspace workspace, int index, long[] row, int wordCount) {
    workspace.packer.packBytes(
        arrays[index], getPayloadOffset(index), format.symbolBytes(), row, wordCount);
  }

  @Override
  public int getSymbolId(int index) {
    return (int) (descriptors[index] >> 32);
  }

  @Override
  protected void copyExplicitVector(int index, byte[] output) {
    int offset = (int) descriptors[index] + SymbolFormat.ID_BYTES;
    System.arraycopy(arrays[index], offset, output, 0, format.symbolCount());
  }

  private int getPayloadOffset(int index) {
    return (int) descriptors[index] + format.getPayloadOffset(getSymbolId(index));
  }
}
