package org.gareplay.codec;

import java.util.BitSet;
import java.util.SplittableRandom;

/** Combines held symbols into new ones, without decoding them. */
public final class Recoder {
  private Recoder() {}

  /**
   * Writes an encoded symbol with an explicit vector to {@code output}. Each held symbol whose
   * index is not in {@code excluded} gets a random non-zero weight.
   */
  public static void recodeSymbol(
      Decoder decoder, BitSet excluded, SplittableRandom random, byte[] output) {
    recodeVector(decoder, excluded, random, output);
    Workspace workspace = Workspace.getCurrent();
    SymbolFormat format = decoder.format;
    int wordCount = format.symbolBytes() / 8;
    long[] row = workspace.sourcePool.reserveRows(1)[0];
    workspace.combiner.resetSum(wordCount);
    int sourceCount = 0;
    for (int index = 0; index < decoder.getHeldCount(); index++) {
      if (!excluded.get(index)) {
        decoder.loadPayload(workspace, index, row, wordCount);
        workspace.combiner.addRow(row, workspace.coefficients.getElement(0, sourceCount++));
      }
    }
    int offset = format.getPayloadOffset(SymbolFormat.RECODED_SYMBOL_ID);
    workspace.packer.unpackWords(
        workspace.combiner.computeSum(), output, offset, format.symbolBytes());
  }

  /** Writes only the identifier and the vector that {@link #recodeSymbol} would write. */
  public static void recodeVector(
      CoefficientSource symbols, BitSet excluded, SplittableRandom random, byte[] output) {
    Workspace workspace = Workspace.getCurrent();
    int symbolCount = symbols.format.symbolCount();
    long[][] sources = workspace.sourcePool.reserveRows(symbols.getHeldCount());
    workspace.coefficients.resetSize(1, Gf256.countWords(symbols.getHeldCount()));
    int sourceCount = 0;
    for (int index = 0; index < symbols.getHeldCount(); index++) {
      if (!excluded.get(index)) {
        workspace.vector.loadHeld(symbols, index);
        for (int wordIndex = 0; wordIndex < Gf256.countWords(symbolCount); wordIndex++) {
          sources[sourceCount][wordIndex] = workspace.vector.getWord(wordIndex);
        }
        workspace.coefficients.addElement(0, sourceCount++, random.nextInt(1, 256));
      }
    }
    SymbolFormat.writeSymbolId(SymbolFormat.RECODED_SYMBOL_ID, output);
    int wordCount = Gf256.countWords(symbolCount);
    long[][] sums = workspace.codedPool.reserveZeroRows(1, wordCount);
    workspace.multiplier.addProduct(workspace.coefficients, sources, sourceCount, sums, wordCount);
    workspace.packer.unpackWords(sums[0], output, SymbolFormat.ID_BYTES, symbolCount);
  }
}
