package org.gareplay.emulator.harness;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The appointments and removals of heads that edges and phones report. */
final class HeadRoles {
  /** How long a removed head may transmit before the edge's message reaches it. */
  private static final long REMOVAL_LATENCY_US = 200_000;

  /** A reaction to a fault, or to another node's reaction, follows within this time. */
  static final long REACTION_US = 1_000_000;

  static final long NEVER_US = Long.MIN_VALUE / 2;

  private final RunContext context;
  private final long[] removedAtUs;

  /**
   * By phone, the times of its appointments that no removal has ended; two edges can appoint it.
   */
  private final Map<Integer, Deque<Long>> appointmentTimesUs = new HashMap<>();

  private final long[] degradedUntilUs;

  HeadRoles(RunContext context) {
    this.context = context;
    removedAtUs = new long[context.phones.size()];
    Arrays.fill(removedAtUs, NEVER_US);
    degradedUntilUs = removedAtUs.clone();
  }

  /** Returns the phone's sample if it runs as a head, otherwise null. */
  @Nullable PhoneSample sampleIfHead(PhoneState phone) {
    long timeUs = context.getActionTimeUs();
    if (!phone.isRunning()
        || (timeUs >= removedAtUs[phone.index] && isBeingRemoved(phone.index, timeUs))) {
      return null;
    }
    PhoneSample sample = context.driver.getPhoneSample(phone.index);
    return sample != null && sample.head() ? sample : null;
  }

  /** A removed head neither starts nor is lost, however late it learns of its removal. */
  boolean isBeingRemoved(int phone, long timeUs) {
    return timeUs < removedAtUs[phone] + REMOVAL_LATENCY_US || isRemoved(phone);
  }

  boolean isRemoved(int phone) {
    return removedAtUs[phone] != NEVER_US && getAppointmentTimesUs(phone).isEmpty();
  }

  /** Returns whether nothing has justified the replacement of a head at {@code timeUs}. */
  boolean isHealthy(int phone, long timeUs) {
    return timeUs - REACTION_US > degradedUntilUs[phone] && context.tower.isReachable(phone);
  }

  void onPhoneChanged(PhoneState phone) {
    degradedUntilUs[phone.index] =
        phone.isDegraded()
            ? Long.MAX_VALUE
            : Math.min(degradedUntilUs[phone.index], context.getActionTimeUs());
  }

  void onAppointed(int phone) {
    getAppointmentTimesUs(phone).add(context.getNowUs());
  }

  private Deque<Long> getAppointmentTimesUs(int phone) {
    return appointmentTimesUs.computeIfAbsent(phone, key -> new ArrayDeque<>());
  }

  /** A takeover starts a term that no earlier removal applies to. */
  void onTakeover(int phone) {
    removedAtUs[phone] = NEVER_US;
  }

  /** A removal also ends the appointments that every edge has lost in a crash. */
  void onRemoved(long timeUs, int phone) {
    Deque<Long> timesUs = getAppointmentTimesUs(phone);
    timesUs.pollLast();
    int cluster = context.getCurrentCluster(context.phones.get(phone));
    timesUs.removeIf(
        appointedAtUs ->
            context.getClusterEdges(cluster).stream()
                .allMatch(edge -> appointedAtUs < edge.crashedAtUs && edge.crashedAtUs <= timeUs));

    removedAtUs[phone] = timeUs;
  }
}
