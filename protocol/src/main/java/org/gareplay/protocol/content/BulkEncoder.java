package org.gareplay.protocol.content;

import org.gareplay.codec.Encoder;
import org.gareplay.codec.PackedEncoder;
import org.jspecify.annotations.Nullable;

/** The result of {@link RlncContentEngine#createBulkEncoder}. Thread-safe. */
final class BulkEncoder implements SymbolEncoder {
  private final Encoder encoder;

  /** Null until the first window symbol. Threads that race create equal ones. */
  private volatile @Nullable PackedEncoder packed;

  BulkEncoder(Encoder encoder) {
    this.encoder = encoder;
  }

  @Override
  public byte[] encodeSymbol(int symbolId) {
    return encoder.encodeSymbol(symbolId);
  }

  PackedEncoder getPackedEncoder() {
    PackedEncoder current = packed;
    if (current == null) {
      current = new PackedEncoder(encoder);
      packed = current;
    }
    return current;
  }
}
