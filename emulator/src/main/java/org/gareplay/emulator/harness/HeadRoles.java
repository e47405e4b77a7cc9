package org.gareplay.emulator.harness;

import java.util.Arrays;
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

  /** Appointments minus removals of each phone; two edges can appoint it at the same time. */
  private final int[] appointmentCounts;

  private final long[] degradedUntilUs;

  HeadRoles(RunContext context) {
    this.context = context;
    removedAtUs = new long[context.phones.size()];
    appointmentCounts = new int[context.phones.size()];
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
    return removedAtUs[phone] != NEVER_US && appointmentCounts[phone] == 0;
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
    appointmentCounts[phone]++;
  }

  /** A takeover starts a term that no earlier removal applies to. */
  void onTakeover(int phone) {
    removedAtUs[phone] = NEVER_US;
  }

  void onRemoved(long timeUs, int phone) {
    appointmentCounts[phone] = Math.max(0, appointmentCounts[phone] - 1);
    removedAtUs[phone] = timeUs;
  }
}
