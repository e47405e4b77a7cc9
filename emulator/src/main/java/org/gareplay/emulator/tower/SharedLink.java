package org.gareplay.emulator.tower;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** One direction of a sector: a fluid model of max-min fair sharing between rate-limited flows. */
final class SharedLink {
  private static final Comparator<Flow> BY_LIMIT =
      Comparator.comparingDouble(Flow::getAvailableMbps);
  private static final double ROUNDING_BITS = 1e-6;
  private static final long SECOND_US = 1_000_000;

  /** The flows with queued messages, in ascending order of their rate limit. */
  private final List<Flow> activeFlows = new ArrayList<>();

  private final List<double[]> bitsBySecond = new ArrayList<>();
  private final ObjLongConsumer<TowerMessage> completionListener;
  private double capacityMbps;
  private double totalRateMbps;
  private long timeUs;
  private long nextCompletionUs = Long.MAX_VALUE;

  SharedLink(double capacityMbps, ObjLongConsumer<TowerMessage> completionListener) {
    this.capacityMbps = capacityMbps;
    this.completionListener = completionListener;
  }

  long getNextCompletionUs() {
    return nextCompletionUs;
  }

  /** Queues a message. Like all mutators, requires {@code nowUs <= getNextCompletionUs()}. */
  void enqueueMessage(long nowUs, Flow flow, TowerMessage message) {
    flow.queue.add(message);
    if (flow.queue.size() == 1) {
      transferBits(nowUs);
      flow.remainingBits = 8.0 * message.bytes.length;
      int index = activeFlows.size();
      while (index > 0 && BY_LIMIT.compare(activeFlows.get(index - 1), flow) > 0) {
        index--;
      }
      activeFlows.add(index, flow);
      allocateRates();
    }
  }

  /** Completes the messages that end at {@link #getNextCompletionUs}. */
  void completeMessages() {
    transferBits(nextCompletionUs);
    for (Flow flow : activeFlows) {
      if (flow.remainingBits <= ROUNDING_BITS) {
        completionListener.accept(flow.queue.remove(), timeUs);
        flow.remainingBits += flow.queue.isEmpty() ? 0 : 8.0 * flow.queue.element().bytes.length;
      }
    }
    activeFlows.removeIf(flow -> flow.queue.isEmpty());
    allocateRates();
  }

  /** Discards a flow's queued messages. */
  void dropMessages(long nowUs, Flow flow) {
    if (!flow.queue.isEmpty()) {
      transferBits(nowUs);
      flow.queue.clear();
      activeFlows.remove(flow);
      allocateRates();
    }
  }

  void setLimit(long nowUs, Flow flow, double limitMbps) {
    transferBits(nowUs);
    flow.limitMbps = limitMbps;
    activeFlows.sort(BY_LIMIT);
    allocateRates();
  }

  void setStalled(long nowUs, Flow flow, boolean isStalled) {
    flow.isStalled = isStalled;
    setLimit(nowUs, flow, flow.limitMbps);
  }

  void setCapacity(long nowUs, double mbps) {
    transferBits(nowUs);
    capacityMbps = mbps;
    allocateRates();
  }

  /** Returns the megabits transferred, up to {@code nowUs}, during one second of the run. */
  double getMbps(long nowUs, int second) {
    transferBits(nowUs);
    return second < bitsBySecond.size() ? bitsBySecond.get(second)[0] / 1e6 : 0;
  }

  private void transferBits(long nowUs) {
    long elapsedUs = nowUs - timeUs;
    for (Flow flow : activeFlows) {
      flow.remainingBits -= flow.rateMbps * elapsedUs;
      flow.activeUs += elapsedUs;
    }
    while (timeUs < nowUs) {
      int second = (int) (timeUs / SECOND_US);
      long endUs = Math.min(nowUs, (second + 1) * SECOND_US);
      if (second == bitsBySecond.size()) {
        bitsBySecond.add(new double[1]);
      }
      bitsBySecond.get(second)[0] += totalRateMbps * (endUs - timeUs);
      timeUs = endUs;
    }
  }

  private void allocateRates() {
    double minRemainingUs = Double.POSITIVE_INFINITY;
    int remainingFlowCount = activeFlows.size();
    totalRateMbps = 0;
    for (Flow flow : activeFlows) {
      flow.rateMbps =
          Math.min(flow.getAvailableMbps(), (capacityMbps - totalRateMbps) / remainingFlowCount--);
      totalRateMbps += flow.rateMbps;
      if (flow.rateMbps > 0) {
        minRemainingUs = Math.min(minRemainingUs, Math.max(0, flow.remainingBits) / flow.rateMbps);
      }
    }
    // The cast saturates, so an idle link yields Long.MAX_VALUE.
    nextCompletionUs = (long) (timeUs + Math.ceil(minRemainingUs));
  }
}
