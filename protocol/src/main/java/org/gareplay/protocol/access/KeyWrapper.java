package org.gareplay.protocol.access;

import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.venue.Hmac;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Keeps earlier video playable after a restore has replaced the content keys. Each such manifest
 * carries its original key under the current key of the same epoch, so one grant opens all video.
 */
public final class KeyWrapper {
  private KeyWrapper() {}

  /** Adds {@code originalKey} to {@code manifest}, for the holders of {@code currentKey}. */
  public static Manifest wrapKey(Manifest manifest, ContentKey originalKey, ContentKey currentKey) {
    WireReader pad = derivePad(manifest, currentKey);
    return manifest.withEncryption(
        manifest
            .encryption()
            .withWrappedKey(
                new Manifest.WrappedKey(
                    originalKey.highBits() ^ pad.readInt64(),
                    originalKey.lowBits() ^ pad.readInt64())));
  }

  /** Returns the key that encrypted the segment of {@code manifest}. */
  static ContentKey unwrapKey(Manifest manifest, ContentKey currentKey) {
    Manifest.WrappedKey wrapped = manifest.encryption().wrappedKey();
    if (wrapped == null) {
      return currentKey;
    }
    WireReader pad = derivePad(manifest, currentKey);
    return new ContentKey(
        currentKey.epoch(),
        wrapped.highBits() ^ pad.readInt64(),
        wrapped.lowBits() ^ pad.readInt64());
  }

  private static WireReader derivePad(Manifest manifest, ContentKey currentKey) {
    WireWriter message = manifest.segment().writeTo(new WireWriter().writeString("wrap"));
    return new WireReader(
        Hmac.computeHmac(currentKey.toBytes(), message.writeInt48(manifest.encryption().nonce())));
  }
}
