package org.gareplay.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the segments of a sliding-window code in order, from untrusted symbols. Elimination
 * spreads one wrong symbol over the window, so the received symbols are retained until their
 * segment is verified, and elimination is repeated without those that parity checks or checksums
 * reject. Not thread-safe.
 */
public final class WindowReceiver {
  private static final int MAX_HELD_COUNT = 2 * WindowDecoder.CAPACITY;

  /** A segment's position in the stream, and the check of its signed hash. */
  public record Segment(int firstIndex, int length, Predicate<byte[]> verifier) {}

  private final int symbolBytes;
  private final WindowDecoder decoder;
  private final List<WindowSymbol> heldSymbols = new ArrayList<>();
  private Predicate<WindowSymbol> checksumFilter = symbol -> true;
  private int verifiedEndIndex;
  private boolean recovering;

  /** Symbols to accept before the next search for wrong ones. */
  private int pendingCount;

  public WindowReceiver(int symbolBytes) {
    this.symbolBytes = symbolBytes;
    decoder = new WindowDecoder(symbolBytes);
  }

  /** Adds an encoded symbol. Returns false if it is malformed, outdated, wrong or in excess. */
  public boolean addSymbol(byte[] bytes) {
    WindowSymbol symbol = WindowSymbol.parseSymbol(bytes, symbolBytes);
    if (symbol == null
        || isOutdated(symbol)
        || heldSymbols.size() == MAX_HELD_COUNT
        || !checksumFilter.test(symbol)) {
      return false;
    }
    heldSymbols.add(symbol);
    decoder.addSymbol(symbol);
    pendingCount--;
    return true;
  }

  /** Returns the verified content of {@code segment}, or null. */
  public byte @Nullable [] tryDecode(Segment segment) {
    if (recovering && (pendingCount > 0 || !removeInconsistentSymbols(segment))) {
      return null;
    }
    byte[] content = decoder.readContent(segment.firstIndex, segment.length);
    recovering = content != null && !segment.verifier.test(content);
    if (content == null || recovering) {
      return null;
    }
    verifiedEndIndex = segment.firstIndex + countSymbols(segment);
    heldSymbols.removeIf(this::isOutdated);
    return content;
  }

  /** Returns whether the latest attempt decoded content with the wrong hash. */
  public boolean isRecovering() {
    return recovering;
  }

  /** Ends the attempts at the current segment, and frees everything before {@code index}. */
  public void advanceWindow(int index) {
    decoder.releaseBefore(index);
    heldSymbols.removeIf(this::isOutdated);
    if (recovering) {
      repeatElimination();
    }
  }

  /**
   * Removes the held symbols that contradict {@code checksums}, and rejects such symbols from now
   * on. A symbol that reaches beyond them passes.
   *
   * @param checksums the {@link Projection} of each source symbol from {@code firstIndex} on
   */
  public void applyChecksums(long seed, int firstIndex, byte[] checksums) {
    Projection projection = new Projection(new SymbolFormat(1, symbolBytes), seed);
    int endIndex = firstIndex + checksums.length / Projection.CHECKSUM_BYTES;
    checksumFilter =
        symbol -> {
          if (symbol.firstIndex() < firstIndex || symbol.getEndIndex() > endIndex) {
            return true;
          }
          byte[] syndrome = projection.computeChecksums(symbol.payload());
          int position = (symbol.firstIndex() - firstIndex) * Projection.CHECKSUM_BYTES;
          for (byte coefficient : symbol.expandCoefficients()) {
            byte[] products = Gf256.getProducts(coefficient & 0xff);
            syndrome[0] ^= products[checksums[position++] & 0xff];
            syndrome[1] ^= products[checksums[position++] & 0xff];
          }
          return syndrome[0] == 0 && syndrome[1] == 0;
        };
    if (heldSymbols.removeIf(checksumFilter.negate())) {
      repeatElimination();
    }
  }

  /** Returns the payload bytes of the retained symbols and of the decoder. */
  public int getRetainedBytes() {
    return (heldSymbols.size() + decoder.getRank()) * symbolBytes;
  }

  /** Searches the symbols that end in {@code segment}, and returns whether it removed any. */
  private boolean removeInconsistentSymbols(Segment segment) {
    int symbolCount = countSymbols(segment);
    List<WindowSymbol> candidates = new ArrayList<>();
    for (WindowSymbol symbol : heldSymbols) {
      if (symbol.getEndIndex() > segment.firstIndex
          && symbol.getEndIndex() <= segment.firstIndex + symbolCount) {
        candidates.add(symbol);
      }
    }
    int surplusCount = candidates.size() - symbolCount;
    pendingCount = Math.max(1, surplusCount / 6);
    if (surplusCount <= 0 || symbolCount > SymbolFormat.MAX_SYMBOL_COUNT) {
      return false;
    }
    SymbolFormat format = new SymbolFormat(symbolCount, symbolBytes);
    Decoder block = new Decoder(format);
    List<WindowSymbol> converted = new ArrayList<>();
    for (WindowSymbol symbol : candidates) {
      byte[] bytes = decoder.convertToBlockSymbol(symbol, segment.firstIndex, format);
      if (bytes != null && block.addSymbol(bytes, 0, bytes.length)) {
        converted.add(symbol);
      }
    }
    ErrorLocator locator = ErrorLocator.analyzeSymbols(block);
    BitSet wrong = locator == null ? null : locator.locateErrors(new BitSet());
    if (wrong == null || wrong.isEmpty()) {
      return false;
    }
    wrong.stream().forEach(index -> heldSymbols.remove(converted.get(index)));
    repeatElimination();
    return true;
  }

  private void repeatElimination() {
    decoder.discardFrom(verifiedEndIndex);
    heldSymbols.sort(Comparator.comparingInt(WindowSymbol::getEndIndex));
    heldSymbols.forEach(decoder::addSymbol);
    recovering = false;
  }

  private boolean isOutdated(WindowSymbol symbol) {
    return symbol.getEndIndex() <= verifiedEndIndex || !decoder.coversSymbol(symbol);
  }

  private int countSymbols(Segment segment) {
    return (segment.length + symbolBytes - 1) / symbolBytes;
  }
}
