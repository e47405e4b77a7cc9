package org.gareplay.emulator.channel;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Corrupts, duplicates and replays the frames that one partition delivers. */
final class FrameFaults {
  private static final long MIN_LATE_US = 2_000_000;
  private static final long MAX_LATE_US = 6_000_000;

  /** One call of {@link FrameSink#onFrame}. */
  record Delivery(int receiver, long timeUs, Frame frame, float rssiDbm) {}

  private record LateDelivery(long dueUs, long sequence, Delivery original) {}

  private final PriorityQueue<LateDelivery> lateDeliveries =
      new PriorityQueue<>(
          Comparator.comparingLong(LateDelivery::dueUs).thenComparingLong(LateDelivery::sequence));
  private long lateCount;

  /** Returns a sink that applies the configured faults to one frame's deliveries. */
  FrameSink wrapSink(FrameSink sink, ChannelSettings settings, long frameKey) {
    if (settings.corruptShare() + settings.duplicateShare() + settings.lateShare() == 0) {
      return sink;
    }
    return (receiver, timeUs, frame, rssiDbm) ->
        deliverFrame(new Delivery(receiver, timeUs, frame, rssiDbm), settings, frameKey, sink);
  }

  private void deliverFrame(
      Delivery delivery, ChannelSettings settings, long frameKey, FrameSink sink) {
    SplittableRandom random =
        new SplittableRandom(CounterRandom.hash(frameKey, delivery.receiver()));
    Frame frame = delivery.frame();
    if (random.nextDouble() < settings.corruptShare() && frame.payload().length > 0) {
      frame = corruptFrame(frame, random);
    }
    int copyCount = random.nextDouble() < settings.duplicateShare() ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      sink.onFrame(delivery.receiver(), delivery.timeUs(), frame, delivery.rssiDbm());
    }
    if (random.nextDouble() < settings.lateShare()) {
      long dueUs = delivery.timeUs() + random.nextLong(MIN_LATE_US, MAX_LATE_US);
      lateDeliveries.add(new LateDelivery(dueUs, lateCount++, delivery));
    }
  }

  long getNextLateUs() {
    return lateDeliveries.isEmpty() ? Long.MAX_VALUE : lateDeliveries.element().dueUs();
  }

  /** Removes the delivery that is due at {@link #getNextLateUs}. */
  Delivery takeLateDelivery() {
    LateDelivery late = lateDeliveries.remove();
    Delivery original = late.original();
    return new Delivery(original.receiver(), late.dueUs(), original.frame(), original.rssiDbm());
  }

  /** Returns a copy that is truncated or has one altered byte, with equal probability. */
  private static Frame corruptFrame(Frame frame, SplittableRandom random) {
    int offset = random.nextInt(frame.payload().length);
    boolean isTruncated = random.nextBoolean();
    byte[] payload = Arrays.copyOf(frame.payload(), isTruncated ? offset : frame.payload().length);
    if (!isTruncated) {
      payload[offset] ^= (byte) random.nextInt(1, 256);
    }
    return new Frame(
        payload, frame.sizeBytes(), frame.controlBytes(), frame.rate(), frame.powerDbm(), null);
  }
}
