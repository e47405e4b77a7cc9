package org.gareplay.codec;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of several generations as one block, whose source symbols are theirs in sequence. It holds
 * the symbols of each part in turn, then the sums that join the parts.
 */
public final class JointVectors extends CoefficientSource {
  /** With fewer coded symbols per missing rank, projecting the sums costs more than it saves. */
  private static final int MIN_CODED_PER_DIMENSION = 4;

  private final List<? extends CoefficientSource> parts;
  private final List<SymbolSum> sums;

  /** A part with a null space here has one column per dimension of it, and holds no symbols. */
  private final @Nullable NullSpace[] nullSpaces;

  /** The first column and the first symbol index of each part, then those after the last part. */
  final int[] firstColumns;

  final int[] firstIndices;

  JointVectors(List<? extends CoefficientSource> parts, List<SymbolSum> sums) {
    this(parts, sums, new NullSpace[parts.size()]);
  }

  private JointVectors(
      List<? extends CoefficientSource> parts,
      List<SymbolSum> sums,
      @Nullable NullSpace[] nullSpaces) {
    super(createFormat(parts, nullSpaces));
    this.nullSpaces = nullSpaces;
    this.parts = parts;
    this.sums = sums;
    firstColumns = new int[parts.size() + 1];
    firstIndices = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      CoefficientSource symbols = parts.get(part);
      firstColumns[part + 1] = firstColumns[part] + countColumns(symbols, nullSpaces[part]);
      firstIndices[part + 1] =
          firstIndices[part] + (nullSpaces[part] == null ? symbols.getHeldCount() : 0);
    }
  }

  /**
   * Returns the exact number of further symbols that {@code parts} need together. A part with a
   * small null space is not eliminated again.
   *
   * @param sums their first terms belong to {@code parts}; later ones are ignored
   */
  public static int computeDeficit(List<? extends CoefficientSource> parts, List<SymbolSum> sums) {
    @Nullable NullSpace[] nullSpaces = new NullSpace[parts.size()];
    for (int part = 0; part < nullSpaces.length; part++) {
      nullSpaces[part] = selectNullSpace(parts.get(part));
    }
    JointVectors vectors = new JointVectors(parts, sums, nullSpaces);
    return vectors.format.symbolCount() - Workspace.getCurrent().elimination.computeRank(vectors);
  }

  private static @Nullable NullSpace selectNullSpace(CoefficientSource part) {
    NullSpace nullSpace = part.updateNullSpace();
    if (nullSpace == null || nullSpace.getDimension() == 0) {
      return null;
    }
    int codedCount = 0;
    for (int index = 0; index < part.getHeldCount(); index++) {
      codedCount += part.format.isSourceSymbol(part.getSymbolId(index)) ? 0 : 1;
    }
    return codedCount >= MIN_CODED_PER_DIMENSION * nullSpace.getDimension() ? nullSpace : null;
  }

  private static int countColumns(CoefficientSource part, @Nullable NullSpace nullSpace) {
    return nullSpace == null ? part.format.symbolCount() : nullSpace.getDimension();
  }

  private static SymbolFormat createFormat(
      List<? extends CoefficientSource> parts, @Nullable NullSpace[] nullSpaces) {
    int symbolCount = 0;
    int symbolBytes = 0;
    for (int part = 0; part < nullSpaces.length; part++) {
      symbolCount += countColumns(parts.get(part), nullSpaces[part]);
      symbolBytes = Math.max(symbolBytes, parts.get(part).format.symbolBytes());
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
        NullSpace nullSpace = nullSpaces[part];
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
