package org.gareplay.emulator.simulate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.emulator.channel.FrameSink;
import org.gareplay.protocol.content.ContentEngine;

/**
 * The phones of one channel partition. Phones cannot affect each other within a window, so only
 * each phone's own events are ordered, and timers need no priority queue.
 */
final class PhonePartition extends WindowTask implements FrameSink {
  private record TowerDelivery(long timeUs, int phone, VirtualPhone.PhoneInput input) {}

  final FrameBatches batches;

  private final Channel channel;
  private final int firstPhone;
  private final VirtualPhone[] phones;

  /** When the timer of each phone, or its batch, is due. */
  private final long[] timersUs;

  private final ArrayDeque<TowerDelivery> deliveries = new ArrayDeque<>();

  /** A lower bound of {@link #timersUs}. */
  private long minTimerUs = Long.MAX_VALUE;

  PhonePartition(
      SimulationContext context,
      int firstPhone,
      int phoneCount,
      IntFunction<ContentEngine> engines) {
    this.firstPhone = firstPhone;
    channel = context.harness().getChannel();
    batches = new FrameBatches(phoneCount);
    timersUs = new long[phoneCount];
    Arrays.fill(timersUs, Long.MAX_VALUE);
    phones = new VirtualPhone[phoneCount];
    Arrays.setAll(
        phones,
        offset ->
            new VirtualPhone(
                context, this, firstPhone + offset, engines.apply(firstPhone + offset)));
  }

  VirtualPhone getPhone(int phone) {
    return phones[phone - firstPhone];
  }

  int getOffset(int phone) {
    return phone - firstPhone;
  }

  long getTimerUs(int offset) {
    return timersUs[offset];
  }

  void setTimer(int offset, long timeUs) {
    timersUs[offset] = timeUs;
    minTimerUs = Math.min(minTimerUs, timeUs);
  }

  /** Queues a message that arrives during the next window. Calls are in time order. */
  void addTowerMessage(long timeUs, int edgeId, int phone, byte[] message) {
    deliveries.add(
        new TowerDelivery(
            timeUs, phone, (process, nowUs) -> process.onTowerMessage(nowUs, edgeId, message)));
  }

  @Override
  void runWindow(long startUs, long endUs) {
    channel.deliverFrames(channel.getPartitionIndex(firstPhone), this);
    deliverTowerMessages(endUs);
    if (minTimerUs < endUs) {
      long nextUs = Long.MAX_VALUE;
      for (int offset = 0; offset < timersUs.length; offset++) {
        if (timersUs[offset] < endUs) {
          phones[offset].runTimers(endUs - 1);
        }
        nextUs = Math.min(nextUs, timersUs[offset]);
      }
      minTimerUs = nextUs;
    }
  }

  @Override
  public void onFrame(int receiver, long timeUs, Frame frame, float rssiDbm) {
    deliverTowerMessages(timeUs);
    TransmissionTrace.countReception(frame);
    int offset = getOffset(receiver);
    if (timersUs[offset] < timeUs) {
      phones[offset].runTimers(timeUs - 1);
    }
    // A frame that is due at once gets a timer too, so the frames of an aggregate share a batch.
    long dueUs = batches.addFrame(offset, timeUs, FrameAttachment.getEncodedFrame(frame), rssiDbm);
    setTimer(offset, Math.min(timersUs[offset], dueUs));
  }

  private void deliverTowerMessages(long beforeUs) {
    while (!deliveries.isEmpty() && deliveries.element().timeUs() < beforeUs) {
      TowerDelivery delivery = deliveries.remove();
      getPhone(delivery.phone()).handleInput(delivery.timeUs(), delivery.input());
    }
  }
}
