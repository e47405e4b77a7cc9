package org.gareplay.protocol.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Names a signed record in a request. The meaning of {@code value} depends on {@code kind}. */
public record RecordKey(Kind kind, long value) {
  /** The wire code of a kind is its position in this list. */
  public enum Kind {
    /** The announcement or manifest that describes generation {@code value}. */
    GENERATION,
    /** The manifest of the segment whose encoding is {@code value}, or that covers it. */
    MANIFEST,
    /** The newest manifest of stream {@code value}. */
    LATEST_MANIFEST,
    /** A directory with a version above {@code value}. */
    DIRECTORY,
    /** The clip entry with sequence {@code value}. */
    CLIP,
    /** The current clip entry whose name hashes to {@code value}. */
    CLIP_NAME,
    /** The rotation signed by key {@code value}. */
    ROTATION,
    /** Like {@link #MANIFEST}, in the rendition that is relayed to the requester. */
    RELAYED_MANIFEST,
    /** A timeline after match time {@code value}. An edge subscribes the requester. */
    TIMELINE
  }

  private static final List<Kind> KINDS = Arrays.asList(Kind.values());

  public static RecordKey forManifest(SegmentId segment) {
    return new RecordKey(Kind.MANIFEST, segment.toBits());
  }

  public static RecordKey forRelayedManifest(SegmentId segment) {
    return new RecordKey(Kind.RELAYED_MANIFEST, segment.withRendition(0).toBits());
  }

  public static RecordKey forTimelineAfter(long timeMs) {
    return new RecordKey(Kind.TIMELINE, timeMs);
  }

  public static RecordKey forClipName(String name) {
    return new RecordKey(
        Kind.CLIP_NAME, Sha256.hashBytes(name.getBytes(StandardCharsets.UTF_8)).word0());
  }

  public boolean namesSegment() {
    return kind == Kind.MANIFEST || kind == Kind.RELAYED_MANIFEST;
  }

  /** Returns the segment of a key that {@linkplain #namesSegment names one}. */
  public SegmentId getSegment() {
    return SegmentId.fromBits(value);
  }

  public static RecordKey readFrom(WireReader reader) {
    int kindCode = reader.readUint8();
    if (kindCode >= KINDS.size()) {
      throw new UnknownTypeException("record key", kindCode);
    }
    return new RecordKey(KINDS.get(kindCode), reader.readInt64());
  }

  public void writeTo(WireWriter writer) {
    writer.writeInt8(KINDS.indexOf(kind)).writeInt64(value);
  }
}
