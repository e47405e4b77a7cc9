package org.gareplay.codec;

import java.util.Arrays;

/**
 * Produces encoded symbols of a complete generation. It holds only a reference to the content,
 * allocates nothing per symbol, and is thread-safe.
 */
public final class Encoder {
  final SymbolFormat format;
  private final byte[] content;

  /** Retains {@code content}, which must never change. It is implicitly padded with zeros. */
  public Encoder(SymbolFormat format, byte[] content) {
    format.checkContentLength(content.length);
    this.format = format;
    this.content = content;
  }

  /** Returns a new array with the encoded symbol of the non-negative {@code symbolId}. */
  public byte[] encodeSymbol(int symbolId) {
    checkSymbolId(symbolId);
    byte[] symbol = new byte[format.getEncodedLength(symbolId)];
    SymbolFormat.writeSymbolId(symbolId, symbol);
    writePayload(symbol);
    return symbol;
  }

  /**
   * Writes the encoded symbol {@code firstSymbolId + i} to {@code outputs[i]}. The symbols share
   * the kernel's tables, so dense ones cost less than from separate calls.
   */
  public void encodeSymbols(int firstSymbolId, byte[][] outputs) {
    for (int row = 0; row < outputs.length; row++) {
      checkSymbolId(firstSymbolId + row);
      SymbolFormat.writeSymbolId(firstSymbolId + row, outputs[row]);
    }
    writePayloads(outputs);
  }

  /** Writes the payloads that the non-negative identifiers in {@code outputs} imply. */
  public void writePayloads(byte[][] outputs) {
    Workspace workspace = Workspace.getCurrent();
    workspace.coefficients.resetSize(outputs.length, Gf256.countWords(format.symbolCount()));
    for (int row = 0; row < outputs.length; row++) {
      loadCoefficients(workspace, outputs[row], row);
    }
    long[][] payloads = multiplyContent(workspace);
    for (int row = 0; row < outputs.length; row++) {
      workspace.packer.unpackWords(
          payloads[row], outputs[row], SymbolFormat.ID_BYTES, format.symbolBytes());
    }
  }

  /**
   * Overwrites the payload of {@code symbol} with the one that its identifier or vector implies.
   */
  public void writePayload(byte[] symbol) {
    int symbolId = SymbolFormat.readSymbolId(symbol, 0);
    int offset = format.getPayloadOffset(symbolId);
    int symbolBytes = format.symbolBytes();
    if (format.isSourceSymbol(symbolId)) {
      int length = format.countContentBytes(symbolId, content.length);
      int start = Math.min(symbolId * symbolBytes, content.length);
      System.arraycopy(content, start, symbol, offset, length);
      Arrays.fill(symbol, offset + length, offset + symbolBytes, (byte) 0);
      return;
    }
    Workspace workspace = Workspace.getCurrent();
    int wordCount = symbolBytes / 8;
    long[] row = workspace.sourcePool.reserveRows(1)[0];
    workspace.vector.loadEncoded(symbol, format.symbolCount());
    workspace.combiner.resetSum(wordCount);
    for (int index = 0; index < format.symbolCount(); index++) {
      loadSource(workspace, index, row, wordCount);
      workspace.combiner.addRow(row, workspace.vector.elements[index]);
    }
    workspace.packer.unpackWords(workspace.combiner.computeSum(), symbol, offset, symbolBytes);
  }

  /** Returns whether the well-formed encoded {@code symbol} has the correct payload. */
  public boolean verifySymbol(byte[] symbol) {
    byte[] expected = symbol.clone();
    writePayload(expected);
    return Arrays.equals(expected, symbol);
  }

  private static void checkSymbolId(int symbolId) {
    if (symbolId < 0) {
      throw new IllegalArgumentException("symbolId is " + symbolId + ", expected at least 0");
    }
  }

  private void loadCoefficients(Workspace workspace, byte[] symbol, int row) {
    workspace.vector.loadEncoded(symbol, format.symbolCount());
    for (int wordIndex = 0; wordIndex < Gf256.countWords(format.symbolCount()); wordIndex++) {
      workspace.coefficients.setWord(row, wordIndex, workspace.vector.getWord(wordIndex));
    }
  }

  private long[][] multiplyContent(Workspace workspace) {
    int symbolCount = format.symbolCount();
    int wordCount = format.symbolBytes() / 8;
    long[][] payloads =
        workspace.codedPool.reserveZeroRows(workspace.coefficients.getRowCount(), wordCount);
    workspace.multiplier.addProduct(
        workspace.coefficients,
        (index, row) -> loadSource(workspace, index, row, wordCount),
        symbolCount,
        payloads,
        wordCount);
    return payloads;
  }

  /** Loads a source symbol, truncated or padded with zeros to {@code wordCount}. */
  void loadSource(Workspace workspace, int index, long[] row, int wordCount) {
    int length = Math.min(8 * wordCount, format.countContentBytes(index, content.length));
    workspace.packer.packBytes(content, index * format.symbolBytes(), length, row, wordCount);
  }
}
