package org.gareplay.codec;

/**
 * The sum of one dense symbol of each of several generations, padded to the longest.
 *
 * @param termIds per generation of the system, the identifier of its symbol, or {@link #NO_TERM}
 * @param payloadOffset the start of the payload in {@code bytes}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SymbolSum(int[] termIds, byte[] bytes, int payloadOffset, int payloadBytes) {
  public static final int NO_TERM = -1;
}
