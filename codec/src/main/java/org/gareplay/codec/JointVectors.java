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

  /** The first column and the first symbol index of each part, then those after the last part. */
  final int[] firstColumns;

  final int[] firstIndices;

  JointVectors(List<? extends CoefficientSource> parts, List<SymbolSum> sums) {
    super(createFormat(parts));
    this.parts = parts;
    this.sums = sums;
    firstColumns = new int[parts.size() + 1];
    firstIndices = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      CoefficientSource symbols = parts.get(part);
      firstColumns[part + 1] = firstColumns[part] + symbols.format.symbolCount();
      firstIndices[part + 1] = firstIndices[part] + symbols.getHeldCount();
    }
  }

  /**
   * Returns the exact number of further symbols that {@code parts} need together.
   *
   * @param sums their first terms belong to {@code parts}; later ones are ignored
   */
  public static int computeDeficit(List<? extends CoefficientSource> parts, List<SymbolSum> sums) {
    JointVectors vectors = new JointVectors(parts, sums);
    return vectors.format.symbolCount() - Workspace.getCurrent().elimination.computeRank(vectors);
  }

  private static SymbolFormat createFormat(List<? extends CoefficientSource> parts) {
    int symbolCount = 0;
    int symbolBytes = 0;
    for (CoefficientSource part : parts) {
      symbolCount += part.format.symbolCount();
      symbolBytes = Math.max(symbolBytes, part.format.symbolBytes());
    }
    return new SymbolFormat(symbolCount, symbolBytes);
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
        copyTerm(term, part, output);
      }
    }
  }

  private void copyTerm(CoefficientVector term, int part, byte[] output) {
    System.arraycopy(
        term.elements, 0, output, firstColumns[part], firstColumns[part + 1] - firstColumns[part]);
  }
}
