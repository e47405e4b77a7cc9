package org.gareplay.codec;

import java.util.List;

/**
 * Decodes several generations together, from their own symbols and from sums that join them. It
 * reads each payload where it is held, and only those that the elimination selects.
 */
public final class JointDecoder {
  private final List<Decoder> parts;
  private final List<Encoder> completeParts;
  private final List<SymbolSum> sums;
  private final JointVectors vectors;
  private final Workspace workspace = Workspace.getCurrent();
  private final Elimination elimination = workspace.elimination;
  private final int wordCount;

  private JointDecoder(List<Decoder> parts, List<Encoder> completeParts, List<SymbolSum> sums) {
    this.parts = parts;
    this.completeParts = completeParts;
    this.sums = sums;
    vectors = new JointVectors(parts, sums);
    wordCount = vectors.format.symbolBytes() / 8;
  }

  /**
   * Fills {@code contents}, one array per part, and returns true if the symbols have full rank.
   *
   * @param sums their terms belong to {@code parts}, then to {@code completeParts}
   */
  public static boolean decodeContents(
      List<Decoder> parts,
      List<Encoder> completeParts,
      List<SymbolSum> sums,
      List<byte[]> contents) {
    return new JointDecoder(parts, completeParts, sums).decodeContents(contents);
  }

  private boolean decodeContents(List<byte[]> contents) {
    if (!elimination.invertMatrix(vectors, Elimination.NO_SYMBOLS)) {
      return false;
    }
    for (int known = 0; known < elimination.knownCount; known++) {
      int index = elimination.getSourceIndex(elimination.knownColumns[known]);
      int part = vectors.findPart(index);
      parts.get(part).copySourceSymbol(index - vectors.firstIndices[part], contents.get(part));
    }
    long[][] coded =
        Substitution.subtractKnownSymbols(
            workspace, vectors, this::loadRow, elimination.missingCount, wordCount);
    subtractCompleteParts(coded);
    long[][] decoded = Substitution.applyTransform(workspace, coded, wordCount);
    int part = 0;
    for (int row = 0; row < elimination.missingCount; row++) {
      int column = elimination.missingColumns[row];
      while (column >= vectors.firstColumns[part + 1]) {
        part++;
      }
      parts
          .get(part)
          .storeSourceSymbol(
              workspace, column - vectors.firstColumns[part], decoded[row], contents.get(part));
    }
    return true;
  }

  private void loadRow(int index, long[] row) {
    int part = vectors.findPart(index);
    int partIndex = index - vectors.firstIndices[part];
    if (part < parts.size()) {
      parts.get(part).loadPayload(workspace, partIndex, row, wordCount);
    } else {
      SymbolSum sum = sums.get(partIndex);
      workspace.packer.packBytes(
          sum.bytes(),
          sum.payloadOffset(),
          Math.min(sum.payloadBytes(), 8 * wordCount),
          row,
          wordCount);
    }
  }

  /** Multiplies the source symbols of all complete parts in sequence, in full blocks. */
  private void subtractCompleteParts(long[][] coded) {
    int[][] termIds = new int[elimination.missingCount][];
    long[][] targets = new long[elimination.missingCount][];
    int targetCount = 0;
    for (int row = 0; row < elimination.missingCount; row++) {
      int sumIndex = elimination.getCodedIndex(row) - vectors.firstIndices[parts.size()];
      if (sumIndex >= 0) {
        termIds[targetCount] = sums.get(sumIndex).termIds();
        targets[targetCount++] = coded[row];
      }
    }
    int[] firstColumns = new int[completeParts.size() + 1];
    for (int part = 0; part < completeParts.size(); part++) {
      boolean used = false;
      for (int target = 0; target < targetCount; target++) {
        used |= termIds[target][parts.size() + part] != SymbolSum.NO_TERM;
      }
      firstColumns[part + 1] =
          firstColumns[part] + (used ? completeParts.get(part).format.symbolCount() : 0);
    }
    int columnCount = firstColumns[completeParts.size()];
    workspace.coefficients.resetSize(targetCount, Gf256.countWords(columnCount));
    for (int target = 0; target < targetCount; target++) {
      loadCoefficients(target, termIds[target], firstColumns);
    }
    workspace.multiplier.addProduct(
        workspace.coefficients,
        (column, row) -> {
          int part = 0;
          while (column >= firstColumns[part + 1]) {
            part++;
          }
          completeParts
              .get(part)
              .loadSource(workspace, column - firstColumns[part], row, wordCount);
        },
        columnCount,
        targets,
        wordCount);
  }

  private void loadCoefficients(int target, int[] termIds, int[] firstColumns) {
    for (int part = 0; part < completeParts.size(); part++) {
      int termId = termIds[parts.size() + part];
      if (termId != SymbolSum.NO_TERM) {
        int symbolCount = completeParts.get(part).format.symbolCount();
        workspace.term.loadImplicit(termId, symbolCount);
        workspace.term.addToRow(symbolCount, workspace.coefficients, target, firstColumns[part]);
      }
    }
  }
}
