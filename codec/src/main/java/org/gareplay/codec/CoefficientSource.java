package org.gareplay.codec;

import java.util.BitSet;

/**
 * An indexed list of symbols, of which only the coefficient vectors are read. A subclass that keeps
 * no payloads can still compute its rank and recode vectors.
 */
public abstract class CoefficientSource {
  static final int MAX_HELD_COUNT = computeCapacity(SymbolFormat.MAX_SYMBOL_COUNT);

  protected final SymbolFormat format;

  protected CoefficientSource(SymbolFormat format) {
    this.format = format;
  }

  /** Returns the limit on held symbols. The surplus serves to locate wrong symbols. */
  public static int computeCapacity(int symbolCount) {
    return 2 * symbolCount + 32;
  }

  /** Returns the number of held symbols, linearly dependent ones included. */
  public abstract int getHeldCount();

  /** Returns the identifier of the held symbol at {@code index}. */
  public abstract int getSymbolId(int index);

  /** Copies the vector of the recoded symbol at {@code index} to the start of {@code output}. */
  protected abstract void copyExplicitVector(int index, byte[] output);

  /** Computes the exact rank of the held symbols by elimination on their coefficients. */
  public final int computeRank() {
    return Workspace.getCurrent().elimination.computeRank(this);
  }

  /** Returns the indices of a largest set of symbols whose removal preserves the rank. */
  public final BitSet findDependentSymbols() {
    Elimination elimination = Workspace.getCurrent().elimination;
    elimination.computeRank(this);
    return elimination.getDependentSymbols();
  }
}
