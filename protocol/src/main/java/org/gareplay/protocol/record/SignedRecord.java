package org.gareplay.protocol.record;

import java.util.Arrays;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A {@link RecordBody} in its envelope: version and type, key index, match id, signing time, body,
 * Ed25519 signature. Parsing does not verify the signature; {@link KeyChain} does.
 *
 * <p>Announcements, manifests and timelines, which every cluster repeats, omit the match id. Their
 * signature covers it all the same.
 */
public final class SignedRecord {
  public static final int MAX_BYTES = 1440;

  /** Stored in the high four bits of the first byte, which were 0 in version 1. */
  private static final int VERSION = 2;

  private final byte[] bytes;
  private final int keyIndex;
  private final long matchId;
  private final long signedAtMs;
  private final RecordBody body;

  private SignedRecord(byte[] bytes, int keyIndex, long matchId, long signedAtMs, RecordBody body) {
    this.bytes = bytes;
    this.keyIndex = keyIndex;
    this.matchId = matchId;
    this.signedAtMs = signedAtMs;
    this.body = body;
  }

  /** Signs {@code body} for the match that it names, or for match 0 if it names none. */
  public static SignedRecord signRecord(
      RecordBody body, long signedAtMs, int keyIndex, byte[] privateKey) {
    return signRecord(body, getNamedMatchId(body, 0), signedAtMs, keyIndex, privateKey);
  }

  /** Signs {@code body} with a 32-byte Ed25519 private key. The result is deterministic. */
  public static SignedRecord signRecord(
      RecordBody body, long matchId, long signedAtMs, int keyIndex, byte[] privateKey) {
    return signRecord(
        body, matchId, signedAtMs, keyIndex, new Ed25519PrivateKeyParameters(privateKey));
  }

  /** Takes half the time if {@code privateKey} is reused, because that caches its public key. */
  public static SignedRecord signRecord(
      RecordBody body,
      long matchId,
      long signedAtMs,
      int keyIndex,
      Ed25519PrivateKeyParameters privateKey) {
    if (getNamedMatchId(body, matchId) != matchId
        || (body instanceof Timeline timeline && timeline.timeMs() != signedAtMs)) {
      throw new IllegalArgumentException(
          "matchId " + matchId + " or signedAtMs " + signedAtMs + " contradicts " + body);
    }
    WireWriter writer = new WireWriter().writeInt8(VERSION << 4 | body.getTypeCode());
    boolean namesMatch = namesMatch(body.getTypeCode());
    writer.writeInt8(keyIndex);
    if (namesMatch) {
      writer.writeInt64(matchId);
    }
    body.writeTo(writer.writeInt48(signedAtMs));
    int length = writer.getSize();
    byte[] bytes = Arrays.copyOf(writer.toByteArray(), length + Ed25519.SIGNATURE_SIZE);
    if (bytes.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "record has " + bytes.length + " bytes, limit is " + MAX_BYTES);
    }
    SignedRecord record =
        new SignedRecord(bytes, keyIndex, namesMatch ? matchId : 0, signedAtMs, body);
    byte[] message = record.createSignedMessage(matchId);
    privateKey.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, bytes, length);
    return record;
  }

  private byte[] createSignedMessage(long expectedMatchId) {
    WireWriter message =
        new WireWriter(bytes.length).writeBytes(bytes, 0, bytes.length - Ed25519.SIGNATURE_SIZE);
    return (namesMatch() ? message : message.writeInt64(expectedMatchId)).toByteArray();
  }

  /** Returns the match id in {@code body}, or {@code defaultMatchId} if it has none. */
  public static long getNamedMatchId(RecordBody body, long defaultMatchId) {
    if (body instanceof Directory directory) {
      return directory.matchId();
    }
    return body instanceof ClipEntry clip ? clip.matchId() : defaultMatchId;
  }

  /** Parses and retains {@code bytes}. */
  public static SignedRecord parseRecord(byte[] bytes) {
    WireReader.checkRange("record length", bytes.length, Ed25519.SIGNATURE_SIZE, MAX_BYTES);
    WireReader reader = new WireReader(bytes, 0, bytes.length - Ed25519.SIGNATURE_SIZE);
    int versionAndType = reader.readUint8();
    WireReader.checkRange("record version", Math.max(1, versionAndType >> 4), VERSION, VERSION);
    int typeCode = versionAndType & 0xf;
    int keyIndex = reader.readUint8();
    long matchId = namesMatch(typeCode) ? reader.readInt64() : 0;
    long signedAtMs = reader.readInt48();
    RecordBody body =
        switch (typeCode) {
          case GenerationAnnouncement.TYPE_CODE -> GenerationAnnouncement.readFrom(reader);
          case Manifest.TYPE_CODE -> Manifest.readFrom(reader);
          case Directory.TYPE_CODE -> Directory.readFrom(reader, matchId);
          case ClipEntry.TYPE_CODE -> ClipEntry.readFrom(reader, matchId);
          case KeyRotation.TYPE_CODE -> KeyRotation.readFrom(reader);
          case Timeline.TYPE_CODE -> Timeline.readFrom(reader, signedAtMs);
          default -> throw new UnknownTypeException("record", typeCode);
        };
    return new SignedRecord(bytes, keyIndex, matchId, signedAtMs, body);
  }

  public static byte[] derivePublicKey(byte[] privateKey) {
    byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  /** Returns whether {@code publicKey} signed this record for match {@code expectedMatchId}. */
  public boolean isSignedBy(long expectedMatchId, byte[] publicKey) {
    byte[] message = createSignedMessage(expectedMatchId);
    return !namesOtherMatch(expectedMatchId)
        && Ed25519.verify(
            bytes, bytes.length - Ed25519.SIGNATURE_SIZE, publicKey, 0, message, 0, message.length);
  }

  /** Returns whether the envelope has the match id. */
  public boolean namesMatch() {
    return namesMatch(body.getTypeCode());
  }

  private static boolean namesMatch(int typeCode) {
    return typeCode != GenerationAnnouncement.TYPE_CODE
        && typeCode != Manifest.TYPE_CODE
        && typeCode != Timeline.TYPE_CODE;
  }

  public boolean namesOtherMatch(long expectedMatchId) {
    return namesMatch() && matchId != expectedMatchId;
  }

  /** Returns the encoded record. The caller must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getKeyIndex() {
    return keyIndex;
  }

  /** Returns the match of a record that {@linkplain #namesMatch() names it}, and otherwise 0. */
  public long getMatchId() {
    return matchId;
  }

  /** Returns the match time of signing. */
  public long getSignedAtMs() {
    return signedAtMs;
  }

  public RecordBody getBody() {
    return body;
  }
}
