package org.gareplay.protocol.edge.session;

/**
 * Estimates when one phone sent each status, which may have waited in a paused edge's socket. A
 * phone's clock can stop or restart, so only the interval from the previous status is used.
 */
final class SendTimeEstimator {
  /** Statuses that the edge handles within this time may have waited in the same queue. */
  private static final long MAX_BURST_INTERVAL_MS = 1000;

  private long previousPhoneTimeMs = Long.MAX_VALUE;
  private long previousReceivedAtMs;
  private long previousSentAtMs;

  /** Returns the match time of a status that has {@code phoneTimeMs} on its phone's clock. */
  long estimateSendTimeMs(long nowMs, long phoneTimeMs) {
    long baseMs =
        nowMs - previousReceivedAtMs < MAX_BURST_INTERVAL_MS
            ? previousSentAtMs
            : previousReceivedAtMs;
    previousSentAtMs =
        phoneTimeMs <= previousPhoneTimeMs
            ? nowMs
            : Math.min(nowMs, baseMs + phoneTimeMs - previousPhoneTimeMs);
    previousPhoneTimeMs = phoneTimeMs;
    previousReceivedAtMs = nowMs;
    return previousSentAtMs;
  }
}
