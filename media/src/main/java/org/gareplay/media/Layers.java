package org.gareplay.media;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layer format, which is append-only and independent of the container.
 *
 * <p>The key layer is a sequence of entries {@code [key length][dependent length][key bytes]}, with
 * big-endian 32-bit lengths. The dependent layer has no framing. The source is, for each entry, its
 * key bytes followed by the next {@code dependent length} bytes of the dependent layer.
 */
public final class Layers {
  /** Bytes that each entry adds to the key layer. */
  public static final int ENTRY_HEADER_BYTES = 8;

  /** Upper limit on a source segment. */
  public static final int MAX_SEGMENT_BYTES = 16 << 20;

  private Layers() {}

  /** Splits {@code bytes} into a key prefix of {@code keyLength} bytes and a dependent suffix. */
  public static LayerChunk createChunk(
      byte[] bytes, int keyLength, int durationMs, boolean endOfSegment) {
    ByteRange suffix = new ByteRange(keyLength, bytes.length - keyLength);
    return createChunk(bytes, Collections.singletonList(suffix), durationMs, endOfSegment);
  }

  /** Splits {@code bytes} at {@code dependentRanges}, which are ascending and disjoint. */
  public static LayerChunk createChunk(
      byte[] bytes, List<ByteRange> dependentRanges, int durationMs, boolean endOfSegment) {
    List<ByteRange> ranges = new ArrayList<>(dependentRanges);
    int end = 0;
    int dependentLength = 0;
    for (ByteRange range : ranges) {
      if (range.offset() < end
          || range.length() < 0
          || range.length() > bytes.length - range.offset()) {
        throw new MalformedMediaException(
            range + " is outside bytes " + end + " to " + bytes.length);
      }
      end = range.getEnd();
      dependentLength += range.length();
    }
    if (end < bytes.length) {
      ranges.add(new ByteRange(bytes.length, 0));
    }
    ByteBuffer key =
        ByteBuffer.allocate(bytes.length - dependentLength + ranges.size() * ENTRY_HEADER_BYTES);
    ByteBuffer dependent = ByteBuffer.allocate(dependentLength);
    int offset = 0;
    for (ByteRange range : ranges) {
      int keyLength = range.offset() - offset;
      key.putInt(keyLength).putInt(range.length()).put(bytes, offset, keyLength);
      dependent.put(bytes, range.offset(), range.length());
      offset = range.getEnd();
    }
    return new LayerChunk(key.array(), dependent.array(), durationMs, endOfSegment);
  }

  /** Concatenates all chunks of one segment. */
  public static LayerChunk mergeChunks(List<LayerChunk> chunks) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    ByteArrayOutputStream dependent = new ByteArrayOutputStream();
    int durationMs = 0;
    for (LayerChunk chunk : chunks) {
      key.write(chunk.keyBytes(), 0, chunk.keyBytes().length);
      dependent.write(chunk.dependentBytes(), 0, chunk.dependentBytes().length);
      durationMs += chunk.durationMs();
    }
    return new LayerChunk(key.toByteArray(), dependent.toByteArray(), durationMs, true);
  }

  /**
   * Returns the source's bytes.
   *
   * @throws MalformedMediaException if the entries do not match the lengths of the layers
   */
  public static byte[] joinLayers(byte[] keyLayer, byte[] dependentLayer) {
    return interleaveLayers(keyLayer, dependentLayer);
  }

  /** Returns the source's bytes with zeros in the ranges of {@link #getDependentRanges}. */
  static byte[] expandKeyLayer(byte[] keyLayer) {
    return interleaveLayers(keyLayer, null);
  }

  /** Returns the position in the source of each entry's dependent bytes. */
  static List<ByteRange> getDependentRanges(byte[] keyLayer) {
    List<ByteRange> ranges = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(keyLayer);
    int sourceOffset = 0;
    int offset = 0;
    while (offset < keyLayer.length) {
      int available = keyLayer.length - offset - ENTRY_HEADER_BYTES;
      if (available < 0) {
        throw new MalformedMediaException("truncated key layer entry at offset " + offset);
      }
      int keyLength = buffer.getInt(offset);
      int dependentLength = buffer.getInt(offset + 4);
      if (keyLength < 0
          || keyLength > available
          || dependentLength < 0
          || (long) sourceOffset + keyLength + dependentLength > MAX_SEGMENT_BYTES) {
        throw new MalformedMediaException(
            "invalid key layer entry at offset "
                + offset
                + ": key length "
                + keyLength
                + ", dependent length "
                + dependentLength);
      }
      ranges.add(new ByteRange(sourceOffset + keyLength, dependentLength));
      sourceOffset += keyLength + dependentLength;
      offset += ENTRY_HEADER_BYTES + keyLength;
    }
    return ranges;
  }

  private static byte[] interleaveLayers(byte[] keyLayer, byte @Nullable [] dependentLayer) {
    List<ByteRange> ranges = getDependentRanges(keyLayer);
    int sourceLength = ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).getEnd();
    int expectedLength = sourceLength - keyLayer.length + ranges.size() * ENTRY_HEADER_BYTES;
    if (dependentLayer != null && dependentLayer.length != expectedLength) {
      throw new MalformedMediaException(
          "dependent layer has " + dependentLayer.length + " bytes, expected " + expectedLength);
    }
    byte[] source = new byte[sourceLength];
    int sourceOffset = 0;
    int keyOffset = 0;
    int dependentOffset = 0;
    for (ByteRange range : ranges) {
      int keyLength = range.offset() - sourceOffset;
      System.arraycopy(keyLayer, keyOffset + ENTRY_HEADER_BYTES, source, sourceOffset, keyLength);
      if (dependentLayer != null) {
        System.arraycopy(dependentLayer, dependentOffset, source, range.offset(), range.length());
      }
      keyOffset += ENTRY_HEADER_BYTES + keyLength;
      dependentOffset += range.length();
      sourceOffset = range.getEnd();
    }
    return source;
  }
}
