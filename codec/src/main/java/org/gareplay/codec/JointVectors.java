package org.gareplay.codec;

import java.util.Arrays;
import java.util.List;

/**
 * A view of several generations as one block, whose source symbols are theirs in sequence. It holds
 * the symbols of each part in turn, then the sums that join the parts.
 */
public final class JointVectors extends CoefficientSource {
  private final List<? extends CoefficientSource> parts;
  private final List<SymbolSum> sums;

  /** Whether a part with a null space has one column per dimension, and holds no symbols. */
  private final boolean reduced;

  /** The first column and the first symbol index of each part, then those after the last part. */
  final int[] firstColumns;

  final int[] firstIndices;

  JointVectors(List<? extends CoefficientSource> parts, List<SymbolSum> sums, boolean reduced) {
    super(createFormat(parts, reduced));
    this.parts = parts;
    this.sums = sums;
    this.reduced = reduced;
    firstColumns = new int[parts.size() + 1];
    firstIndices = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      CoefficientSource symbols = parts.get(part);
      boolean projected = reduced && symbols.updateNullSpace() != null;
      firstColumns[part + 1] = firstColumns[part] + countColumns(symbols, reduced);
      firstIndices[part + 1] = firstIndices[part] + (projected ? 0 : symbols.getHeldCount());
    }
  }

  /**
   * Returns the exact number of further symbols that {@code parts} need together. The symbols of a
   * part that already tracks its null space are not eliminated again.
   *
   * @param sums their first terms belong to {@code parts}; later ones are ignored
   */
  public static int computeDeficit(List<? extends CoefficientSource> parts, List<SymbolSum> sums) {
    JointVectors vectors = new JointVectors(parts, sums, true);
    return vectors.firstColumns[parts.size()]
        - Workspace.getCurrent().elimination.computeRank(vectors);
  }

  private static SymbolFormat createFormat(
      List<? extends CoefficientSource> parts, boolean reduced) {
    int columnCount = 0;
    int symbolBytes = 0;
    for (CoefficientSource part : parts) {
      columnCount += countColumns(part, reduced);
      symbolBytes = Math.max(symbolBytes, part.format.symbolBytes());
    }
    // A format has at least one column. If the parts have none, it stays zero.
    return new SymbolFormat(Math.max(1, columnCount), symbolBytes);
  }

  private static int countColumns(CoefficientSource part, boolean reduced) {
    NullSpace nullSpace = reduced ? part.updateNullSpace() : null;
    return nullSpace == null ? part.format.symbolCount() : nullSpace.getDimension();
  }

  /** Returns the part that holds the symbol at {@code index}; for a sum, the number of parts. */
  int findPart(int index) {
    int part = 0;
    while (part < firstIndices.length - 1 && index >= firstIndices[part + 1]) {
      part++;
    }
    return part;
  }

  @Override
  public int getHeldCount() {
    return firstIndices[parts.size()] + sums.size();
  }

  @Override
  public int getSymbolId(int index) {
    int part = findPart(index);
    if (part == parts.size()) {
      return SymbolFormat.RECODED_SYMBOL_ID;
    }
    CoefficientSource symbols = parts.get(part);
    int symbolId = symbols.getSymbolId(index - firstIndices[part]);
    return symbols.format.isSourceSymbol(symbolId)
        ? firstColumns[part] + symbolId
        : SymbolFormat.RECODED_SYMBOL_ID;
  }

  @Override
  protected void copyExplicitVector(int index, byte[] output) {
    CoefficientVector term = Workspace.getCurrent().term;
    Arrays.fill(output, 0, format.symbolCount(), (byte) 0);
    int owner = findPart(index);
    if (owner < parts.size()) {
      term.loadHeld(parts.get(owner), index - firstIndices[owner]);
      copyTerm(term, owner, output);
      return;
    }
    int[] termIds = sums.get(index - firstIndices[owner]).termIds();
    for (int part = 0; part < parts.size(); part++) {
      if (termIds[part] != SymbolSum.NO_TERM) {
        term.loadImplicit(termIds[part], parts.get(part).format.symbolCount());
        NullSpace nullSpace = reduced ? parts.get(part).updateNullSpace() : null;
        if (nullSpace == null) {
          copyTerm(term, part, output);
        } else {
          nullSpace.copyInnerProducts(term.elements, output, firstColumns[part]);
        }
      }
    }
  }

  private void copyTerm(CoefficientVector term, int part, byte[] output) {
    System.arraycopy(
        term.elements, 0, output, firstColumns[part], firstColumns[part + 1] - firstColumns[part]);
  }
}
