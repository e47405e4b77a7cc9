package org.gareplay.protocol.phone.clock;

import org.gareplay.protocol.time.RoundTripEstimator;

/**
 * Estimates match time. Each tower round trip bounds its offset from both sides, and each signed
 * record bounds it from below. Deadlines use only these bounds. Turns follow the clocks in heads'
 * frames, within the lower half of the bounds.
 */
public final class ProtocolClock {
  /** One way on the slowest tower. Bounds over twice as wide come from a stall or a pause. */
  private static final long MAX_RECORD_AGE_US = RoundTripEstimator.INITIAL_TIMEOUT_US / 2;

  /** Bounds widen at the largest drift of a phone's oscillator. */
  private static final double MAX_DRIFT = 100e-6;

  /** Copies that a radio delays by seconds rarely agree with each other this often in a row. */
  private static final int CURRENT_FRAME_COUNT = 8;

  private double lowerOffsetUs = Double.NEGATIVE_INFINITY;
  private double upperOffsetUs = Double.POSITIVE_INFINITY;
  private long updatedAtUs;
  private long assumedRecordAgeUs = MAX_RECORD_AGE_US;
  private TurnClock turns = new TurnClock();

  /** When the first of the consecutive timelines that agree with the clock arrived. */
  private long agreementStartUs;

  private int agreeingCount;
  private boolean timelinesAgree;
  private boolean current;
  private int agreeingFrameCount;
  private boolean roundTripRequested;

  /** A venue with a short playout delay must have a fast tower, so its records are fresher. */
  public void setPlayoutDelayMs(int playoutDelayMs) {
    assumedRecordAgeUs = Math.min(MAX_RECORD_AGE_US, 1000L * playoutDelayMs / 4);
  }

  /** Forgets the time of an earlier match. */
  public void reset() {
    lowerOffsetUs = Double.NEGATIVE_INFINITY;
    upperOffsetUs = Double.POSITIVE_INFINITY;
    agreeingCount = 0;
    timelinesAgree = false;
    current = false;
    turns = new TurnClock();
  }

  public void addRoundTrip(long sentAtUs, long receivedAtUs, long edgeTimeUs) {
    widenBounds(receivedAtUs);
    double lowerUs = (double) (edgeTimeUs - receivedAtUs);
    double upperUs = (double) (edgeTimeUs - sentAtUs);
    if (lowerUs > upperOffsetUs || upperUs < lowerOffsetUs) {
      reset();
    }
    lowerOffsetUs = Math.max(lowerOffsetUs, lowerUs);
    upperOffsetUs = Math.min(upperOffsetUs, upperUs);
    current = true;
    roundTripRequested = false;
  }

  /** Returns whether earlier round trips put match time well past an edge's answer. */
  public boolean isAheadOf(long sentAtUs, long edgeTimeUs) {
    return hasRoundTrip() && getEarliestTimeUs(sentAtUs) > edgeTimeUs + MAX_RECORD_AGE_US;
  }

  /**
   * Returns whether the round trips leave open that {@code matchTimeMs} has passed. Timelines
   * cannot settle that, because a neighbour can delay them by as much.
   */
  public boolean mayHavePassed(long nowUs, long matchTimeMs) {
    return !Double.isInfinite(upperOffsetUs) && nowUs + (long) upperOffsetUs > 1000 * matchTimeMs;
  }

  /** Adds a lower bound on match time that an earlier process derived from a current clock. */
  public void restoreTime(long nowUs, long matchTimeUs) {
    addSignedTime(nowUs, matchTimeUs / 1000, false);
    current = true;
  }

  public void addSignedTime(long nowUs, long signedAtMs, boolean timeline) {
    widenBounds(nowUs);
    double offsetUs = (double) (1000 * signedAtMs - nowUs);
    if (offsetUs > upperOffsetUs + MAX_RECORD_AGE_US) {
      reset(); // Match time has jumped forward, as it does after a restart of all servers.
    }
    if (offsetUs > lowerOffsetUs + MAX_RECORD_AGE_US) {
      agreeingCount = 0;
      timelinesAgree = false;
    }
    if (timeline && offsetUs > lowerOffsetUs - MAX_RECORD_AGE_US) {
      agreementStartUs = agreeingCount++ == 0 ? nowUs : agreementStartUs;
      timelinesAgree |= agreeingCount > 2 && nowUs - agreementStartUs >= 2 * MAX_RECORD_AGE_US;
      current |= timelinesAgree;
    }
    lowerOffsetUs = Math.min(upperOffsetUs, Math.max(lowerOffsetUs, offsetUs));
  }

  private void widenBounds(long nowUs) {
    double driftUs = MAX_DRIFT * (nowUs - updatedAtUs);
    lowerOffsetUs -= driftUs;
    upperOffsetUs += driftUs;
    updatedAtUs = nowUs;
  }

  /** Adds the clock of a head's frame. A delayed or replayed copy does not move the turns. */
  public void addOverheardClock(long receivedAtUs, int senderId, int clockUs) {
    long offsetUs = getTowerOffsetUs() + (clockUs - (int) getTowerTimeUs(receivedAtUs));
    boolean plausible = isSet() && checkFrameTime(receivedAtUs, clockUs);
    // An honest clock is at most match time less one downlink delay, which is below the middle.
    agreeingFrameCount = plausible && offsetUs <= getMiddleOffsetUs() ? agreeingFrameCount + 1 : 0;
    current |= agreeingFrameCount >= CURRENT_FRAME_COUNT;
    if (plausible) {
      turns.addOffset(receivedAtUs, senderId, Math.min((double) offsetUs, getMiddleOffsetUs()));
    }
  }

  /** Returns whether the clock in a frame is too close to this one for a replayed frame. */
  public boolean checkFrameTime(long receivedAtUs, int clockUs) {
    int leadUs = clockUs - (int) getTowerTimeUs(receivedAtUs);
    return Math.abs((long) leadUs) < MAX_RECORD_AGE_US + getUncertaintyUs() / 2;
  }

  /**
   * Returns whether deadlines can be trusted. Without a round trip, three timelines must have
   * advanced in real time, which delayed frames and a neighbour's replay do not.
   */
  public boolean isConfirmed() {
    return hasRoundTrip() || timelinesAgree;
  }

  /**
   * Returns whether a skip on this clock is on time. Single records can be of any age, unless the
   * heads' clocks agree with them.
   */
  public boolean isCurrent() {
    return current;
  }

  private boolean isSet() {
    return !Double.isInfinite(lowerOffsetUs);
  }

  /** Notes that match time may have stepped back, which only a round trip can prove. */
  public void requestRoundTrip() {
    roundTripRequested = true;
  }

  /** Returns whether another round trip could give deadlines more time. */
  public boolean needsRoundTrip() {
    return isSet() && (roundTripRequested || upperOffsetUs - lowerOffsetUs > assumedRecordAgeUs);
  }

  private boolean hasRoundTrip() {
    return upperOffsetUs - lowerOffsetUs <= 2 * MAX_RECORD_AGE_US;
  }

  private double getUncertaintyUs() {
    return hasRoundTrip() ? upperOffsetUs - lowerOffsetUs : assumedRecordAgeUs;
  }

  private double getMiddleOffsetUs() {
    return lowerOffsetUs + getUncertaintyUs() / 2;
  }

  private long getTowerOffsetUs() {
    return isSet() ? (long) getMiddleOffsetUs() : 0;
  }

  /** Returns the best estimate of match time, which uses no unauthenticated input. */
  public long getTowerTimeUs(long nowUs) {
    return nowUs + getTowerOffsetUs();
  }

  /** Returns a lower bound on the match time at {@code localUs}. */
  public long getEarliestTimeUs(long localUs) {
    return localUs + (isSet() ? (long) lowerOffsetUs : 0);
  }

  /**
   * Returns the earliest local time at which match time may be {@code matchTimeMs}. It is early by
   * at most 3/4 of the playout delay, so that no segment is skipped while it is being captured.
   */
  public long getEarliestLocalUs(long matchTimeMs) {
    return 1000 * matchTimeMs
        - getEarliestTimeUs(0)
        - (long) Math.min(getUncertaintyUs(), 3.0 * assumedRecordAgeUs);
  }

  /**
   * Like {@link #getEarliestLocalUs}, but follows the upper bound of a slow round trip, after which
   * nothing plays, if a later decision could cost the next segment of {@code segmentMs}. Otherwise,
   * or with bounds as wide as the playout delay, the phone awaits narrower bounds.
   */
  public long getPlayoutLocalUs(long deadlineMs, int playoutDelayMs, int segmentMs) {
    double widthUs = upperOffsetUs - lowerOffsetUs;
    long estimateUs = getEarliestLocalUs(deadlineMs);
    if (widthUs >= 1000.0 * playoutDelayMs) {
      return estimateUs;
    }
    long boundUs = 1000 * deadlineMs - getEarliestTimeUs(0) - (long) widthUs;
    return estimateUs - boundUs > 900L * segmentMs ? boundUs : estimateUs;
  }

  /** Returns the clock for a frame that is queued now. */
  public int getFrameClockUs(long nowUs) {
    return (int) toTurnTimeUs(nowUs, turns.getShownOffsetUs(nowUs, lowerOffsetUs));
  }

  /** Returns the time on which turns are scheduled: match time less the best downlink delay. */
  public long getTimeUs(long nowUs) {
    return toTurnTimeUs(nowUs, turns.getAgreedOffsetUs(nowUs, lowerOffsetUs));
  }

  private long toTurnTimeUs(long nowUs, double offsetUs) {
    double limitUs = getUncertaintyUs() / 2;
    return isSet()
        ? nowUs
            + (long) Math.max(lowerOffsetUs - limitUs, Math.min(lowerOffsetUs + limitUs, offsetUs))
        : nowUs;
  }
}
