package org.gareplay.server.origin;

import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;

/** A signed record of version 1 in the log. The origin signs its body again before it serves it. */
@SuppressWarnings("ArrayRecordComponent") // The bytes are never compared.
record LegacyRecord(byte[] bytes, int keyIndex, long signedAtMs, RecordBody body) {
  static boolean isLegacy(byte[] bytes) {
    return bytes.length > 0 && bytes[0] >> 4 == 0;
  }

  static LegacyRecord parseRecord(byte[] bytes) {
    WireReader in = new WireReader(bytes, 0, bytes.length - Ed25519.SIGNATURE_SIZE);
    int typeCode = in.readUint8();
    return new LegacyRecord(
        bytes,
        in.readUint8(),
        in.readInt64(),
        switch (typeCode) {
          case 2 -> readManifest(in);
          case 3 -> readDirectory(in);
          case 4 -> readClipEntry(in);
          case 5 ->
              new KeyRotation(HexFormat.of().formatHex(in.readBytes(Ed25519.PUBLIC_KEY_SIZE)));
          default -> throw new UnknownTypeException("version 1 record", typeCode);
        });
  }

  boolean isSignedBy(byte[] publicKey) {
    int length = bytes.length - Ed25519.SIGNATURE_SIZE;
    return Ed25519.verify(bytes, length, publicKey, 0, bytes, 0, length);
  }

  private static Manifest readManifest(WireReader in) {
    SegmentId segment = SegmentId.readFrom(in);
    List<GenerationInfo> generations = Manifest.readGenerations(in, segment);
    return new Manifest(
        segment,
        in.readUint16(),
        in.readInt64(),
        in.readInt64(),
        in.readBoolean(),
        Sha256.readFrom(in),
        Sha256.readFrom(in),
        generations);
  }

  private static Directory readDirectory(WireReader in) {
    return new Directory(
        in.readInt64(),
        in.readInt64(),
        in.readInt32(),
        in.readList(
            Directory.MAX_STREAM_COUNT,
            entry ->
                new Directory.Entry(entry.readInt32(), entry.readString(), entry.readBoolean())));
  }

  private static ClipEntry readClipEntry(WireReader in) {
    return new ClipEntry(
        in.readInt64(),
        in.readInt32(),
        in.readString(),
        in.readString(),
        in.readBoolean(),
        in.readInt32(),
        SegmentId.readFrom(in),
        in.readUint16());
  }
}
