package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.record.GenerationInfo;

/** The distinct symbols of one window, in two arrays instead of an object each. */
class WindowSymbolList {
  private static final int FILTER_WORDS = 16;
  private static final int INITIAL_CAPACITY = 4;

  // The fields of a symbol.
  private static final int SEED = 0;
  private static final int PAYLOAD_OFFSET = 1;
  private static final int SENDER_ID = 2;
  private static final int FIELD_COUNT = 3;

  final int span;
  final short checksum;
  final int payloadBytes;
  private int symbolCount;
  private byte[][] frames = new byte[INITIAL_CAPACITY][];

  /** A bit filter of the low bits of the seeds, then the fields of each symbol. */
  private int[] words = new int[getOffset(INITIAL_CAPACITY)];

  WindowSymbolList(List<GenerationInfo> window) {
    span = window.size();
    checksum = WindowSymbol.computeChecksum(window);
    payloadBytes = WindowSymbol.computePayloadBytes(window);
  }

  private static int getOffset(int index) {
    return FILTER_WORDS + FIELD_COUNT * index;
  }

  final int getSymbolCount() {
    return symbolCount;
  }

  /**
   * Holds {@code symbol}, whose header must match the window, and returns true, unless it is a
   * duplicate or the list is full.
   */
  final boolean addSymbol(WindowSymbol symbol) {
    int filterIndex = (symbol.seed() >> 5) & (FILTER_WORDS - 1);
    int filterBit = 1 << (symbol.seed() & 31);
    if (symbolCount == SymbolFormat.MAX_SYMBOL_COUNT
        || ((words[filterIndex] & filterBit) != 0 && containsSymbol(symbol))) {
      return false;
    }
    if (symbolCount == frames.length) {
      frames = Arrays.copyOf(frames, 2 * symbolCount);
      words = Arrays.copyOf(words, getOffset(frames.length));
    }
    words[filterIndex] |= filterBit;
    words[getOffset(symbolCount) + SEED] = symbol.seed();
    words[getOffset(symbolCount) + PAYLOAD_OFFSET] = symbol.payloadOffset();
    words[getOffset(symbolCount) + SENDER_ID] = symbol.senderId();
    frames[symbolCount++] = symbol.bytes();
    return true;
  }

  private boolean containsSymbol(WindowSymbol symbol) {
    for (int index = 0; index < symbolCount; index++) {
      if (words[getOffset(index) + SEED] == symbol.seed()
          && Arrays.equals(frames[index], symbol.bytes())) {
        return true;
      }
    }
    return false;
  }

  final List<WindowSymbol> listSymbols() {
    List<WindowSymbol> symbols = new ArrayList<>(symbolCount);
    for (int index = 0; index < symbolCount; index++) {
      int offset = getOffset(index);
      symbols.add(
          new WindowSymbol(
              span,
              checksum,
              words[offset + SEED],
              frames[index],
              words[offset + PAYLOAD_OFFSET],
              payloadBytes,
              words[offset + SENDER_ID]));
    }
    return symbols;
  }
}
