package org.gareplay.emulator.simulate;

import java.util.Arrays;
import org.gareplay.emulator.harness.EmulatedPhone;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * The frames that the phones of one partition have received, and that their drivers hold back. All
 * state is in arrays by the phone's offset, so that holding a frame reads no object of the phone.
 */
final class FrameBatches {
  private static final int INITIAL_CAPACITY = 12;

  /** Null while the phone's process is not running. */
  private final @Nullable FrameCoalescing[] coalescings;

  private final long[] deliveredAtUs;
  private final int[] frameCounts;

  /** The elements of the next two arrays per phone. */
  private int capacity = INITIAL_CAPACITY;

  private EncodedFrame[] frames;

  /** The low half of the receive time above the signal strength. */
  private long[] receptions;

  FrameBatches(int phoneCount) {
    coalescings = new FrameCoalescing[phoneCount];
    deliveredAtUs = new long[phoneCount];
    Arrays.fill(deliveredAtUs, Times.NEVER_US);
    frameCounts = new int[phoneCount];
    frames = new EncodedFrame[phoneCount * capacity];
    receptions = new long[phoneCount * capacity];
  }

  void setCoalescing(int offset, FrameCoalescing coalescing) {
    coalescings[offset] = coalescing;
  }

  /** Discards the held frames, and all further ones until {@link #setCoalescing}. */
  void stopReception(int offset) {
    coalescings[offset] = null;
    frameCounts[offset] = 0;
  }

  boolean isEmpty(int offset) {
    return frameCounts[offset] == 0;
  }

  /** Returns when the phone must get the frame, or {@link Long#MAX_VALUE} if it is discarded. */
  long addFrame(int offset, long nowUs, EncodedFrame frame, float rssiDbm) {
    FrameCoalescing coalescing = coalescings[offset];
    if (coalescing == null) {
      return Long.MAX_VALUE;
    }
    if (frameCounts[offset] == capacity) {
      increaseCapacity();
    }
    int index = offset * capacity + frameCounts[offset]++;
    frames[index] = frame;
    receptions[index] =
        (nowUs << Integer.SIZE) | Integer.toUnsignedLong(Float.floatToRawIntBits(rssiDbm));
    return coalescing.getDueUs(nowUs, deliveredAtUs[offset], frame);
  }

  private void increaseCapacity() {
    EncodedFrame[] oldFrames = frames;
    long[] oldReceptions = receptions;
    int oldCapacity = capacity;
    capacity += capacity / 2;
    frames = new EncodedFrame[frameCounts.length * capacity];
    receptions = new long[frames.length];
    for (int offset = 0; offset < frameCounts.length; offset++) {
      int count = frameCounts[offset];
      System.arraycopy(oldFrames, offset * oldCapacity, frames, offset * capacity, count);
      System.arraycopy(oldReceptions, offset * oldCapacity, receptions, offset * capacity, count);
    }
  }

  /** Leaves the references to the frames, which the next ones overwrite. */
  void deliverFrames(int offset, long nowUs, EmulatedPhone phone) {
    int endIndex = offset * capacity + frameCounts[offset];
    for (int index = offset * capacity; index < endIndex; index++) {
      int ageUs = (int) nowUs - (int) (receptions[index] >> Integer.SIZE);
      phone.onRadioFrame(
          nowUs, nowUs - ageUs, frames[index], Float.intBitsToFloat((int) receptions[index]));
    }
    deliveredAtUs[offset] = nowUs;
    frameCounts[offset] = 0;
  }
}
