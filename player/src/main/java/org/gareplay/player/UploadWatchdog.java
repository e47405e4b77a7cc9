package org.gareplay.player;

import java.io.IOException;
import java.time.Duration;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.util.Timeout;
import org.gareplay.player.http.ConnectionPool;

/** Distinguishes a replica that still transcodes one upload from a replica that hangs. */
final class UploadWatchdog {
  /** Covers the queue for transcoding. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(30);

  /** One failure may be an election or a gap in the tower's coverage. */
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 1;

  private final ConnectionPool replica;
  private final Timeout timeout;
  private long waitedMs;
  private int consecutiveFailureCount;

  /** {@code timeout} is the interval between health checks, and the limit of each. */
  UploadWatchdog(ConnectionPool replica, Timeout timeout) {
    this.replica = replica;
    this.timeout = timeout;
  }

  /** Call after each {@code timeout} without a response. */
  boolean shouldKeepWaiting() {
    waitedMs += timeout.toMilliseconds();
    consecutiveFailureCount = isReplicaHealthy() ? 0 : consecutiveFailureCount + 1;
    return consecutiveFailureCount <= MAX_CONSECUTIVE_FAILURE_COUNT
        && waitedMs < UPLOAD_TIMEOUT.toMillis();
  }

  private boolean isReplicaHealthy() {
    try {
      return replica
              .executeRequest(new BasicClassicHttpRequest("GET", "/healthz"), timeout)
              .getCode()
          != HttpStatus.SC_SERVICE_UNAVAILABLE;
    } catch (IOException e) {
      return false;
    }
  }
}
