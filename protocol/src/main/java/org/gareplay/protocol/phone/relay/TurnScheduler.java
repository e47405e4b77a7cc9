package org.gareplay.protocol.phone.relay;

import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.time.Times;

/** Tells a head when it may transmit, and measures how much of its turns it can use. */
final class TurnScheduler {
  /** A timer that fires this late still gets its whole turn; CSMA resolves the overlap. */
  private static final long LATE_TIMER_TOLERANCE_US = 1500;

  /** Frames are queued this far ahead; a queued frame cannot be withdrawn when the turn ends. */
  private static final long LOOKAHEAD_US = 700;

  /** A radio may hold a frame this long before it contends, so a younger one shows no deferral. */
  private static final long SEND_JITTER_US = 10_000;

  /** The time constant of the measurements: several of the longest cycles. */
  private static final long MEASURING_US = 2_000_000;

  private final LocalTimer timer;
  private final ProtocolClock clock;

  private final FrameSender sender;
  private List<Turn> turns = Collections.emptyList();

  /** The start of the turn for which a timer is set; all of these times are local. */
  private long awaitedStartUs = Times.NEVER_US;

  private long turnEndUs = Times.NEVER_US;
  private long allowanceEndUs = Times.NEVER_US;

  /** When the frames queued so far are expected to have left. */
  private long queuedUntilUs = Times.NEVER_US;

  /** Airtime that the previous turn left unused (positive) or took in advance (negative). */
  private long carryUs;

  private int shiftUs;
  private long burstUs;
  private double usedUs;
  private double controlUs;
  private double deferredUs;
  private long agedAtUs = Times.NEVER_US;

  TurnScheduler(LocalTimer timer, ProtocolClock clock, FrameSender sender) {
    this.timer = timer;
    this.clock = clock;

    this.sender = sender;
  }

  /** Sets the head's turns, which have equal lengths. */
  void setTurns(List<Turn> turns) {
    this.turns = turns;
  }

  void setShiftUs(int shiftUs) {
    this.shiftUs = shiftUs;
  }

  /** Returns the share of the turns that control frames and other senders have recently left. */
  int getUsablePercent() {
    double turnShare = (double) turns.size() * turns.get(0).lengthUs() / turns.get(0).cycleUs();
    double controlShare = controlUs / (turnShare * MEASURING_US);
    return (int) Math.max(1, 100 * (1 - controlShare) * (usedUs + 1) / (usedUs + deferredUs + 1));
  }

  /** Weights the measurements down by their age. */
  private void ageMeasurements() {
    double weight = StrictMath.exp((double) (agedAtUs - timer.getNowUs()) / MEASURING_US);
    agedAtUs = timer.getNowUs();
    usedUs *= weight;
    controlUs *= weight;
    deferredUs *= weight;
  }

  /**
   * Returns whether a transmission of {@code durationUs} may be queued now; if not, sets a timer.
   */
  boolean requestAirtime(long durationUs) {
    long nowUs = timer.getNowUs();
    Turn turn = turns.get(0);
    if (nowUs >= turnEndUs) {
      boolean awaited = nowUs >= awaitedStartUs && nowUs - awaitedStartUs < LATE_TIMER_TOLERANCE_US;
      long startUs = awaited ? awaitedStartUs : getNextStartUs(nowUs);
      if (!timer.pollDeadline(startUs)) {
        awaitedStartUs = startUs;
        return false;
      }
      awaitedStartUs = Times.NEVER_US;
      turnEndUs = Math.max(nowUs + 1, startUs + turn.lengthUs());
      allowanceEndUs = (awaited ? nowUs : startUs) + turn.lengthUs() + carryUs;

      carryUs = 0;
      ageMeasurements();
    }
    // Frames that the radio could not send yet, because others used the channel, shorten the turn.
    int waitingCount = sender.getQueuedFrameCount() / sender.getProfile().getAggregation();
    long drainedAtUs = nowUs + Math.max(0, (waitingCount - 1) * durationUs - getBurstUs());
    deferredUs +=
        Math.max(0, Math.min(drainedAtUs, allowanceEndUs) - Math.max(queuedUntilUs, nowUs));
    queuedUntilUs = Math.max(queuedUntilUs, drainedAtUs);
    if (queuedUntilUs + durationUs / 2 <= allowanceEndUs) {
      return timer.pollDeadline(queuedUntilUs - LOOKAHEAD_US);
    }
    carryUs = Math.max(-durationUs, allowanceEndUs - queuedUntilUs);
    awaitedStartUs = getNextStartUs(turnEndUs + turn.lengthUs() / 2);
    timer.scheduleTimer(Math.max(turnEndUs, awaitedStartUs));
    return false;
  }

  /** Returns the airtime of the frames that are too young to count as deferred. */
  private long getBurstUs() {
    return timer.getNowUs() - queuedUntilUs < SEND_JITTER_US ? burstUs : 0;
  }

  /** Accounts for a queued transmission, of which control frames take {@code controlPartUs}. */
  void consumeAirtime(long durationUs, long controlPartUs) {
    burstUs = Math.min(SEND_JITTER_US, getBurstUs() + durationUs);
    usedUs += durationUs;
    controlUs += controlPartUs;
    queuedUntilUs = Math.max(queuedUntilUs, timer.getNowUs()) + durationUs;
  }

  /** Returns the start of the current or the next turn, on the turn clock. */
  long getNextTurnTimeUs() {
    return Turn.findStartUs(turns, clock.getTimeUs(timer.getNowUs()) - shiftUs);
  }

  /**
   * Returns the local start of the usable turn that contains {@code localUs}, or of the next one.
   */
  private long getNextStartUs(long localUs) {
    long timeUs = clock.getTimeUs(localUs) - shiftUs;
    return localUs + Turn.findStartUs(turns, timeUs) - timeUs;
  }
}
