package org.gareplay.protocol.tower;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The symbols of a stripe, each of which is encoded when it is read. An edge's I/O threads thus do
 * that work, which would be a third of its event loop's.
 */
public final class DeferredSymbols extends AbstractList<byte[]> {
  /** {@code encoder} is thread-safe, and always returns the same {@code length} bytes. */
  public record Symbol(int length, Supplier<byte[]> encoder) {}

  private final List<Symbol> symbols;

  public DeferredSymbols(List<Symbol> symbols) {
    this.symbols = symbols;
  }

  /** Returns the summed length of {@code symbols} without encoding any. */
  static int countBytes(List<byte[]> symbols) {
    int byteCount = 0;
    for (int index = 0; index < symbols.size(); index++) {
      byteCount +=
          symbols instanceof DeferredSymbols deferred
              ? deferred.symbols.get(index).length
              : symbols.get(index).length;
    }
    return byteCount;
  }

  @Override
  public byte[] get(int index) {
    Symbol symbol = symbols.get(index);
    byte[] bytes = symbol.encoder.get();
    assert bytes.length == symbol.length
        : "symbol has " + bytes.length + " bytes, expected " + symbol.length;
    return bytes;
  }

  @Override
  public int size() {
    return symbols.size();
  }

  @Override
  public DeferredSymbols subList(int fromIndex, int toIndex) {
    return new DeferredSymbols(symbols.subList(fromIndex, toIndex));
  }
}
