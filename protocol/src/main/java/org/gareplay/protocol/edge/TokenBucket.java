package org.gareplay.protocol.edge;

/** A rate limiter that starts full. The caller supplies the rate, which may change. */
final class TokenBucket {
  private double usedTokens;
  private long updatedAtUs = Session.NEVER_US;

  /** Takes {@code amount} tokens, unless more than {@code capacity} would then be in use. */
  boolean tryTake(long nowUs, double amount, double tokensPerSecond, double capacity) {
    usedTokens = Math.max(0, usedTokens - tokensPerSecond * (nowUs - updatedAtUs) / 1e6);
    updatedAtUs = nowUs;
    if (usedTokens + amount > capacity) {
      return false;
    }
    usedTokens += amount;
    return true;
  }
}
