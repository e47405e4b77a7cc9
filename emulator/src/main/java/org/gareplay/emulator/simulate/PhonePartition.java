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

  private final Channel channel;
  private final int firstPhone;
  private final VirtualPhone[] phones;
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

  void setTimer(int phone, long timeUs) {
    timersUs[phone - firstPhone] = timeUs;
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
    getPhone(receiver).receiveFrame(timeUs, FrameAttachment.getEncodedFrame(frame), rssiDbm);
  }

  private void deliverTowerMessages(long beforeUs) {
    while (!deliveries.isEmpty() && deliveries.element().timeUs() < beforeUs) {
      TowerDelivery delivery = deliveries.remove();
      getPhone(delivery.phone()).handleInput(delivery.timeUs(), delivery.input());
    }
  }
}
