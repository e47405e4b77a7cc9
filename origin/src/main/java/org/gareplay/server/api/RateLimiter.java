package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.TooManyRequestsResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A token bucket for each ticket, stored as the time at which it is full. Operators are exempt. */
public final class RateLimiter {
  private final String resource;
  private final int burstCount;
  private final Duration refillInterval;
  private final Map<Integer, Long> fullAtMsByPhoneId = new HashMap<>();

  public RateLimiter(String resource, int burstCount, Duration refillInterval) {
    this.resource = resource;
    this.burstCount = burstCount;
    this.refillInterval = refillInterval;
  }

  public synchronized void acquireToken(Context context) {
    if (ApiRouter.isOperator(context)) {
      return;
    }
    int phoneId = ApiRouter.getPhoneId(context);
    long nowMs = System.nanoTime() / 1_000_000;
    long fullAtMs =
        Math.max(nowMs, fullAtMsByPhoneId.getOrDefault(phoneId, nowMs)) + refillInterval.toMillis();
    long waitMs = fullAtMs - nowMs - burstCount * refillInterval.toMillis();
    if (waitMs > 0) {
      context.header("Retry-After", Long.toString(waitMs / 1000 + 1));
      throw new TooManyRequestsResponse(
          "a ticket allows "
              + burstCount
              + " "
              + resource
              + ", then one every "
              + refillInterval.toSeconds()
              + " s");
    }
    fullAtMsByPhoneId.put(phoneId, fullAtMs);
  }
}
