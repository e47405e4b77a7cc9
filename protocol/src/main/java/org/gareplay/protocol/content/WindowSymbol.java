package org.gareplay.protocol.content;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.codec.PackedEncoder;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/**
 * A coded symbol over a window of consecutive generations: the sum of one dense symbol of each,
 * padded to the longest. Its frame names the newest generation.
 *
 * <p>It is encoded as the int32 {@link #SYMBOL_ID}, the span, the checksum, the seed and the
 * payload.
 *
 * @param span the number of generations in the window
 * @param checksum of their identifiers, because a new origin leader may cut a segment differently
 * @param senderId the claimed sender, or {@link GenerationBuffer#TRUSTED_SENDER}
 */
@SuppressWarnings("ArrayRecordComponent") // A view of the frame; never compared.
public record WindowSymbol(
    int span,
    short checksum,
    int seed,
    byte[] bytes,
    int payloadOffset,
    int payloadBytes,
    int senderId) {
  public static final int SYMBOL_ID = -2;

  /** Bounds the cost of a symbol: 2.1 s of a 4 Mbit/s stream. */
  private static final int MAX_SOURCE_SYMBOL_COUNT = 768;

  /** Both layers of the shortest segments, for as long. */
  public static final int MAX_SPAN = 28;

  private static final int HEADER_BYTES = 11;

  /** Returns the window symbol in the byte range, or null if the range holds another kind. */
  public static @Nullable WindowSymbol parseSymbol(
      byte[] bytes, int offset, int length, int senderId) {
    if (length <= HEADER_BYTES || SymbolFormat.readSymbolId(bytes, offset) != SYMBOL_ID) {
      return null;
    }
    ByteBuffer header =
        ByteBuffer.wrap(bytes, offset + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    return new WindowSymbol(
        header.get() & 0xff,
        header.getShort(),
        header.getInt(),
        bytes,
        offset + HEADER_BYTES,
        length - HEADER_BYTES,
        senderId);
  }

  /**
   * Encodes a symbol over {@code window}. That of a single generation is an ordinary dense symbol.
   */
  public static byte[] encodeSymbol(
      List<GenerationInfo> window, List<? extends SymbolEncoder> encoders, int seed) {
    if (window.size() == 1 && !(encoders.get(0) instanceof BulkEncoder)) {
      return encoders.get(0).encodeSymbol(deriveSymbolId(seed, window.get(0)));
    }
    byte[] symbol = new byte[computeLength(window)];
    int[] symbolIds = new int[window.size()];
    Arrays.setAll(symbolIds, index -> deriveSymbolId(seed, window.get(index)));
    ByteBuffer header = ByteBuffer.wrap(symbol);
    if (window.size() == 1) {
      header.putInt(symbolIds[0]);
    } else {
      header.putInt(SYMBOL_ID).put((byte) window.size());
      header.putShort(computeChecksum(window)).putInt(seed);
    }
    writeSum(encoders, symbolIds, symbol, header.position());
    return symbol;
  }

  private static void writeSum(
      List<? extends SymbolEncoder> encoders, int[] symbolIds, byte[] symbol, int offset) {
    List<PackedEncoder> packed = new ArrayList<>(encoders.size());
    for (SymbolEncoder encoder : encoders) {
      if (encoder instanceof BulkEncoder bulk) {
        packed.add(bulk.getPackedEncoder());
      }
    }
    if (packed.size() == symbolIds.length) {
      PackedEncoder.writeSum(packed, symbolIds, symbol, offset);
      return;
    }
    byte[] sum = new byte[SymbolFormat.ID_BYTES + symbol.length - offset];
    for (int index = 0; index < symbolIds.length; index++) {
      byte[] term = encoders.get(index).encodeSymbol(symbolIds[index]);
      addPayload(term, sum, term.length);
    }
    System.arraycopy(sum, SymbolFormat.ID_BYTES, symbol, offset, symbol.length - offset);
  }

  /** Returns the length of each result of {@link #encodeSymbol} over {@code window}. */
  public static int computeLength(List<GenerationInfo> window) {
    return (window.size() == 1 ? SymbolFormat.ID_BYTES : HEADER_BYTES)
        + computePayloadBytes(window);
  }

  /** Returns whether a symbol may span the consecutive generations of {@code window}. */
  public static boolean fitsWindow(List<GenerationInfo> window) {
    return window.size() <= MAX_SPAN
        && window.stream().mapToInt(GenerationInfo::getSymbolCount).sum()
            <= MAX_SOURCE_SYMBOL_COUNT;
  }

  /**
   * Returns whether {@code window} needs no earlier segment: it is one generation, or a dependent
   * one after the key layer of its segment. Key layers thus lie in the innermost of nested windows.
   */
  public static boolean isInnerWindow(List<GenerationInfo> window) {
    GenerationInfo first = window.get(0);
    GenerationInfo last = window.get(window.size() - 1);
    return window.size() == 1
        || (window.size() == 2
            && first.keyLayer()
            && !last.keyLayer()
            && first.segment().equals(last.segment()));
  }

  /** Returns the identifier of the dense symbol that {@code generation} contributes. */
  static int deriveSymbolId(int seed, GenerationInfo generation) {
    return ((seed ^ (int) generation.id()) & Integer.MAX_VALUE) | GenerationInfo.MAX_SYMBOL_COUNT;
  }

  /**
   * Adds the payload of the dense symbol in the first {@code termBytes} of {@code term} to that of
   * {@code sum}. Both use the same index, because HotSpot 17 does not vectorise the loop otherwise.
   */
  static void addPayload(byte[] term, byte[] sum, int termBytes) {
    int end = Math.min(termBytes, sum.length);
    for (int index = SymbolFormat.ID_BYTES; index < end; index++) {
      sum[index] ^= term[index];
    }
  }

  /** Returns the {@link #payloadBytes} of each symbol over {@code window}. */
  public static int computePayloadBytes(List<GenerationInfo> window) {
    int payloadBytes = 0;
    for (GenerationInfo generation : window) {
      payloadBytes = Math.max(payloadBytes, generation.getSymbolBytes());
    }
    return payloadBytes;
  }

  /** Returns the {@link #checksum} of each symbol over {@code window}. */
  public static short computeChecksum(List<GenerationInfo> window) {
    long checksum = 0;
    for (GenerationInfo generation : window) {
      checksum ^= generation.id();
    }
    return (short) checksum;
  }
}
