package org.gareplay.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and recodes a sliding-window code by incremental Gauss-Jordan elimination. A source
 * symbol is available as soon as the received symbols determine it, also after a gap that is never
 * filled. Not thread-safe.
 */
public final class WindowDecoder {
  /** Source symbols from the oldest unreleased one to the newest; a power of two. */
  public static final int CAPACITY = 4096;

  /** A combination of undecoded source symbols. Its pivot is the oldest of them. */
  private static final class Equation {
    final int firstIndex;
    byte[] coefficients;
    int pivotIndex;
    long[] payload = {};
    boolean changed = true;

    Equation(int firstIndex, byte[] coefficients) {
      this.firstIndex = firstIndex;
      this.coefficients = coefficients;
    }

    int getEndIndex() {
      return firstIndex + coefficients.length;
    }

    int getCoefficient(int index) {
      return index < firstIndex || index >= getEndIndex()
          ? 0
          : coefficients[index - firstIndex] & 0xff;
    }

    /** Returns the first index from {@code index} on with a non-zero coefficient, or -1. */
    int findTerm(int index) {
      for (int offset = index - firstIndex; offset < coefficients.length; offset++) {
        if (coefficients[offset] != 0) {
          return firstIndex + offset;
        }
      }
      return -1;
    }

    void addCoefficients(int weight, Equation other) {
      if (other.getEndIndex() > getEndIndex()) {
        coefficients = Arrays.copyOf(coefficients, other.getEndIndex() - firstIndex);
      }
      changed = true;
      byte[] products = Gf256.getProducts(weight);
      int shift = other.firstIndex - firstIndex;
      for (int offset = other.pivotIndex - other.firstIndex;
          offset < other.coefficients.length;
          offset++) {
        coefficients[offset + shift] ^= products[other.coefficients[offset] & 0xff];
      }
    }
  }

  private final int symbolBytes;
  private final RowCombination combination;
  private final long[] @Nullable [] sources = new long[CAPACITY][];
  private final List<Equation> equations = new ArrayList<>();
  private int baseIndex;
  private int sourceCount;

  /** All source symbols from baseIndex to before this one are decoded. */
  private int firstMissingIndex;

  public WindowDecoder(int symbolBytes) {
    this.symbolBytes = symbolBytes;
    combination = new RowCombination(symbolBytes);
  }

  /** Returns whether {@code symbol} lies within the decoder's range. */
  public boolean coversSymbol(WindowSymbol symbol) {
    return symbol.firstIndex() >= baseIndex && symbol.getEndIndex() - baseIndex <= CAPACITY;
  }

  /** Adds {@code symbol} and returns whether it increased the rank. */
  public boolean addSymbol(WindowSymbol symbol) {
    if (!coversSymbol(symbol) || symbol.getEndIndex() <= firstMissingIndex) {
      return false;
    }
    Equation added = new Equation(symbol.firstIndex(), symbol.expandCoefficients());
    combination.clear();
    moveDecodedTerms(added, added.getEndIndex());
    for (Equation equation : equations) {
      int weight = added.getCoefficient(equation.pivotIndex);
      if (weight != 0) {
        added.addCoefficients(weight, equation);
        combination.addTerm(weight, equation.payload);
      }
    }
    added.pivotIndex = added.findTerm(added.firstIndex);
    if (added.pivotIndex < 0) {
      return false;
    }
    int inverse = Gf256.invertElement(added.getCoefficient(added.pivotIndex));
    added.addCoefficients(inverse ^ 1, added);
    combination.addTerm(1, combination.packPayload(symbol.payload(), 0, symbolBytes));
    added.payload = combination.computeSum(inverse);
    eliminatePivot(added);
    equations.add(added);
    equations.removeIf(this::storeIfSolved);
    advanceFirstMissing();
    return true;
  }

  /** Moves the decoded terms before {@code endIndex} from {@code equation} to the combination. */
  private void moveDecodedTerms(Equation equation, int endIndex) {
    for (int index = equation.firstIndex; index < endIndex; index++) {
      long[] source = sources[index % CAPACITY];
      if (source != null) {
        combination.addTerm(equation.getCoefficient(index), source);
        equation.coefficients[index - equation.firstIndex] = 0;
      }
    }
  }

  private void eliminatePivot(Equation added) {
    combination.clear();
    for (Equation equation : equations) {
      int weight = equation.getCoefficient(added.pivotIndex);
      if (weight != 0) {
        equation.addCoefficients(weight, added);
        combination.addTerm(weight, equation.payload);
      }
    }
    combination.addToEachRow(added.payload);
  }

  private boolean storeIfSolved(Equation equation) {
    if (!equation.changed || equation.findTerm(equation.pivotIndex + 1) >= 0) {
      equation.changed = false;
      return false;
    }
    sources[equation.pivotIndex % CAPACITY] = equation.payload;
    sourceCount++;
    return true;
  }

  private void advanceFirstMissing() {
    firstMissingIndex = findMissingIndex(Math.max(baseIndex, firstMissingIndex));
  }

  private int findMissingIndex(int firstIndex) {
    int index = firstIndex;
    while (index < baseIndex + CAPACITY && sources[index % CAPACITY] != null) {
      index++;
    }
    return index;
  }

  /** Returns {@code length} bytes from source symbol {@code firstIndex} on, if they are decoded. */
  public byte @Nullable [] readContent(int firstIndex, int length) {
    if (firstIndex < baseIndex
        || (findMissingIndex(Math.max(firstIndex, firstMissingIndex)) - firstIndex) * symbolBytes
            < length) {
      return null;
    }
    byte[] content = new byte[length];
    WordPacker packer = Workspace.getCurrent().packer;
    for (int offset = 0; offset < length; offset += symbolBytes) {
      long[] source =
          Objects.requireNonNull(sources[(firstIndex + offset / symbolBytes) % CAPACITY]);
      packer.unpackWords(source, content, offset, Math.min(symbolBytes, length - offset));
    }
    return content;
  }

  /**
   * Returns a random combination of what is held from {@code firstIndex} to before {@code
   * endIndex}. It ends at most {@link WindowSymbol#MAX_EXPLICIT_COUNT} after the first gap.
   */
  public WindowSymbol recodeSymbol(int firstIndex, int endIndex, SplittableRandom random) {
    int gapIndex = Math.min(endIndex, findMissingIndex(firstIndex));
    byte[] explicit = new byte[Math.min(WindowSymbol.MAX_EXPLICIT_COUNT, endIndex - gapIndex)];
    for (int offset = 0; offset < explicit.length; offset++) {
      if (sources[(gapIndex + offset) % CAPACITY] != null) {
        explicit[offset] = (byte) random.nextInt(1, 256);
      }
    }
    WindowSymbol header =
        new WindowSymbol(firstIndex, gapIndex - firstIndex, random.nextInt(), explicit, explicit);
    combination.clear();
    moveDecodedTerms(new Equation(firstIndex, header.expandCoefficients()), header.getEndIndex());
    Equation sum = new Equation(gapIndex, explicit);
    for (Equation equation : equations) {
      if (equation.pivotIndex >= gapIndex
          && equation.pivotIndex < header.getEndIndex()
          && equation.findTerm(header.getEndIndex()) < 0) {
        int weight = random.nextInt(1, 256);
        sum.addCoefficients(weight, equation);
        combination.addTerm(weight, equation.payload);
      }
    }
    return new WindowSymbol(
        firstIndex,
        header.seededCount(),
        header.seed(),
        Arrays.copyOf(sum.coefficients, explicit.length),
        combination.computePayload());
  }

  /**
   * Returns {@code symbol} as a recoded symbol of the generation that starts at {@code firstIndex},
   * or null if it depends on an undecoded source symbol before that.
   */
  byte @Nullable [] convertToBlockSymbol(WindowSymbol symbol, int firstIndex, SymbolFormat format) {
    Equation equation = new Equation(symbol.firstIndex(), symbol.expandCoefficients());
    combination.clear();
    moveDecodedTerms(equation, firstIndex);
    if (equation.findTerm(equation.firstIndex) < firstIndex) {
      return null;
    }
    byte[] bytes = new byte[format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID)];
    SymbolFormat.writeSymbolId(SymbolFormat.RECODED_SYMBOL_ID, bytes);
    for (int column = 0; column < format.symbolCount(); column++) {
      bytes[SymbolFormat.ID_BYTES + column] = (byte) equation.getCoefficient(firstIndex + column);
    }
    combination.addTerm(1, combination.packPayload(symbol.payload(), 0, symbolBytes));
    System.arraycopy(
        combination.computePayload(), 0, bytes, bytes.length - symbolBytes, symbolBytes);
    return bytes;
  }

  /** Frees everything before {@code index}, and rejects symbols that start before it. */
  public void releaseBefore(int index) {
    clearSources(baseIndex, Math.min(index, baseIndex + CAPACITY));
    baseIndex = Math.max(baseIndex, index);
    equations.removeIf(equation -> equation.pivotIndex < index);
    advanceFirstMissing();
  }

  /** Discards all equations, and the source symbols from {@code index} on. */
  void discardFrom(int index) {
    clearSources(Math.max(baseIndex, index), baseIndex + CAPACITY);
    equations.clear();
    firstMissingIndex = findMissingIndex(baseIndex);
  }

  private void clearSources(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      sourceCount -= sources[index % CAPACITY] == null ? 0 : 1;
      sources[index % CAPACITY] = null;
    }
  }

  /** Returns the number of held source symbols and equations. */
  public int getRank() {
    return sourceCount + equations.size();
  }
}
