package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.ServiceUnavailableResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Limits the concurrent requests of one kind, in all and for each caller. Thread-safe. */
final class RequestPool {
  private final String kind;
  private final int maxCount;
  private final int maxCountPerCaller;
  private final Map<Integer, Integer> countsByCallerId = new HashMap<>();
  private int count;
  private boolean closed;

  RequestPool(String kind, int maxCount, int maxCountPerCaller) {
    this.kind = kind;
    this.maxCount = maxCount;
    this.maxCountPerCaller = maxCountPerCaller;
  }

  /** Refuses the request with 503 if the pool is full or closed, or at the caller's limit. */
  synchronized void acquirePermit(Context context, int callerId) {
    if (closed || count == maxCount) {
      context.header("Retry-After", "1");
      throw new ServiceUnavailableResponse(
          closed ? "the replica is stopping" : "too many concurrent " + kind);
    }
    if (countsByCallerId.getOrDefault(callerId, 0) == maxCountPerCaller) {
      context.header("Retry-After", "1");
      throw new ServiceUnavailableResponse(
          "a ticket allows " + maxCountPerCaller + " concurrent " + kind);
    }
    count++;
    countsByCallerId.merge(callerId, 1, Integer::sum);
  }

  synchronized void releasePermit(int callerId) {
    count--;
    countsByCallerId.computeIfPresent(callerId, (id, held) -> held == 1 ? null : held - 1);
    notifyAll();
  }

  synchronized void close() {
    closed = true;
  }

  /** Waits until no request runs, or until {@link System#nanoTime} passes {@code deadlineNs}. */
  synchronized void awaitIdle(long deadlineNs) throws InterruptedException {
    while (count > 0 && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
  }
}
