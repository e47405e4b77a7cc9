package org.gareplay.server.origin.entry;

import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.message.SegmentDeadline;

/** Reads the log entries of version 1, whose segments all have {@link StreamFormat#BASIC}. */
final class LegacyEntries {
  private static final int MANIFEST = 2;
  private static final int DIRECTORY = 3;
  private static final int CLIP_ENTRY = 4;
  private static final int KEY_ROTATION = 5;

  private LegacyEntries() {}

  static MatchEntry parseEntry(WireReader in, Signer signer) {
    long requestId = in.readInt64();
    byte[] signed = in.readBoolean() ? in.readBlob() : null;
    Clip clip = in.readBoolean() ? Clip.readFrom(in, LegacyEntries::readClipContent) : null;
    byte[] privateKey = in.readBlob();
    if (signed == null) {
      return new MatchEntry(0, new Change(requestId, null, clip), List.of());
    }
    int length = signed.length - Ed25519.SIGNATURE_SIZE;
    WireReader record = new WireReader(signed, 0, length);
    int typeCode = record.readUint8();
    int keyIndex = record.readUint8();
    long signedAtMs = record.readInt64();
    if (typeCode == MANIFEST) {
      return readManifest(record, requestId, signedAtMs);
    }
    signer.checkFirstKey(key -> Ed25519.verify(signed, length, key, 0, signed, 0, length));
    SignedRecord converted = signer.signWithKey(readBody(record, typeCode), signedAtMs, keyIndex);
    return new MatchEntry(
        signedAtMs, new Change(requestId, converted, clip, privateKey, null), List.of());
  }

  private static MatchEntry readManifest(WireReader in, long token, long signedAtMs) {
    SegmentId id = SegmentId.readFrom(in);
    List<GenerationInfo> generations = Manifest.readGenerations(in, id);
    int durationMs = in.readUint16();
    long capturedAtMs = in.readInt64();
    long deadlineMs = in.readInt64();
    int segmentMs = StreamFormat.BASIC.segmentMs();
    SavedSegment segment =
        new SavedSegment(
            id.streamId(),
            CaptureInterval.startSchedule(
                id.number(), id.number() - 1, capturedAtMs - segmentMs, segmentMs),
            StreamFormat.BASIC,
            /* live= */ deadlineMs != 0,
            /* keyFrame= */ true,
            in.readBoolean(),
            durationMs,
            capturedAtMs,
            Manifest.Encryption.NONE,
            List.of(
                new SavedSegment.Rendition(Sha256.readFrom(in), Sha256.readFrom(in), generations)),
            /* publisherId= */ 0,
            /* timeEstimated= */ false,
            PictureTiming.NONE);
    return new MatchEntry(
        signedAtMs,
        new Change(token, segment),
        segment.live() ? List.of(new SegmentDeadline(id, deadlineMs)) : List.of());
  }

  private static RecordBody readBody(WireReader in, int typeCode) {
    return switch (typeCode) {
      case DIRECTORY ->
          new Directory(
              in.readInt64(),
              in.readInt64(),
              in.readInt32(),
              in.readList(
                  Directory.MAX_STREAM_COUNT,
                  entry ->
                      new Directory.Entry(
                          entry.readInt32(), entry.readString(), entry.readBoolean())));
      case CLIP_ENTRY ->
          new ClipEntry(
              in.readInt64(),
              in.readInt32(),
              in.readString(),
              in.readString(),
              in.readBoolean(),
              in.readInt32(),
              SegmentId.readFrom(in),
              in.readUint16());
      case KEY_ROTATION ->
          new KeyRotation(HexFormat.of().formatHex(in.readBytes(Ed25519.PUBLIC_KEY_SIZE)));
      default -> throw new UnknownTypeException("version 1 record", typeCode);
    };
  }

  private static Clip.Content readClipContent(WireReader in) {
    int durationMs = in.readInt32();
    SegmentId first = SegmentId.readFrom(in);
    int count = in.readUint8();
    return count == 0
        ? Clip.Content.NONE
        : new Clip.Content(
            first.streamId(),
            StreamFormat.BASIC,
            List.of(new ClipEntry.Run(first.number(), count)),
            durationMs);
  }
}
