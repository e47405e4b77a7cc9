package org.gareplay.protocol.content;

/**
 * How many symbols a polluted generation requests, and how often it retries. Both grow with the
 * surplus, the held symbols beyond the generation's symbol count, so that feedback rounds and
 * decoding attempts are logarithmic in the number of wrong symbols.
 */
public final class RecoverySchedule {
  private RecoverySchedule() {}

  /** Returns the number of further symbols to request. */
  public static int computeDeficit(int symbolCount, int surplusCount) {
    return Math.max(4 + symbolCount / 16, surplusCount / 2);
  }

  /** Returns the number of further symbols to accept before the next attempt. */
  public static int computeRetryInterval(int surplusCount) {
    return Math.max(1, surplusCount / 6);
  }
}
