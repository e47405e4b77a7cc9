package org.gareplay.server.dashboard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits concurrent requests, so that one's timeout does not include the TLS handshakes of all
 * others. The limit doubles while none completes, because silent servers take no CPU time.
 */
final class RequestWindow {
  private static final long STALL_TIMEOUT_MS = 500;

  private final Semaphore permits;
  private int limit;

  RequestWindow(int initialLimit) {
    limit = initialLimit;
    permits = new Semaphore(initialLimit);
  }

  /** Blocks until {@code request} may start. */
  <T> CompletableFuture<T> startRequest(Supplier<CompletableFuture<T>> request) {
    try {
      while (!permits.tryAcquire(STALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        permits.release(limit);
        limit *= 2;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return request.get().whenComplete((result, failure) -> permits.release());
  }
}
