package org.gareplay.media;

/**
 * One encoded video or audio frame. Times are in its track's ticks.
 *
 * @param range the frame's position in {@code buffer}
 */
@SuppressWarnings("ArrayRecordComponent") // Buffers are passed without copying and never compared.
record Sample(
    byte[] buffer,
    ByteRange range,
    long decodeTime,
    int duration,
    int flags,
    int compositionOffset) {
  /** Sample flags of a frame that depends on no other frame. */
  static final int INDEPENDENT_FLAGS = 0x02000000;

  private static final int NON_SYNC_FLAG = 0x00010000;

  /** Sample flags of a frame that depends on earlier frames. */
  static final int DEPENDENT_FLAGS = 0x01000000 | NON_SYNC_FLAG;

  Sample(byte[] payload, long decodeTime, int duration, int flags) {
    this(payload, new ByteRange(0, payload.length), decodeTime, duration, flags, 0);
  }

  boolean isKeyFrame() {
    return (flags & NON_SYNC_FLAG) == 0;
  }

  long getEndTime() {
    return decodeTime + duration;
  }

  Sample withTiming(long newDecodeTime, int newDuration) {
    return new Sample(buffer, range, newDecodeTime, newDuration, flags, compositionOffset);
  }
}
