package org.gareplay.protocol.record;

import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Introduces the signing key that follows the key that signs this record. */
public record KeyRotation(String publicKeyHex) implements RecordBody {
  /** The signing time of a rotation whose key an earlier match retired. It has no overlap. */
  public static final long BEFORE_MATCH_MS = 0;

  static final int TYPE_CODE = 5;

  static KeyRotation readFrom(WireReader reader) {
    return new KeyRotation(Hex.toHexString(reader.readBytes(Ed25519.PUBLIC_KEY_SIZE)));
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeBytes(Hex.decode(publicKeyHex));
  }
}
