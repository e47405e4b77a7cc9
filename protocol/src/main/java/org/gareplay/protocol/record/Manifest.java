package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one rendition of a saved segment. Times are match time. The manifests of a segment's
 * renditions differ only in their rendition, hashes and generations.
 *
 * @param previousNumber the stream's preceding segment, or -1; the numbers in between do not exist
 * @param keyFrame whether the segment starts with a key frame; otherwise it plays only after
 *     segment {@code previousNumber} has played whole in the same rendition
 * @param capturedAtMs end of capture
 * @param deadlineMs the playout deadline, or 0 for a segment of an uploaded clip
 * @param last whether the stream ended with this segment; a restarted camera may continue it
 * @param sha256 hash of the played bytes of the whole segment
 * @param keySha256 hash of the played bytes of the key layer
 */
public record Manifest(
    SegmentId segment,
    int previousNumber,
    boolean keyFrame,
    int durationMs,
    long capturedAtMs,
    long deadlineMs,
    boolean last,
    Sha256 sha256,
    Sha256 keySha256,
    Encryption encryption,
    List<GenerationInfo> generations)
    implements RecordBody {
  public static final int NOMINAL_DURATION_MS = 2000;
  public static final int MAX_GENERATION_COUNT = 60;
  static final int TYPE_CODE = 2;

  private static final int LAST_FLAG = 1;
  private static final int KEY_FRAME_FLAG = 2;
  private static final int WRAPPED_KEY_FLAG = 4;

  /**
   * How the generations are encrypted.
   *
   * @param keyEpoch the content key, or 0 for a segment that an earlier release stored unencrypted
   * @param nonce 48 random bits; after a failover, other bytes may get the same segment number
   * @param wrappedKey for video from before a restore, its content key under the current one of
   *     {@code keyEpoch}
   */
  public record Encryption(int keyEpoch, long nonce, @Nullable WrappedKey wrappedKey) {
    public static final Encryption NONE = new Encryption(0, 0);

    public Encryption(int keyEpoch, long nonce) {
      this(keyEpoch, nonce, null);
    }

    public Encryption withWrappedKey(WrappedKey key) {
      return new Encryption(keyEpoch, nonce, key);
    }

    public static Encryption readFrom(WireReader reader) {
      return new Encryption(reader.readUint16(), reader.readInt48());
    }

    public void writeTo(WireWriter writer) {
      writer.writeInt16(keyEpoch).writeInt48(nonce);
    }
  }

  /** The 128 encrypted bits of a content key. */
  public record WrappedKey(long highBits, long lowBits) {}

  /** Describes an unencrypted segment that has a key frame and follows the previous number. */
  public Manifest(
      SegmentId segment,
      int durationMs,
      long capturedAtMs,
      long deadlineMs,
      boolean last,
      Sha256 sha256,
      Sha256 keySha256,
      List<GenerationInfo> generations) {
    this(
        segment,
        segment.number() - 1,
        true,
        durationMs,
        capturedAtMs,
        deadlineMs,
        last,
        sha256,
        keySha256,
        Encryption.NONE,
        generations);
  }

  /** Returns whether {@code other} has this segment's number, or an unused one just before it. */
  public boolean covers(SegmentId other) {
    return other.streamId() == segment.streamId()
        && other.number() > previousNumber
        && other.number() <= segment.number();
  }

  static Manifest readFrom(WireReader reader) {
    SegmentId segment = SegmentId.readFrom(reader);
    List<GenerationInfo> generations = readGenerations(reader, segment);
    int previousNumber = reader.readInt32("previous number", -1, segment.number() - 1);
    int flags = reader.readUint8();
    int durationMs = reader.readUint16();
    long capturedAtMs = reader.readInt48();
    long deadlineMs = reader.readInt48();
    Sha256 sha256 = Sha256.readFrom(reader);
    Sha256 keySha256 = Sha256.readFrom(reader);
    Encryption encryption = Encryption.readFrom(reader);
    if ((flags & WRAPPED_KEY_FLAG) != 0) {
      encryption =
          encryption.withWrappedKey(new WrappedKey(reader.readInt64(), reader.readInt64()));
    }

    return new Manifest(
        segment,
        previousNumber,
        (flags & KEY_FRAME_FLAG) != 0,
        durationMs,
        capturedAtMs,
        deadlineMs,
        (flags & LAST_FLAG) != 0,
        sha256,
        keySha256,
        encryption,
        generations);
  }

  public Manifest withEncryption(Encryption newEncryption) {
    return new Manifest(
        segment,
        previousNumber,
        keyFrame,
        durationMs,
        capturedAtMs,
        deadlineMs,
        last,
        sha256,
        keySha256,
        newEncryption,
        generations);
  }

  /** Reads a count and that many generations of {@code segment}. */
  public static List<GenerationInfo> readGenerations(WireReader reader, SegmentId segment) {
    int count =
        WireReader.checkRange("generation count", reader.readUint8(), 1, MAX_GENERATION_COUNT);
    List<GenerationInfo> generations = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      generations.add(GenerationInfo.readFrom(reader, segment, index));
    }
    return generations;
  }

  public static WireWriter writeGenerations(WireWriter writer, List<GenerationInfo> generations) {
    writer.writeInt8(generations.size());
    generations.forEach(generation -> generation.writeTo(writer));
    return writer;
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    WrappedKey wrappedKey = encryption.wrappedKey;
    writeGenerations(segment.writeTo(writer), generations)
        .writeInt32(previousNumber)
        .writeInt8(
            (last ? LAST_FLAG : 0)
                | (keyFrame ? KEY_FRAME_FLAG : 0)
                | (wrappedKey != null ? WRAPPED_KEY_FLAG : 0))
        .writeInt16(durationMs)
        .writeInt48(capturedAtMs)
        .writeInt48(deadlineMs);
    encryption.writeTo(keySha256.writeTo(sha256.writeTo(writer)));
    if (wrappedKey != null) {
      writer.writeInt64(wrappedKey.highBits).writeInt64(wrappedKey.lowBits);
    }
  }
}
