package org.gareplay.codec;

import java.util.BitSet;
import java.util.SplittableRandom;

/** Combines the symbols that a {@link Decoder} holds into new ones, without decoding them. */
public final class Recoder {
  private Recoder() {}

  /**
   * Writes an encoded symbol with an explicit vector to {@code output}. Each held symbol whose
   * index is not in {@code excluded} gets a random non-zero weight.
   */
  public static void recodeSymbol(
      Decoder decoder, BitSet excluded, SplittableRandom random, byte[] output) {
    Workspace workspace = Workspace.getCurrent();
    SymbolFormat format = decoder.format;
    int payloadWords = format.symbolBytes() / 8;
    int wordCount = payloadWords + Gf256.countWords(format.symbolCount());
    long[][] sources = workspace.sourcePool.reserveRows(decoder.getHeldCount());
    Matrix weights = workspace.coefficients;
    weights.resetSize(1, Gf256.countWords(decoder.getHeldCount()));
    int sourceCount = 0;
    for (int index = 0; index < decoder.getHeldCount(); index++) {
      if (!excluded.get(index)) {
        long[] row = sources[sourceCount];
        decoder.loadRow(workspace, index, row, payloadWords);
        decoder.loadVector(index, workspace.vector);
        for (int wordIndex = payloadWords; wordIndex < wordCount; wordIndex++) {
          row[wordIndex] = workspace.vector.getWord(wordIndex - payloadWords);
        }
        weights.addElement(0, sourceCount++, random.nextInt(1, 256));
      }
    }
    long[][] sums = workspace.codedPool.reserveZeroRows(1, wordCount);
    workspace.multiplier.addProduct(weights, sources, sourceCount, sums, wordCount);
    int payloadOffset = format.getPayloadOffset(SymbolFormat.RECODED_SYMBOL_ID);
    SymbolFormat.writeSymbolId(SymbolFormat.RECODED_SYMBOL_ID, output);
    workspace.packer.unpackWords(
        sums[0], payloadWords, output, SymbolFormat.ID_BYTES, format.symbolCount());
    workspace.packer.unpackWords(sums[0], 0, output, payloadOffset, 8 * payloadWords);
  }
}
