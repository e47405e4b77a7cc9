package org.gareplay.client.runtime;

import org.gareplay.protocol.time.Times;

/**
 * Detects a silently broken connection to an edge, which TCP would keep retrying for many minutes.
 * Thread-safe.
 */
public final class ResponseTimer {
  /** Longer than the interval of a phone's statuses, each of which is answered. */
  private static final long TIMEOUT_US = 15_000_000;

  private long timeoutUs;
  private long unansweredSinceUs = Times.FOREVER_US;
  private long sentAtUs = Times.NEVER_US;
  private boolean answered;

  /**
   * The timeout of a first answer doubles with each failure, up to an edge's idle timeout of 60 s:
   * a phone would otherwise never reach the front of an overloaded edge's queue of handshakes.
   */
  public ResponseTimer(int previousFailureCount) {
    timeoutUs = TIMEOUT_US << Math.min(2, previousFailureCount);
  }

  public synchronized void onMessageSent(long nowUs) {
    unansweredSinceUs = isResuming(nowUs) ? nowUs : Math.min(unansweredSinceUs, nowUs);
    sentAtUs = nowUs;
  }

  public synchronized void onMessageReceived() {
    answered = true;
    timeoutUs = TIMEOUT_US;
    unansweredSinceUs = Times.FOREVER_US;
  }

  public synchronized boolean hasReceivedMessage() {
    return answered;
  }

  /** Returns whether the connection must be replaced before a message is sent at {@code nowUs}. */
  public synchronized boolean isExpired(long nowUs) {
    return !isResuming(nowUs) && nowUs - unansweredSinceUs > timeoutUs;
  }

  /** The last message before a phone changes its edge is a Leave, which gets no answer. */
  private boolean isResuming(long nowUs) {
    return answered && nowUs - sentAtUs > TIMEOUT_US;
  }
}
