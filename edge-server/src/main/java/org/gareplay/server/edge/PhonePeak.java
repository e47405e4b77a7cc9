package org.gareplay.server.edge;

/**
 * The phones that a sector had in the last 5 minutes, or in the 5 minutes before it lost them.
 * Phones that lose the tower report nothing, so only their absence shows the fault.
 *
 * @param phoneCount the most phones that were enrolled in the sector at once
 * @param timedOutCount the sessions that this edge has ended since because they were silent
 */
public record PhonePeak(int phoneCount, long timedOutCount) {
  private static final double MIN_REMAINING_SHARE = 0.25;

  /** Fewer phones may well leave together, as in a rehearsal, but then they disconnect. */
  static final int MIN_PHONE_COUNT = 20;

  /**
   * Returns whether a sector in which {@code remainingCount} phones are left has lost its phones.
   */
  public boolean isLost(int remainingCount) {
    double minCount = MIN_REMAINING_SHARE * phoneCount;
    return remainingCount < minCount
        && (phoneCount >= MIN_PHONE_COUNT || timedOutCount >= minCount);
  }
}
