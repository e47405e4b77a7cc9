package org.gareplay.protocol.edge.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.time.FailoverBudget;

/**
 * A congestion window for video, whatever capacity was declared. Assignments, dismissals and
 * redirects wait in the same queue, so the unconfirmed bytes are limited to the most that phones
 * have confirmed within one round trip and the tolerated queue delay.
 */
public final class SendWindow {
  /**
   * Beyond the jitter of a link. A confirmation waits for up to two heartbeats, which are part of
   * this.
   */
  private static final long MAX_QUEUE_US = 350_000;

  /** Four symbols, so that a congested link is still measured. */
  private static final int MIN_LIMIT_BYTES = 4 * RadioProfile.MAX_FRAME_BYTES;

  /** Until it is measured, the tower is assumed to carry 0.6 Mbit/s: the key layers of a stream. */
  private static final double INITIAL_BYTES_PER_US = 0.075;

  /** An older transfer was lost with its phone's link. */
  private static final long EXPIRY_US = 6 * FailoverBudget.LIMIT_US;

  private record Transfer(Session session, long timeUs, int byteCount) {}

  private final Deque<Transfer> unconfirmed = new ArrayDeque<>();
  private final Deque<Transfer> confirmed = new ArrayDeque<>();
  private long recentBytes;
  private long peakBytes;
  private long roundTripUs;
  private boolean measured;
  private double assumedBytesPerUs = INITIAL_BYTES_PER_US;

  /** Assumes at least {@code kbps} until a queue has measured the tower. */
  public void assumeCapacity(double kbps) {
    assumedBytesPerUs = Math.max(INITIAL_BYTES_PER_US, kbps / 8000);
  }

  public void addTransfer(long nowUs, Session session, int byteCount) {
    unconfirmed.addLast(new Transfer(session, nowUs, byteCount));
    if (session.roundTrip.hasSample()) {
      long sampleUs = Math.min(FailoverBudget.OVERDUE_US, session.roundTrip.getMinimumUs());
      roundTripUs += (sampleUs - roundTripUs) / (roundTripUs == 0 ? 1 : 8);
    }
  }

  /**
   * Returns the lag beyond the round trip that a full window causes. The round trip stands for the
   * jitter.
   */
  public long getToleratedQueueUs() {
    return MAX_QUEUE_US + roundTripUs;
  }

  /**
   * Returns the bytes that were confirmed since the previous call.
   *
   * @param queued whether the lag exceeds {@link #getToleratedQueueUs}, which voids earlier rates
   */
  public long updateWindow(long nowUs, boolean queued) {
    long byteCount = 0;
    for (Iterator<Transfer> iterator = unconfirmed.iterator(); iterator.hasNext(); ) {
      Transfer sent = iterator.next();
      if (sent.timeUs < sent.session.getLostUpToUs()) {
        iterator.remove();
      } else if (sent.timeUs <= sent.session.getConfirmedAtUs()) {
        // A slow transfer is confirmed at once, but only a part of it passed within the interval.
        double share = Math.min(1, (double) getIntervalUs() / (nowUs - sent.timeUs));
        confirmed.addLast(new Transfer(sent.session, nowUs, (int) (share * sent.byteCount)));
        recentBytes += confirmed.getLast().byteCount;
        byteCount += sent.byteCount;
        iterator.remove();
      } else if (nowUs - sent.timeUs > EXPIRY_US) {
        iterator.remove();
      }
    }
    while (!confirmed.isEmpty() && nowUs - confirmed.getFirst().timeUs > getIntervalUs()) {
      recentBytes -= confirmed.removeFirst().byteCount;
    }
    peakBytes = queued ? recentBytes : Math.max(peakBytes, recentBytes);
    measured |= queued;
    return byteCount;
  }

  private long getIntervalUs() {
    return roundTripUs + getToleratedQueueUs();
  }

  public long getLimitBytes() {
    return Math.max(
        peakBytes, measured ? MIN_LIMIT_BYTES : (long) (assumedBytesPerUs * getIntervalUs()));
  }

  /** Returns the unconfirmed bytes of the sessions that {@code filter} accepts. */
  public long countUnconfirmedBytes(Predicate<Session> filter) {
    long byteCount = 0;
    for (Transfer sent : unconfirmed) {
      byteCount += filter.test(sent.session) ? sent.byteCount : 0;
    }
    return byteCount;
  }
}
