package org.gareplay.emulator.channel;

import static org.gareplay.emulator.channel.BitMasks.createMask;

import org.jspecify.annotations.Nullable;

/** One transmission as the receivers of a {@link ReceiverBank} see it. */
final class Signal {
  /** The key that the next three arrays were computed for, if they still are valid. */
  @Nullable PowerKey powerKey;

  final double[] powersMw;

  /** The receivers at or above the detection threshold, disabled ones included. */
  final long[] audible;

  /** The part of {@link #audible} that is within the distance of the collision share. */
  final long[] audibleNear;

  /** The receivers that are synchronised to the signal. */
  final long[] locked;

  /** The receivers that count for the collision share; filled by the partition. */
  final long[] near;

  Signal(int capacity) {
    powersMw = new double[capacity];
    audible = createMask(capacity);
    audibleNear = createMask(capacity);
    locked = createMask(capacity);
    near = createMask(capacity);
  }

  void copyLinks(Signal source) {
    powerKey = source.powerKey;
    System.arraycopy(source.powersMw, 0, powersMw, 0, powersMw.length);
    System.arraycopy(source.audible, 0, audible, 0, audible.length);
    System.arraycopy(source.audibleNear, 0, audibleNear, 0, audibleNear.length);
  }
}
