package org.gareplay.protocol.phone.clock;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.time.Times;

/**
 * Estimates the origin's clock. Each tower round trip bounds the offset from both sides, and each
 * signed record bounds it from below. Heads align their turns further on the median of the
 * tower-derived clocks that they overhear; that correction is limited, so forged frames cannot move
 * a settled clock by much more than {@link #MAX_CORRECTION_US} and cannot move a deadline at all.
 */
public final class ProtocolClock {
  public static final long MAX_CORRECTION_US = 1000;

  /** Bounds widen at the largest drift of a phone's oscillator. */
  private static final double MAX_DRIFT = 100e-6;

  /** Without a tower link, the freshest signed record is assumed to be at most this old. */
  public static final long MAX_RECORD_AGE_US = 300_000;

  /** Records count as current once they have arrived at their signing pace for this long. */
  private static final long MIN_AGREEMENT_US = 1_000_000;

  /** A bound on the error of an estimate from a single round trip. */
  private static final double ROUND_TRIP_ERROR_US = 40_000;

  /** The typical time from queueing a frame to its start; an error here shifts all turns alike. */
  private static final long SEND_LATENCY_US = 500;

  /** A longer round trip measures a pause of the phone or the edge, not the link. */
  private static final long MAX_ROUND_TRIP_US = 1_000_000;

  private static final long MAX_FRAME_AGE_US = 400_000;
  private static final long NO_MEDIAN = Long.MIN_VALUE;
  private static final long EPOCH_US = 500_000;
  private static final int MAX_SENDER_COUNT = 512;

  private double lowerOffsetUs = Double.NEGATIVE_INFINITY;
  private double upperOffsetUs = Double.POSITIVE_INFINITY;
  private long updatedAtUs;

  /** When a record last advanced the clock by more than {@link #MAX_RECORD_AGE_US}. */
  private long agreementStartUs;

  private boolean recordsAgree;

  private long medianOffsetUs = NO_MEDIAN;
  private double recentRoundTripCount;

  /** Follows a longer round trip at once, and shorter ones slowly. */
  private long peakRoundTripUs;

  private long epochStartUs = Times.NEVER_US;

  /** Per sender, the largest offset of this epoch; channel access only ever delays a frame. */
  private final Map<Integer, long[]> offsetsBySenderId = new HashMap<>();

  public void addRoundTrip(long sentAtUs, long receivedAtUs, long edgeTimeUs) {
    widenBounds(receivedAtUs);
    recentRoundTripCount++;
    long roundTripUs = Math.min(MAX_ROUND_TRIP_US, receivedAtUs - sentAtUs);
    peakRoundTripUs = Math.max(roundTripUs, peakRoundTripUs - (peakRoundTripUs - roundTripUs) / 4);
    double lowerUs = (double) (edgeTimeUs - receivedAtUs);
    double upperUs = (double) (edgeTimeUs - sentAtUs);
    boolean clockStepped = lowerUs > upperOffsetUs || upperUs < lowerOffsetUs;
    lowerOffsetUs = clockStepped ? lowerUs : Math.max(lowerOffsetUs, lowerUs);
    upperOffsetUs = clockStepped ? upperUs : Math.min(upperOffsetUs, upperUs);
  }

  public void addSignedTime(long nowUs, long signedAtMs) {
    widenBounds(nowUs);
    double offsetUs = (double) (1000 * signedAtMs - nowUs);
    if (offsetUs > lowerOffsetUs + MAX_RECORD_AGE_US) {
      agreementStartUs = nowUs;
      recordsAgree = false;
    } else if (offsetUs > lowerOffsetUs - MAX_RECORD_AGE_US) {
      recordsAgree |= nowUs - agreementStartUs >= MIN_AGREEMENT_US;
    }
    lowerOffsetUs = Math.min(upperOffsetUs, Math.max(lowerOffsetUs, offsetUs));
  }

  private void widenBounds(long nowUs) {
    double driftUs = MAX_DRIFT * (nowUs - updatedAtUs);
    lowerOffsetUs -= driftUs;
    upperOffsetUs += driftUs;
    recentRoundTripCount /= 1 + Math.abs(driftUs) / MAX_CORRECTION_US;
    updatedAtUs = nowUs;
  }

  public void addOverheardClock(long receivedAtUs, int senderId, int clockUs) {

    if (receivedAtUs - epochStartUs > EPOCH_US) {
      closeEpoch(receivedAtUs);
    }
    long offsetUs = getTowerOffsetUs() + (clockUs - (int) getTowerTimeUs(receivedAtUs));
    long[] largest = offsetsBySenderId.get(senderId);
    if (largest != null) {
      largest[0] = Math.max(largest[0], offsetUs);
    } else if (offsetsBySenderId.size() < MAX_SENDER_COUNT) {
      offsetsBySenderId.put(senderId, new long[] {offsetUs});
    }
  }

  private void closeEpoch(long nowUs) {
    long[] offsetsUs =
        offsetsBySenderId.values().stream().mapToLong(largest -> largest[0]).sorted().toArray();
    boolean usable = offsetsUs.length >= 3 && nowUs - epochStartUs < 2 * EPOCH_US;
    medianOffsetUs =
        usable
            ? (offsetsUs[offsetsUs.length / 2] + offsetsUs[(offsetsUs.length - 1) / 2]) / 2
                + SEND_LATENCY_US
            : NO_MEDIAN;
    offsetsBySenderId.clear();
    epochStartUs = nowUs;
  }

  private long getTowerOffsetUs() {
    if (Double.isInfinite(lowerOffsetUs)) {
      return 0;
    }
    return (long)
        (Double.isInfinite(upperOffsetUs) ? lowerOffsetUs : (lowerOffsetUs + upperOffsetUs) / 2);
  }

  /** Returns whether the clock in a frame is close to this one. */
  public boolean checkFrameTime(long receivedAtUs, int clockUs) {
    int leadUs = clockUs - (int) getTowerTimeUs(receivedAtUs);
    return Math.abs((long) leadUs) < MAX_FRAME_AGE_US;
  }

  /** Returns the time to allow for an edge's answer: half more than the recent peak. */
  public long getRoundTripAllowanceUs() {
    return 3 * peakRoundTripUs / 2;
  }

  /**
   * Returns whether deadlines can be trusted. Without a round trip, records must have advanced in
   * real time, which delayed frames and a neighbour's replay do not.
   */
  public boolean isConfirmed() {
    return hasRoundTrip() || recordsAgree;
  }

  /** Returns whether signed records have set the clock, and nothing bounds their age. */
  public boolean needsRoundTrip() {
    return !hasRoundTrip() && !Double.isInfinite(lowerOffsetUs);
  }

  public boolean hasRoundTrip() {
    return !Double.isInfinite(upperOffsetUs);
  }

  /** Returns the estimate that uses no unauthenticated input. */
  public long getTowerTimeUs(long nowUs) {
    return nowUs + getTowerOffsetUs();
  }

  /** Returns a lower bound on the match time at {@code localUs}. */
  public long getEarliestTimeUs(long localUs) {
    return localUs + (long) lowerOffsetUs;
  }

  /** Returns the time on which turns are scheduled. */
  public long getTimeUs(long nowUs) {

    long towerOffsetUs = getTowerOffsetUs();
    if (medianOffsetUs == NO_MEDIAN || nowUs - epochStartUs > 4 * EPOCH_US) {
      return nowUs + towerOffsetUs;
    }
    // The tower estimate's own error falls with the number of recent round trips.
    long limitUs = MAX_CORRECTION_US + (long) (ROUND_TRIP_ERROR_US / (1 + recentRoundTripCount));
    return nowUs
        + Math.max(towerOffsetUs - limitUs, Math.min(towerOffsetUs + limitUs, medianOffsetUs));
  }

  /** Returns the earliest local time at which the origin's clock may show {@code originTimeMs}. */
  public long getEarliestLocalUs(long originTimeMs) {
    return 1000 * originTimeMs - (long) Math.min(upperOffsetUs, lowerOffsetUs + MAX_RECORD_AGE_US);
  }
}
