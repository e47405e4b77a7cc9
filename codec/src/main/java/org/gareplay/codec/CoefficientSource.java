package org.gareplay.codec;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An indexed list of symbols, of which only the coefficient vectors are read. A subclass that keeps
 * no payloads can still compute its rank and recode vectors.
 */
public abstract class CoefficientSource {
  static final int MAX_HELD_COUNT = computeCapacity(SymbolFormat.MAX_SYMBOL_COUNT);

  /** Above this deficit, one more batch elimination costs less than updating a null space. */
  private static final int MAX_TRACKED_DEFICIT = 24;

  private static final int MAX_BATCH_COUNT = 4;

  protected final SymbolFormat format;

  /** The null space of the first trackedCount symbols. */
  private @Nullable NullSpace nullSpace;

  private int trackedCount;
  private int batchCount;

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

  /**
   * Returns the exact rank of the held symbols. The first call eliminates in one batch. If it finds
   * a small deficit, or if calls repeat, later ones process only the symbols added since.
   */
  public final int computeRank() {
    Workspace workspace = Workspace.getCurrent();
    if (nullSpace == null) {
      int rank = workspace.elimination.computeRank(this);
      int deficit = format.symbolCount() - rank;
      if (deficit > 0 && (deficit <= MAX_TRACKED_DEFICIT || ++batchCount >= MAX_BATCH_COUNT)) {
        nullSpace = workspace.elimination.extractNullSpace();
        trackedCount = getHeldCount();
      }
      return rank;
    }
    for (; trackedCount < getHeldCount(); trackedCount++) {
      workspace.vector.loadHeld(this, trackedCount);
      nullSpace.addConstraint(workspace.vector.elements);
    }
    return format.symbolCount() - nullSpace.getDimension();
  }

  /** Must be called when a symbol is removed. */
  final void invalidateRank() {
    nullSpace = null;
  }

  /** Returns the indices of a largest set of symbols whose removal preserves the rank. */
  public final BitSet findDependentSymbols() {
    Elimination elimination = Workspace.getCurrent().elimination;
    elimination.computeRank(this);
    return elimination.getDependentSymbols();
  }
}
