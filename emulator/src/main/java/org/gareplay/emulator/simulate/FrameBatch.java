package org.gareplay.emulator.simulate;

import java.util.Arrays;
import org.gareplay.emulator.harness.EmulatedPhone;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.time.Times;

/** The frames that one phone has received, and that its driver holds back. */
final class FrameBatch {
  private static final int INITIAL_CAPACITY = 12;

  private EncodedFrame[] frames = new EncodedFrame[INITIAL_CAPACITY];

  /** The low half of the receive time above the signal strength, which saves a cache miss. */
  private long[] receptions = new long[INITIAL_CAPACITY];

  private int capacity = INITIAL_CAPACITY;
  private int frameCount;
  private long dueUs = Long.MAX_VALUE;
  private long deliveredAtUs = Times.NEVER_US;
  private FrameCoalescing coalescing = FrameCoalescing.NONE;

  void setCoalescing(FrameCoalescing coalescing) {
    this.coalescing = coalescing;
  }

  /** Returns when the phone must get the frames, or {@link Long#MAX_VALUE} if there are none. */
  long getDueUs() {
    return dueUs;
  }

  boolean isEmpty() {
    return frameCount == 0;
  }

  void addFrame(long nowUs, EncodedFrame frame, float rssiDbm) {
    if (frameCount == capacity) {
      capacity *= 2;
      frames = Arrays.copyOf(frames, capacity);
      receptions = Arrays.copyOf(receptions, capacity);
    }
    frames[frameCount] = frame;
    receptions[frameCount++] =
        (nowUs << Integer.SIZE) | Integer.toUnsignedLong(Float.floatToRawIntBits(rssiDbm));
    dueUs = Math.min(dueUs, coalescing.getDueUs(nowUs, deliveredAtUs, frame));
  }

  void deliverFrames(long nowUs, EmulatedPhone phone) {
    for (int index = 0; index < frameCount; index++) {
      int ageUs = (int) nowUs - (int) (receptions[index] >> Integer.SIZE);
      phone.onRadioFrame(
          nowUs, nowUs - ageUs, frames[index], Float.intBitsToFloat((int) receptions[index]));
    }
    deliveredAtUs = nowUs;
    discardFrames();
  }

  /** Leaves the references, which the next frames overwrite. */
  void discardFrames() {
    frameCount = 0;
    dueUs = Long.MAX_VALUE;
  }
}
