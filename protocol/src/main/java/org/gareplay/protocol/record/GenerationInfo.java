package org.gareplay.protocol.record;

import java.security.MessageDigest;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Identifies one generation arena-wide by its content. Each layer of a segment is the concatenation
 * of that layer's generations in index order.
 *
 * @param index position among all generations of the segment, in the order of creation
 * @param id bits 0 to 63 of the SHA-256 of the other fields and the content; names it on the air
 * @param hashSuffix bits 64 to 127 of that hash
 */
public record GenerationInfo(
    SegmentId segment, int index, boolean keyLayer, int length, long id, long hashSuffix) {
  public static final int MAX_SYMBOL_COUNT = 256;

  /** Frame space for one payload plus the explicit coefficient vector of a recoded symbol. */
  public static final int CODED_BYTES_PER_FRAME = 1440;

  public static final int MAX_LENGTH =
      MAX_SYMBOL_COUNT * (CODED_BYTES_PER_FRAME - MAX_SYMBOL_COUNT);

  /** Hashes {@code content}, which has 1 to {@link #MAX_LENGTH} bytes. */
  public static GenerationInfo describeContent(
      SegmentId segment, int index, boolean keyLayer, byte[] content) {
    MessageDigest digest = Sha256.createDigest();
    digest.update(
        segment.writeTo(new WireWriter()).writeInt8(index).writeBoolean(keyLayer).toByteArray());
    Sha256 hash = Sha256.fromDigest(digest.digest(content));
    return new GenerationInfo(segment, index, keyLayer, content.length, hash.word0(), hash.word1());
  }

  public boolean matchesContent(byte[] content) {
    return equals(describeContent(segment, index, keyLayer, content));
  }

  /** Returns the smallest symbol count at which a recoded symbol fits in one frame. */
  public int getSymbolCount() {
    double discriminant = (double) CODED_BYTES_PER_FRAME * CODED_BYTES_PER_FRAME - 4.0 * length;
    int count = (int) ((CODED_BYTES_PER_FRAME - Math.sqrt(discriminant)) / 2);
    while (count * ((CODED_BYTES_PER_FRAME - count) & ~7) < length) {
      count++;
    }
    return count;
  }

  /** Returns the symbol size, a multiple of 8. The content is padded with zeros. */
  public int getSymbolBytes() {
    int count = getSymbolCount();
    return ((length + count - 1) / count + 7) & ~7;
  }

  /** Reads the fields that follow {@code segment} and {@code index}. */
  static GenerationInfo readFrom(WireReader reader, SegmentId segment, int index) {
    int layerAndLength = reader.readInt32();
    int length = WireReader.checkRange("generation length", layerAndLength >>> 1, 1, MAX_LENGTH);
    return new GenerationInfo(
        segment, index, (layerAndLength & 1) != 0, length, reader.readInt64(), reader.readInt64());
  }

  void writeTo(WireWriter writer) {
    writer.writeInt32(length << 1 | (keyLayer ? 1 : 0)).writeInt64(id).writeInt64(hashSuffix);
  }
}
