package org.gareplay.emulator.realtime.control;

import org.gareplay.emulator.realtime.radio.LagCounter;

/**
 * How well processes kept up with real time.
 *
 * @param senderTimers lateness of the timers of transmitting phones
 * @param receptions delay from the end of a frame on the channel to its handling by a phone
 * @param droppedInputCount datagrams and inbox entries that were lost outside the channel model
 * @param exceptionCount exceptions that phone state machines threw
 */
public record HostHealth(
    LagCounter.Totals senderTimers,
    LagCounter.Totals receptions,
    long droppedInputCount,
    long exceptionCount,
    long clockUncertaintyUs) {
  public static final long SENDER_TIMER_TOLERANCE_US = 1000;
  public static final long RECEPTION_TOLERANCE_US = 20_000;
  public static final HostHealth ZERO =
      new HostHealth(LagCounter.Totals.ZERO, LagCounter.Totals.ZERO, 0, 0, 0);

  public HostHealth withoutSenderTimers() {
    return new HostHealth(
        LagCounter.Totals.ZERO, receptions, droppedInputCount, exceptionCount, clockUncertaintyUs);
  }

  public HostHealth mergeWith(HostHealth other) {
    return new HostHealth(
        senderTimers.mergeWith(other.senderTimers),
        receptions.mergeWith(other.receptions),
        droppedInputCount + other.droppedInputCount,
        exceptionCount + other.exceptionCount,
        Math.max(clockUncertaintyUs, other.clockUncertaintyUs));
  }
}
