package org.gareplay.codec;

/** An indexed list of symbols, of which elimination reads only the coefficient vectors. */
abstract class CoefficientSource {
  final SymbolFormat format;

  CoefficientSource(SymbolFormat format) {
    this.format = format;
  }

  /** Returns the number of held symbols, linearly dependent ones included. */
  public abstract int getHeldCount();

  /** Computes the exact rank of the held symbols by elimination on their coefficients. */
  public final int computeRank() {
    return Workspace.getCurrent().elimination.computeRank(this);
  }

  /** Returns the identifier of the held symbol at {@code index}. */
  public abstract int getSymbolId(int index);

  abstract void loadVector(int index, CoefficientVector vector);
}
