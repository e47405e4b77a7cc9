package org.gareplay.media;

/** The bytes {@code offset} (inclusive) to {@code offset + length} (exclusive) of a buffer. */
public record ByteRange(int offset, int length) {
  public int getEnd() {
    return offset + length;
  }
}
