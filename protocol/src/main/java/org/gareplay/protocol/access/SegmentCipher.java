package org.gareplay.protocol.access;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.venue.Hmac;
import org.gareplay.protocol.wire.WireWriter;

/**
 * AES-128-CTR over the two layers of one rendition of one segment. Each layer is a stream of its
 * own, so the key layer decrypts alone. The same operation encrypts and decrypts; the signed hashes
 * authenticate the result.
 */
public final class SegmentCipher {
  private static final String TRANSFORMATION = "AES/CTR/NoPadding";
  private static final int BLOCK_BYTES = 16;

  /**
   * HotSpot uses its vectorised CTR code only after thousands of calls. With one call per layer, a
   * phone never gets there. See journal/joint-decoding.md.
   */
  private static final int UPDATE_BYTES = 1024;

  private final Cipher keyLayerCipher;
  private final Cipher dependentLayerCipher;

  /** {@code nonce} must differ between any two contents that get the same key and segment. */
  public SegmentCipher(ContentKey key, SegmentId segment, long nonce) {
    byte[] segmentKey =
        Hmac.computeHmac(
            key.toBytes(),
            segment.writeTo(new WireWriter().writeString("segment")).writeInt48(nonce));
    keyLayerCipher = createCipher(segmentKey, 0);
    dependentLayerCipher = createCipher(segmentKey, 1);
  }

  private static Cipher createCipher(byte[] segmentKey, int layerIndex) {
    byte[] counterBlock = new byte[BLOCK_BYTES];
    counterBlock[0] = (byte) layerIndex;
    try {
      Cipher cipher = Cipher.getInstance(TRANSFORMATION);
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(segmentKey, 0, BLOCK_BYTES, "AES"),
          new IvParameterSpec(counterBlock));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " is unavailable", e);
    }
  }

  /** Returns the plaintext of the whole {@code layers} that {@code manifest} describes. */
  public static LayerChunk decryptLayers(Manifest manifest, ContentKey key, LayerChunk layers) {
    Manifest.Encryption encryption = manifest.encryption();
    if (encryption.keyEpoch() == 0) {
      return layers;
    }
    SegmentCipher cipher =
        new SegmentCipher(
            KeyWrapper.unwrapKey(manifest, key), manifest.segment(), encryption.nonce());
    try {
      return new LayerChunk(
          decryptBytes(cipher.keyLayerCipher, layers.keyBytes()),
          decryptBytes(cipher.dependentLayerCipher, layers.dependentBytes()),
          layers.durationMs(),
          layers.endOfSegment());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " refused " + manifest.segment(), e);
    }
  }

  private static byte[] decryptBytes(Cipher cipher, byte[] ciphertext)
      throws GeneralSecurityException {
    byte[] plaintext = new byte[ciphertext.length];
    int offset = 0;
    int outputOffset = 0;
    for (; ciphertext.length - offset > UPDATE_BYTES; offset += UPDATE_BYTES) {
      outputOffset += cipher.update(ciphertext, offset, UPDATE_BYTES, plaintext, outputOffset);
    }
    // Android's providers may withhold a partial block until doFinal.
    cipher.doFinal(ciphertext, offset, ciphertext.length - offset, plaintext, outputOffset);
    return plaintext;
  }

  /** Encrypts the segment's next chunk. Each layer keeps its length. */
  public LayerChunk encryptChunk(LayerChunk chunk) {
    return new LayerChunk(
        encryptBytes(keyLayerCipher, chunk.keyBytes()),
        encryptBytes(dependentLayerCipher, chunk.dependentBytes()),
        chunk.durationMs(),
        chunk.endOfSegment());
  }

  private static byte[] encryptBytes(Cipher cipher, byte[] plaintext) {
    byte[] ciphertext = plaintext.length == 0 ? plaintext : cipher.update(plaintext);
    if (ciphertext == null || ciphertext.length != plaintext.length) {
      throw new IllegalStateException(cipher.getProvider() + " buffers partial CTR blocks");
    }
    return ciphertext;
  }
}
