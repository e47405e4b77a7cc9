package org.gareplay.protocol.access;

import java.security.MessageDigest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The 128-bit key of one epoch of a match. Each key is the hash of the next, so a key opens all
 * earlier video and no later video.
 */
public record ContentKey(int epoch, long highBits, long lowBits) {
  public static final int MAX_EPOCH = 0xffff;

  /** The key of unencrypted video, which releases before encryption stored. */
  public static final ContentKey NONE = new ContentKey(0, 0, 0);

  /** Returns the key of {@link #MAX_EPOCH}, made of the first 16 bytes of {@code secret}. */
  public static ContentKey createLastKey(byte[] secret) {
    WireReader reader = new WireReader(secret);
    return new ContentKey(MAX_EPOCH, reader.readInt64(), reader.readInt64());
  }

  /** Takes one hash for each epoch between {@code earlierEpoch} and this key's. */
  ContentKey deriveKey(int earlierEpoch) {
    MessageDigest digest = Sha256.createDigest();
    ContentKey key = this;
    while (key.epoch > earlierEpoch) {
      WireReader hash = new WireReader(digest.digest(key.toBytes()));
      key = new ContentKey(key.epoch - 1, hash.readInt64(), hash.readInt64());
    }
    return key;
  }

  public static ContentKey readFrom(WireReader reader) {
    return new ContentKey(reader.readUint16(), reader.readInt64(), reader.readInt64());
  }

  public byte[] toBytes() {
    return new WireWriter(18)
        .writeInt16(epoch)
        .writeInt64(highBits)
        .writeInt64(lowBits)
        .toByteArray();
  }

  /** Omits the key, so that logs do not leak it. */
  @Override
  public String toString() {
    return "ContentKey[epoch=" + epoch + "]";
  }
}
