package org.gareplay.codec;

import java.util.ArrayList;
import java.util.List;

/** Produces the source and repair symbols of a sliding-window code. Not thread-safe. */
public final class WindowEncoder {
  private final int symbolBytes;
  private final RowCombination combination;
  private final List<long[]> sources = new ArrayList<>();
  private int baseIndex;

  public WindowEncoder(int symbolBytes) {
    this.symbolBytes = symbolBytes;
    combination = new RowCombination(symbolBytes);
  }

  /** Appends {@code content}, padded to whole symbols, and returns the index after them. */
  public int appendContent(byte[] content) {
    for (int offset = 0; offset < content.length; offset += symbolBytes) {
      sources.add(
          combination.packPayload(content, offset, Math.min(symbolBytes, content.length - offset)));
    }
    return baseIndex + sources.size();
  }

  /** Frees the source symbols before {@code index}. */
  public void releaseBefore(int index) {
    sources.subList(0, index - baseIndex).clear();
    baseIndex = index;
  }

  public WindowSymbol encodeSource(int index) {
    return fillPayload(new WindowSymbol(index, 0, 0, new byte[] {1}, new byte[0]));
  }

  /** Returns a dense combination of the symbols from {@code firstIndex} to before the end. */
  public WindowSymbol encodeRepair(int firstIndex, int endIndex, int seed) {
    return fillPayload(
        new WindowSymbol(firstIndex, endIndex - firstIndex, seed, new byte[0], new byte[0]));
  }

  private WindowSymbol fillPayload(WindowSymbol header) {
    byte[] coefficients = header.expandCoefficients();
    combination.clear();
    for (int offset = 0; offset < coefficients.length; offset++) {
      combination.addTerm(
          coefficients[offset] & 0xff, sources.get(header.firstIndex() + offset - baseIndex));
    }
    return new WindowSymbol(
        header.firstIndex(),
        header.seededCount(),
        header.seed(),
        header.explicitCoefficients(),
        combination.computePayload());
  }
}
