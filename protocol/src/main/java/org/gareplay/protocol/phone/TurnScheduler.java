package org.gareplay.protocol.phone;

import org.gareplay.protocol.schedule.Turn;

/** Tells a head when it may transmit: in its own turn, and in its share of unused slots. */
final class TurnScheduler {
  /** A timer that fires this late still gets its whole turn; CSMA resolves the overlap. */
  private static final long LATE_TIMER_TOLERANCE_US = 1500;

  /** Frames are queued this far ahead; a queued frame cannot be withdrawn when the turn ends. */
  private static final long LOOKAHEAD_US = 700;

  private static final long SEND_LATENCY_US = 500;

  /** The share of each turn that is left for feedback and clock error. */
  private static final double GUARD_SHARE = 0.02;

  private final PhoneContext context;
  private Turn turn = new Turn(1000, 0, 1000);
  private int slotUs = 1000;
  private int[] slotOffsets = {0};

  /** The start of the turn for which a timer is set; all of these times are local. */
  private long awaitedStartUs = PhoneContext.NEVER_US;

  private long turnEndUs = PhoneContext.NEVER_US;
  private long allowanceEndUs = PhoneContext.NEVER_US;

  /** When the frames queued so far are expected to have left. */
  private long queuedUntilUs = PhoneContext.NEVER_US;

  /** Airtime that the previous turn left unused (positive) or took in advance (negative). */
  private long carryUs;

  TurnScheduler(PhoneContext context) {
    this.context = context;
  }

  /** Sets the head's turn, which it may also use shifted by each of {@code slotOffsets} slots. */
  void setTurn(Turn turn, int slotCount, int[] slotOffsets) {
    this.turn = turn;
    this.slotOffsets = slotOffsets;
    slotUs = turn.cycleUs() / slotCount;
  }

  /**
   * Returns whether a transmission of {@code durationUs} may be queued now; if not, sets a timer.
   */
  boolean requestAirtime(long durationUs) {
    long nowUs = context.nowUs;
    if (nowUs >= turnEndUs) {
      boolean awaited = nowUs >= awaitedStartUs && nowUs - awaitedStartUs < LATE_TIMER_TOLERANCE_US;
      long startUs = awaited ? awaitedStartUs : getNextStartUs(nowUs);
      if (!context.isDue(startUs)) {
        awaitedStartUs = startUs;
        return false;
      }
      awaitedStartUs = PhoneContext.NEVER_US;
      turnEndUs = Math.max(nowUs + 1, startUs + turn.lengthUs());
      allowanceEndUs =
          (awaited ? nowUs : startUs)
              + turn.lengthUs()
              - (context.isDense() ? 0 : (long) (GUARD_SHARE * turn.lengthUs()))
              + carryUs;
      carryUs = 0;
    }
    // Frames that the radio could not send yet, because others used the channel, shorten the turn.
    int waitingCount =
        context.host.getQueuedFrameCount() / context.host.getRadioProfile().getAggregation();
    queuedUntilUs =
        Math.max(
            queuedUntilUs, nowUs + Math.max(0, (waitingCount - 1) * durationUs - SEND_LATENCY_US));
    if (queuedUntilUs + durationUs / 2 <= allowanceEndUs) {
      return context.isDue(queuedUntilUs - LOOKAHEAD_US);
    }
    carryUs = Math.max(-durationUs, allowanceEndUs - queuedUntilUs);
    awaitedStartUs = getNextStartUs(turnEndUs + turn.lengthUs() / 2);
    context.scheduleTimer(Math.max(turnEndUs, awaitedStartUs));
    return false;
  }

  /** Accounts for a queued transmission. */
  void consumeAirtime(long durationUs) {
    queuedUntilUs = Math.max(queuedUntilUs, context.nowUs) + durationUs;
  }

  long getQueueingDelayUs() {
    return Math.max(0, queuedUntilUs - context.nowUs);
  }

  /**
   * Returns the local start of the usable turn that contains {@code localUs}, or of the next one.
   */
  private long getNextStartUs(long localUs) {
    long timeUs = context.clock.getTimeUs(localUs);
    long startUs = turn.getStartUs(timeUs);
    for (int slotOffset : slotOffsets) {
      long shiftUs = (long) slotOffset * slotUs;
      startUs = Math.min(startUs, turn.getStartUs(timeUs - shiftUs) + shiftUs);
    }
    return localUs + startUs - timeUs;
  }
}
