package org.gareplay.protocol.edge.session;

import org.gareplay.protocol.time.Times;

/** A rate limiter that starts full. The caller supplies the rate, which may change. */
public final class TokenBucket {
  private double usedTokens;
  private long updatedAtUs = Times.NEVER_US;

  /** Returns whether fewer than {@code capacity} tokens are in use. */
  public boolean isBelow(long nowUs, double tokensPerSecond, double capacity) {
    return usedTokens - tokensPerSecond * (nowUs - updatedAtUs) / 1e6 < capacity;
  }

  /** Takes {@code amount} tokens, unless more than {@code capacity} would then be in use. */
  public boolean tryTake(long nowUs, double amount, double tokensPerSecond, double capacity) {
    usedTokens = Math.max(0, usedTokens - tokensPerSecond * (nowUs - updatedAtUs) / 1e6);
    updatedAtUs = nowUs;
    if (usedTokens + amount > capacity) {
      return false;
    }
    usedTokens += amount;
    return true;
  }
}
