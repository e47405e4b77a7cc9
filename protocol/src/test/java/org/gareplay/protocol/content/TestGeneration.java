package org.gareplay.protocol.content;

import java.util.SplittableRandom;
import org.gareplay.protocol.content.GenerationBuffer.AddResult;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;

/** A generation of seeded random content, with its encoder. */
final class TestGeneration {
  private static final ContentEngine ENGINE = new RlncContentEngine();
  private static final int FRAME_HEADER_BYTES = 13;

  final SplittableRandom random;
  final byte[] content;
  final GenerationInfo info;
  final SymbolEncoder encoder;
  final int symbolCount;
  private int nextSymbolId;

  TestGeneration(int length, long seed) {
    random = new SplittableRandom(seed);
    content = new byte[length];
    random.nextBytes(content);
    info = GenerationInfo.describeContent(new SegmentId(1, 2), 0, true, content);
    encoder = ENGINE.createEncoder(info, content);
    symbolCount = info.getSymbolCount();
  }

  /** Adds {@code symbol} as part of a larger frame. */
  static AddResult addSymbol(GenerationBuffer buffer, byte[] symbol, int senderId) {
    byte[] frame = new byte[FRAME_HEADER_BYTES + symbol.length];
    System.arraycopy(symbol, 0, frame, FRAME_HEADER_BYTES, symbol.length);
    return buffer.addSymbol(frame, FRAME_HEADER_BYTES, symbol.length, senderId);
  }

  GenerationBuffer createBuffer() {
    return ENGINE.createBuffer(info);
  }

  /** Returns the next symbol, in identifier order, that survives 30 % loss. */
  byte[] receiveSymbol() {
    while (random.nextDouble() < 0.3) {
      nextSymbolId++;
    }
    return encoder.encodeSymbol(nextSymbolId++);
  }

  /** Replaces the payload of {@code symbol} with random bytes. */
  byte[] randomizePayload(byte[] symbol) {
    byte[] payload = new byte[info.getSymbolBytes()];
    random.nextBytes(payload);
    System.arraycopy(payload, 0, symbol, symbol.length - payload.length, payload.length);
    return symbol;
  }

  /** Flips the first payload bit of {@code symbol}. */
  byte[] flipBit(byte[] symbol) {
    symbol[symbol.length - info.getSymbolBytes()] ^= 1;
    return symbol;
  }
}
