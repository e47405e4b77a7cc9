package org.gareplay.protocol.record;

import java.util.Arrays;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A {@link RecordBody} in its envelope: type, key index, signing time, body, Ed25519 signature.
 * Parsing does not verify the signature; {@link KeyChain} does.
 */
public final class SignedRecord {
  public static final int MAX_BYTES = 1440;

  private final byte[] bytes;
  private final int keyIndex;
  private final long signedAtMs;
  private final RecordBody body;

  private SignedRecord(byte[] bytes, int keyIndex, long signedAtMs, RecordBody body) {
    this.bytes = bytes;
    this.keyIndex = keyIndex;
    this.signedAtMs = signedAtMs;
    this.body = body;
  }

  /** Signs {@code body} with a 32-byte Ed25519 private key. The result is deterministic. */
  public static SignedRecord signRecord(
      RecordBody body, long signedAtMs, int keyIndex, byte[] privateKey) {
    WireWriter writer =
        new WireWriter().writeInt8(body.getTypeCode()).writeInt8(keyIndex).writeInt64(signedAtMs);
    body.writeTo(writer);
    int length = writer.getSize();
    byte[] bytes = Arrays.copyOf(writer.toByteArray(), length + Ed25519.SIGNATURE_SIZE);
    if (bytes.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "record has " + bytes.length + " bytes, limit is " + MAX_BYTES);
    }
    Ed25519.sign(privateKey, 0, bytes, 0, length, bytes, length);
    return new SignedRecord(bytes, keyIndex, signedAtMs, body);
  }

  /** Parses and retains {@code bytes}. */
  public static SignedRecord parseRecord(byte[] bytes) {
    WireReader.checkRange("record length", bytes.length, Ed25519.SIGNATURE_SIZE, MAX_BYTES);
    WireReader reader = new WireReader(bytes, 0, bytes.length - Ed25519.SIGNATURE_SIZE);
    int typeCode = reader.readUint8();
    int keyIndex = reader.readUint8();
    long signedAtMs = reader.readInt64();
    RecordBody body =
        switch (typeCode) {
          case GenerationAnnouncement.TYPE_CODE -> GenerationAnnouncement.readFrom(reader);
          case Manifest.TYPE_CODE -> Manifest.readFrom(reader);
          case Directory.TYPE_CODE -> Directory.readFrom(reader);
          case ClipEntry.TYPE_CODE -> ClipEntry.readFrom(reader);
          case KeyRotation.TYPE_CODE -> KeyRotation.readFrom(reader);
          default -> throw new UnknownTypeException("record", typeCode);
        };
    return new SignedRecord(bytes, keyIndex, signedAtMs, body);
  }

  public static byte[] derivePublicKey(byte[] privateKey) {
    byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  public boolean isSignedBy(byte[] publicKey) {
    int length = bytes.length - Ed25519.SIGNATURE_SIZE;
    return Ed25519.verify(bytes, length, publicKey, 0, bytes, 0, length);
  }

  /** Returns the encoded record. The caller must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getKeyIndex() {
    return keyIndex;
  }

  public long getSignedAtMs() {
    return signedAtMs;
  }

  public RecordBody getBody() {
    return body;
  }
}
