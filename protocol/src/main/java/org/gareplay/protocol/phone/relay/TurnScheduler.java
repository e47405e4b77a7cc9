package org.gareplay.protocol.phone.relay;

import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.time.Times;

/** Tells a head when it may transmit: in its own turn, and in its share of unused slots. */
final class TurnScheduler {
  /** A timer that fires this late still gets its whole turn; CSMA resolves the overlap. */
  private static final long LATE_TIMER_TOLERANCE_US = 1500;

  /** Frames are queued this far ahead; a queued frame cannot be withdrawn when the turn ends. */
  private static final long LOOKAHEAD_US = 700;

  private static final long SEND_LATENCY_US = 500;

  /** The share of each turn that is left for feedback and clock error. */
  private static final double GUARD_SHARE = 0.02;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Locality locality;
  private final FrameSender sender;
  private Turn turn = new Turn(1000, 0, 1000);
  private int slotUs = 1000;
  private int[] slotOffsets = {0};

  /** The start of the turn for which a timer is set; all of these times are local. */
  private long awaitedStartUs = Times.NEVER_US;

  private long turnEndUs = Times.NEVER_US;
  private long allowanceEndUs = Times.NEVER_US;

  /** When the frames queued so far are expected to have left. */
  private long queuedUntilUs = Times.NEVER_US;

  /** Airtime that the previous turn left unused (positive) or took in advance (negative). */
  private long carryUs;

  TurnScheduler(LocalTimer timer, ProtocolClock clock, Locality locality, FrameSender sender) {
    this.timer = timer;
    this.clock = clock;
    this.locality = locality;
    this.sender = sender;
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
    long nowUs = timer.getNowUs();
    if (nowUs >= turnEndUs) {
      boolean awaited = nowUs >= awaitedStartUs && nowUs - awaitedStartUs < LATE_TIMER_TOLERANCE_US;
      long startUs = awaited ? awaitedStartUs : getNextStartUs(nowUs);
      if (!timer.pollDeadline(startUs)) {
        awaitedStartUs = startUs;
        return false;
      }
      awaitedStartUs = Times.NEVER_US;
      turnEndUs = Math.max(nowUs + 1, startUs + turn.lengthUs());
      allowanceEndUs =
          (awaited ? nowUs : startUs)
              + turn.lengthUs()
              - (locality.isDense() ? 0 : (long) (GUARD_SHARE * turn.lengthUs()))
              + carryUs;
      carryUs = 0;
    }
    // Frames that the radio could not send yet, because others used the channel, shorten the turn.
    int waitingCount = sender.getQueuedFrameCount() / sender.getProfile().getAggregation();
    queuedUntilUs =
        Math.max(
            queuedUntilUs, nowUs + Math.max(0, (waitingCount - 1) * durationUs - SEND_LATENCY_US));
    if (queuedUntilUs + durationUs / 2 <= allowanceEndUs) {
      return timer.pollDeadline(queuedUntilUs - LOOKAHEAD_US);
    }
    carryUs = Math.max(-durationUs, allowanceEndUs - queuedUntilUs);
    awaitedStartUs = getNextStartUs(turnEndUs + turn.lengthUs() / 2);
    timer.scheduleTimer(Math.max(turnEndUs, awaitedStartUs));
    return false;
  }

  /** Accounts for a queued transmission. */
  void consumeAirtime(long durationUs) {
    queuedUntilUs = Math.max(queuedUntilUs, timer.getNowUs()) + durationUs;
  }

  long getQueueingDelayUs() {
    return Math.max(0, queuedUntilUs - timer.getNowUs());
  }

  /**
   * Returns the local start of the usable turn that contains {@code localUs}, or of the next one.
   */
  private long getNextStartUs(long localUs) {
    long timeUs = clock.getTimeUs(localUs);
    long startUs = turn.getStartUs(timeUs);
    for (int slotOffset : slotOffsets) {
      long shiftUs = (long) slotOffset * slotUs;
      startUs = Math.min(startUs, turn.getStartUs(timeUs - shiftUs) + shiftUs);
    }
    return localUs + startUs - timeUs;
  }
}
