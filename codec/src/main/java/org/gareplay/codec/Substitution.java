package org.gareplay.codec;

/** Applies the latest {@link Elimination#invertMatrix} of a thread to payloads. */
final class Substitution {
  private Substitution() {}

  /**
   * Returns the first {@code rowCount} coded symbols, without the terms of the held source symbols.
   *
   * @param payloads loads the held symbols of {@code symbols}
   */
  static long[][] subtractKnownSymbols(
      Workspace workspace,
      CoefficientSource symbols,
      RowLoader payloads,
      int rowCount,
      int wordCount) {
    Elimination elimination = workspace.elimination;
    int knownCount = elimination.knownCount;
    long[][] coded = workspace.codedPool.reserveRows(rowCount);
    Matrix coefficients = workspace.coefficients;
    coefficients.resetSize(rowCount, Gf256.countWords(knownCount));
    for (int row = 0; row < rowCount; row++) {
      int index = elimination.getCodedIndex(row);
      payloads.loadRow(index, coded[row]);
      workspace.vector.loadHeld(symbols, index);
      workspace.vector.gatherColumns(elimination.knownColumns, knownCount, coefficients, row);
    }
    workspace.multiplier.addProduct(
        coefficients,
        (known, row) ->
            payloads.loadRow(elimination.getSourceIndex(elimination.knownColumns[known]), row),
        knownCount,
        coded,
        wordCount);
    return coded;
  }

  /** Returns the missing source symbols, given the result of {@link #subtractKnownSymbols}. */
  static long[][] applyTransform(Workspace workspace, long[][] coded, int wordCount) {
    int missingCount = workspace.elimination.missingCount;
    long[][] decoded = workspace.sourcePool.reserveZeroRows(missingCount, wordCount);
    workspace.elimination.copyTransform(0, missingCount, workspace.coefficients);
    workspace.multiplier.addProduct(
        workspace.coefficients, coded, missingCount, decoded, wordCount);
    return decoded;
  }
}
