package org.gareplay.protocol.content;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.gareplay.codec.CoefficientSource;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.JointDecoder;
import org.gareplay.codec.JointVectors;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.codec.SymbolSum;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/**
 * The linear system of several incomplete generations: their own symbols, and the window symbols
 * that join them. It is solved as one block, whose source symbols are theirs in sequence.
 *
 * @param buffers the own symbols of each incomplete generation
 * @param contents returns the content of each other generation in the windows
 */
public record WindowSystem(
    Map<GenerationInfo, GenerationBuffer> buffers,
    List<Window> windows,
    Function<GenerationInfo, byte[]> contents) {
  /** The symbols over one run of generations. */
  public record Window(List<GenerationInfo> generations, List<WindowSymbol> symbols) {}

  /**
   * The result of one attempt.
   *
   * @param contents the verified content of each of {@code buffers}, in order; empty after a
   *     failure
   * @param deficit after a failure, the further symbols that another attempt needs
   * @param polluted whether a full-rank decode failed a hash check
   * @param pollutingSenderIds after a success, the sender of each wrong symbol
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Solution(
      List<byte[]> contents, int deficit, boolean polluted, int[] pollutingSenderIds) {}

  /**
   * Returns the exact number of further symbols that the system needs, from its coefficients. The
   * system must not {@link #exceedsCapacity exceed the capacity}.
   */
  public int computeDeficit() {
    List<CoefficientSource> parts = new ArrayList<>(buffers.size());
    buffers.values().forEach(buffer -> parts.add(buffer.getVectors()));
    return JointVectors.computeDeficit(parts, listSums(new ArrayList<>(buffers.keySet())));
  }

  /** Returns whether the block has so many symbols that a buffer must evict some. */
  public boolean exceedsCapacity() {
    int heldCount = 0;
    for (GenerationBuffer buffer : buffers.values()) {
      heldCount += buffer.getHeldCount();
    }
    for (Window window : windows) {
      heldCount += window.symbols.size();
    }
    return heldCount > CoefficientSource.computeCapacity(createFormat().symbolCount());
  }

  /**
   * Decodes without copying the symbols. Returns null if a hash check fails: locating the wrong
   * symbols needs the block of {@link #forEachSymbol}.
   */
  @Nullable Solution solveInPlace(ContentPool pool) {
    List<GenerationInfo> generations = new ArrayList<>(buffers.keySet());
    List<Decoder> parts = new ArrayList<>();
    List<byte[]> candidates = new ArrayList<>();
    buffers.forEach(
        (generation, buffer) -> {
          parts.add(buffer.getSymbols());
          candidates.add(pool.allocateContent(generation.length()));
        });
    List<Encoder> completeParts = new ArrayList<>();
    for (Window window : windows) {
      for (GenerationInfo generation : window.generations) {
        if (findIndex(generations, generation) < 0) {
          generations.add(generation);
          completeParts.add(
              new Encoder(RlncContentEngine.createFormat(generation), contents.apply(generation)));
        }
      }
    }
    if (!JointDecoder.decodeContents(parts, completeParts, listSums(generations), candidates)) {
      return new Solution(Collections.emptyList(), computeDeficit(), false, new int[0]);
    }
    List<byte[]> verified = verifyContents(candidates, pool);
    return verified.isEmpty() ? null : new Solution(verified, 0, false, new int[0]);
  }

  /** Returns the window symbols, with one term for each of {@code generations}. */
  private List<SymbolSum> listSums(List<GenerationInfo> generations) {
    List<SymbolSum> sums = new ArrayList<>();
    boolean[] spanned = new boolean[generations.size()];
    for (Window window : windows) {
      for (int index = 0; index < spanned.length; index++) {
        spanned[index] = findIndex(window.generations, generations.get(index)) >= 0;
      }
      for (WindowSymbol symbol : window.symbols) {
        int[] termIds = new int[spanned.length];
        for (int index = 0; index < spanned.length; index++) {
          termIds[index] =
              spanned[index]
                  ? WindowSymbol.deriveSymbolId(symbol.seed(), generations.get(index))
                  : SymbolSum.NO_TERM;
        }
        sums.add(
            new SymbolSum(termIds, symbol.bytes(), symbol.payloadOffset(), symbol.payloadBytes()));
      }
    }
    return sums;
  }

  private static int findIndex(List<GenerationInfo> generations, GenerationInfo generation) {
    int index = generations.size() - 1;
    while (index >= 0 && generations.get(index).id() != generation.id()) {
      index--;
    }
    return index;
  }

  /** Returns the dimensions of the block. */
  SymbolFormat createFormat() {
    int symbolCount = 0;
    int symbolBytes = 0;
    for (GenerationInfo generation : buffers.keySet()) {
      symbolCount += generation.getSymbolCount();
      symbolBytes = Math.max(symbolBytes, generation.getSymbolBytes());
    }
    return new SymbolFormat(symbolCount, symbolBytes);
  }

  /** Passes each symbol, encoded for the block, and its sender to {@code consumer}. */
  void forEachSymbol(ObjIntConsumer<byte[]> consumer) {
    SymbolFormat block = createFormat();
    Map<GenerationInfo, Integer> columns = new HashMap<>();
    int column = 0;
    for (Map.Entry<GenerationInfo, GenerationBuffer> entry : buffers.entrySet()) {
      SymbolFormat format = RlncContentEngine.createFormat(entry.getKey());
      Decoder symbols = entry.getValue().getSymbols();
      for (int index = 0; index < symbols.getHeldCount(); index++) {
        consumer.accept(
            widenSymbol(symbols.copySymbol(index), format, block, column),
            entry.getValue().getSenderId(index));
      }
      columns.put(entry.getKey(), column);
      column += format.symbolCount();
    }
    for (Window window : windows) {
      byte[][] rows = reduceSymbols(window, block, columns);
      for (int row = 0; row < rows.length; row++) {
        consumer.accept(rows[row], window.symbols.get(row).senderId());
      }
    }
  }

  private static byte[] widenSymbol(
      byte[] symbol, SymbolFormat format, SymbolFormat block, int column) {
    int symbolId = SymbolFormat.readSymbolId(symbol, 0);
    int blockId =
        format.isSourceSymbol(symbolId) ? column + symbolId : SymbolFormat.RECODED_SYMBOL_ID;
    byte[] row = createSymbol(block, blockId);
    if (blockId == SymbolFormat.RECODED_SYMBOL_ID) {
      format.copyVector(symbol, row, SymbolFormat.ID_BYTES + column);
    }
    int offset = format.getPayloadOffset(symbolId);
    System.arraycopy(symbol, offset, row, block.getPayloadOffset(blockId), symbol.length - offset);
    return row;
  }

  /** Returns the symbols of {@code window} as rows of the block. */
  private byte[][] reduceSymbols(
      Window window, SymbolFormat block, Map<GenerationInfo, Integer> columns) {
    byte[][] rows = new byte[window.symbols.size()][];
    byte[] term = new byte[SymbolFormat.ID_BYTES];
    Arrays.setAll(rows, row -> createSymbol(block, SymbolFormat.RECODED_SYMBOL_ID));
    for (GenerationInfo generation : window.generations) {
      Integer column = columns.get(generation);
      if (column != null) {
        SymbolFormat format = RlncContentEngine.createFormat(generation);
        for (int row = 0; row < rows.length; row++) {
          writeTermId(window.symbols.get(row), generation, term);
          format.copyVector(term, rows[row], SymbolFormat.ID_BYTES + column);
        }
      }
    }
    int payloadOffset = block.getPayloadOffset(SymbolFormat.RECODED_SYMBOL_ID);
    byte[][] sums = subtractKnownGenerations(window, block.symbolBytes());
    for (int row = 0; row < rows.length; row++) {
      System.arraycopy(
          sums[row], SymbolFormat.ID_BYTES, rows[row], payloadOffset, block.symbolBytes());
    }
    return rows;
  }

  /**
   * Returns the first {@code payloadBytes} of each symbol of {@code window} without the complete
   * generations' terms, laid out as dense symbols. Each generation is encoded in one batch.
   */
  private byte[][] subtractKnownGenerations(Window window, int payloadBytes) {
    byte[][] sums = new byte[window.symbols.size()][SymbolFormat.ID_BYTES + payloadBytes];
    byte[][] terms = new byte[sums.length][];
    for (int row = 0; row < sums.length; row++) {
      WindowSymbol symbol = window.symbols.get(row);
      terms[row] = new byte[SymbolFormat.ID_BYTES + symbol.payloadBytes()];
      System.arraycopy(
          symbol.bytes(),
          symbol.payloadOffset(),
          sums[row],
          SymbolFormat.ID_BYTES,
          Math.min(payloadBytes, symbol.payloadBytes()));
    }
    for (GenerationInfo generation : window.generations) {
      if (!buffers.containsKey(generation)) {
        SymbolFormat format = RlncContentEngine.createFormat(generation);
        for (int row = 0; row < sums.length; row++) {
          writeTermId(window.symbols.get(row), generation, terms[row]);
        }
        new Encoder(format, contents.apply(generation)).writePayloads(terms);
        for (int row = 0; row < sums.length; row++) {
          WindowSymbol.addPayload(terms[row], sums[row], format.getEncodedLength(0));
        }
      }
    }
    return sums;
  }

  private static void writeTermId(WindowSymbol symbol, GenerationInfo generation, byte[] term) {
    SymbolFormat.writeSymbolId(WindowSymbol.deriveSymbolId(symbol.seed(), generation), term);
  }

  private static byte[] createSymbol(SymbolFormat block, int symbolId) {
    byte[] symbol = new byte[block.getEncodedLength(symbolId)];
    SymbolFormat.writeSymbolId(symbolId, symbol);
    return symbol;
  }

  /** Cuts the decoded block into the content of each generation, and returns it if all verify. */
  List<byte[]> splitBlock(byte[] block, ContentPool pool) {
    int stride = createFormat().symbolBytes();
    List<byte[]> parts = new ArrayList<>();
    int offset = 0;
    for (GenerationInfo generation : buffers.keySet()) {
      byte[] content = pool.allocateContent(generation.length());
      int symbolBytes = generation.getSymbolBytes();
      for (int start = 0; start < content.length; start += symbolBytes) {
        System.arraycopy(
            block,
            offset + start / symbolBytes * stride,
            content,
            start,
            Math.min(symbolBytes, content.length - start));
      }
      parts.add(content);
      offset += generation.getSymbolCount() * stride;
    }
    return verifyContents(parts, pool);
  }

  /** Returns an immutable array for each of {@code candidates}, or none unless all verify. */
  private List<byte[]> verifyContents(List<byte[]> candidates, ContentPool pool) {
    List<byte[]> verified = new ArrayList<>();
    for (GenerationInfo generation : buffers.keySet()) {
      byte[] content = candidates.get(verified.size());
      if (!generation.matchesContent(content)) {
        return new ArrayList<>();
      }
      verified.add(pool.exchangeContent(generation, content));
    }
    return verified;
  }
}
