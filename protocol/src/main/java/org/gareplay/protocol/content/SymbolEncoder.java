package org.gareplay.protocol.content;

/** Produces encoded symbols of one complete generation. */
public interface SymbolEncoder {
  /** Returns the encoded symbol with the non-negative identifier {@code symbolId}. */
  byte[] encodeSymbol(int symbolId);
}
