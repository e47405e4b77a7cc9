package org.gareplay.emulator.content;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.gareplay.codec.CoefficientSource;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.Recoder;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/**
 * Returns the same results as the production buffer, but eliminates on coefficients alone.
 *
 * <p>While each symbol is correct, its vector determines its payload, so full rank implies the
 * registered content. At the first wrong symbol, or at capacity, the held symbols are re-encoded
 * into a production buffer, which then handles every call.
 */
final class CoefficientBuffer extends CoefficientSource implements GenerationBuffer {
  private static final int FILTER_WORDS = 16;

  /** Phones overhear a few symbols of many generations that they never complete. */
  private static final int INITIAL_CAPACITY = 8;

  private static final byte[][] NO_FRAMES = {};
  private static final int[] NO_OFFSETS = {};

  private final GenerationInfo generation;
  private final ContentRegistry registry;
  private final @Nullable SymbolVerifier verifier;
  private final boolean exactRank;

  // The frames of the recoded symbols, and the offset of each symbol in its frame.
  private byte[][] recodedFrames = NO_FRAMES;
  private int[] recodedOffsets = NO_OFFSETS;
  private int recodedCount;

  /**
   * A bit filter of fingerprints, then per symbol its key in the high half and its sender in the
   * low half. The key is the identifier, or the complement of an index into recodedFrames.
   */
  private long[] words;

  private int heldCount;
  private int pendingCount;
  private boolean rankIsCurrent;
  private @Nullable Encoder encoder;
  private byte @Nullable [] content;
  private @Nullable GenerationBuffer payloadBuffer;

  CoefficientBuffer(
      GenerationInfo generation,
      ContentRegistry registry,
      @Nullable SymbolVerifier verifier,
      boolean exactRank) {
    super(RlncContentEngine.createFormat(generation));
    this.generation = generation;
    this.registry = registry;
    this.verifier = verifier;
    this.exactRank = exactRank;
    pendingCount = format.symbolCount();
    words = new long[FILTER_WORDS + Math.min(pendingCount, INITIAL_CAPACITY)];
  }

  @Override
  public AddResult addSymbol(byte[] bytes, int offset, int length, int senderId) {
    if (payloadBuffer != null) {
      return payloadBuffer.addSymbol(bytes, offset, length, senderId);
    }
    if (!format.isWellFormed(bytes, offset, length)) {
      return AddResult.MALFORMED;
    }
    if (content != null) {
      return AddResult.REDUNDANT;
    }
    Encoder reference = getEncoder();
    if (heldCount == computeCapacity(format.symbolCount())
        || (verifier != null
            && senderId != TRUSTED_SENDER
            && !verifier.verifySymbol(bytes, offset, length, reference::verifySymbol))) {
      payloadBuffer = createPayloadBuffer();
      return payloadBuffer.addSymbol(bytes, offset, length, senderId);
    }
    int fingerprint = SymbolFormat.computeFingerprint(bytes, offset, length);
    int filterIndex = (fingerprint >> 6) & (FILTER_WORDS - 1);
    long filterBit = 1L << (fingerprint & 63);
    boolean mayBeHeld = (words[filterIndex] & filterBit) != 0;
    words[filterIndex] |= filterBit;
    int key = SymbolFormat.readSymbolId(bytes, offset);
    if (key == SymbolFormat.RECODED_SYMBOL_ID) {
      key = internRecodedSymbol(bytes, offset, length, mayBeHeld);
    }
    return addKey(key, senderId, mayBeHeld);
  }

  @Override
  public int getDeficit() {
    if (payloadBuffer != null) {
      return payloadBuffer.getDeficit();
    }
    if (recodedCount > 0) {
      updateRank();
    }
    return content != null ? 0 : Math.max(1, pendingCount);
  }

  @Override
  public byte @Nullable [] tryDecode() {
    if (payloadBuffer != null) {
      return payloadBuffer.tryDecode();
    }
    if (content == null && pendingCount <= 0) {
      updateRank();
      content = pendingCount <= 0 ? registry.getContent(generation) : null;
    }
    return content;
  }

  @Override
  public byte @Nullable [] recodeSymbol(SplittableRandom random, boolean trustedOnly) {
    if (payloadBuffer != null) {
      return payloadBuffer.recodeSymbol(random, trustedOnly);
    }
    BitSet excluded = new BitSet();
    for (int index = 0; index < heldCount; index++) {
      excluded.set(index, trustedOnly && getSenderId(index) != TRUSTED_SENDER);
    }
    if (excluded.cardinality() == heldCount) {
      return null;
    }
    byte[] symbol = new byte[format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID)];
    Recoder.recodeVector(this, excluded, random, symbol);
    getEncoder().writePayload(symbol);
    return symbol;
  }

  @Override
  public boolean isPolluted() {
    return payloadBuffer != null && payloadBuffer.isPolluted();
  }

  @Override
  public boolean isRecovering() {
    return payloadBuffer != null && payloadBuffer.isRecovering();
  }

  @Override
  public boolean applyChecksums(long seed, byte[] checksums) {
    if (payloadBuffer == null) {
      payloadBuffer = createPayloadBuffer();
      if (content != null) {
        content = payloadBuffer.tryDecode();
      }
    }
    return payloadBuffer.applyChecksums(seed, checksums);
  }

  @Override
  public int[] getPollutingSenders() {
    return payloadBuffer == null ? new int[0] : payloadBuffer.getPollutingSenders();
  }

  @Override
  public int getHeldCount() {
    return payloadBuffer == null ? heldCount : payloadBuffer.getHeldCount();
  }

  /** Returns whether every held symbol is known to be correct. */
  boolean isClean() {
    return payloadBuffer == null;
  }

  @Override
  public CoefficientSource getVectors() {
    return payloadBuffer == null ? this : payloadBuffer.getVectors();
  }

  @Override
  public Decoder getSymbols() {
    return (payloadBuffer == null ? createPayloadBuffer() : payloadBuffer).getSymbols();
  }

  private byte[] copySymbol(int index) {
    int key = getKey(index);
    if (key >= 0) {
      return getEncoder().encodeSymbol(key);
    }
    int offset = recodedOffsets[~key];
    return Arrays.copyOfRange(
        recodedFrames[~key],
        offset,
        offset + format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID));
  }

  @Override
  public int getSymbolId(int index) {
    return Math.max(getKey(index), SymbolFormat.RECODED_SYMBOL_ID);
  }

  @Override
  protected void copyExplicitVector(int index, byte[] output) {
    int recodedIndex = ~getKey(index);
    int offset = recodedOffsets[recodedIndex] + SymbolFormat.ID_BYTES;
    System.arraycopy(recodedFrames[recodedIndex], offset, output, 0, format.symbolCount());
  }

  private int internRecodedSymbol(byte[] bytes, int offset, int length, boolean mayBeHeld) {
    for (int index = 0; mayBeHeld && index < recodedCount; index++) {
      int heldOffset = recodedOffsets[index];
      if (Arrays.equals(
          recodedFrames[index], heldOffset, heldOffset + length, bytes, offset, offset + length)) {
        return ~index;
      }
    }
    if (recodedCount == recodedFrames.length) {
      recodedFrames = Arrays.copyOf(recodedFrames, Math.max(4, 2 * recodedCount));
      recodedOffsets = Arrays.copyOf(recodedOffsets, recodedFrames.length);
    }
    recodedFrames[recodedCount] = bytes;
    recodedOffsets[recodedCount] = offset;
    return ~recodedCount++;
  }

  private AddResult addKey(int key, int senderId, boolean mayBeHeld) {
    long entry = ((long) key << 32) | Integer.toUnsignedLong(senderId);
    if (mayBeHeld) {
      for (int index = 0; index < heldCount; index++) {
        if (getKey(index) == key) {
          if (senderId == TRUSTED_SENDER) {
            words[FILTER_WORDS + index] = entry;
          }
          return AddResult.REDUNDANT;
        }
      }
    }
    if (FILTER_WORDS + heldCount == words.length) {
      words = Arrays.copyOf(words, FILTER_WORDS + 2 * heldCount);
    }
    words[FILTER_WORDS + heldCount++] = entry;
    pendingCount--;
    rankIsCurrent = false;
    return AddResult.ACCEPTED;
  }

  private void updateRank() {
    if (!rankIsCurrent && (exactRank || recodedCount > 0)) {
      pendingCount = format.symbolCount() - computeRank();
      rankIsCurrent = true;
    }
  }

  private GenerationBuffer createPayloadBuffer() {
    GenerationBuffer buffer = new RlncContentEngine(registry).createBuffer(generation);
    for (int index = 0; index < heldCount; index++) {
      byte[] symbol = copySymbol(index);
      buffer.addSymbol(symbol, 0, symbol.length, getSenderId(index));
    }
    return buffer;
  }

  /** Resolves the content at the first symbol: a record can arrive before any edge has encoded. */
  private Encoder getEncoder() {
    if (encoder == null) {
      encoder = new Encoder(format, registry.getContent(generation));
    }
    return encoder;
  }

  private int getKey(int index) {
    return (int) (words[FILTER_WORDS + index] >> 32);
  }

  @Override
  public int getSenderId(int index) {
    return payloadBuffer == null
        ? (int) words[FILTER_WORDS + index]
        : payloadBuffer.getSenderId(index);
  }
}
