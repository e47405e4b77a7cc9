package org.gareplay.emulator.baseline;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** What one baseline phone knows about one authenticated generation. */
final class Generation {
  final GenerationInfo info;
  final SignedRecord record;
  long expiresAtUs;

  /** Null once the content is decoded. */
  @Nullable GenerationBuffer buffer;

  byte @Nullable [] content;

  /** Source symbols from the tower that a sender has yet to forward. */
  final Deque<byte[]> towerSymbols = new ArrayDeque<>(0);

  /** Coded symbols that this phone has yet to send. */
  int pendingCount;

  /** Flushes that will still name this generation, unless feedback restarts the count. */
  int remainingFlushCount;

  boolean announced;

  Generation(GenerationInfo info, SignedRecord record, GenerationBuffer buffer, long expiresAtUs) {
    this.info = info;
    this.record = record;
    this.buffer = buffer;
    this.expiresAtUs = expiresAtUs;
  }

  int getDeficit() {
    return buffer == null ? 0 : buffer.getDeficit();
  }

  void addSymbol(byte[] bytes, int offset, int length, int senderId) {
    if (buffer != null) {
      buffer.addSymbol(bytes, offset, length, senderId);
      content = buffer.tryDecode();
      if (content != null) {
        buffer = null;
      }
    }
  }

  boolean hasSymbolToSend() {
    return pendingCount > 0 || !towerSymbols.isEmpty();
  }
}
