package org.gareplay.protocol.record;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A SHA-256 digest with value semantics. */
public record Sha256(long word0, long word1, long word2, long word3) {
  public static Sha256 hashBytes(byte[] bytes) {
    return fromDigest(createDigest().digest(bytes));
  }

  public static Sha256 fromDigest(byte[] digest) {
    return readFrom(new WireReader(digest));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  public static Sha256 readFrom(WireReader reader) {
    return new Sha256(
        reader.readInt64(), reader.readInt64(), reader.readInt64(), reader.readInt64());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt64(word0).writeInt64(word1).writeInt64(word2).writeInt64(word3);
  }

  /** Returns 64 lower-case hexadecimal digits. */
  @Override
  public String toString() {
    return Hex.toHexString(writeTo(new WireWriter(32)).toByteArray());
  }
}
