package org.gareplay.protocol.time;

/** How phones and edges divide the second in which a lost sender must be replaced. */
public final class FailoverBudget {
  /** The failover promise. It is also the longest stall of a tower link that is no fault. */
  public static final long LIMIT_US = 1_000_000;

  /** A sender is queried when it has not served for the longest cycle plus a fast tower. */
  public static final long OVERDUE_US = 720_000;

  /** Queries for an overdue sender are further apart than most bursts of loss last. */
  public static final long QUERY_INTERVAL_US = 40_000;

  /** Standbys start after three unanswered queries, and share the rest of the limit. */
  public static final long EXPIRY_US = OVERDUE_US + 5 * QUERY_INTERVAL_US / 2;

  /** A gap in a head's receptions that is longer than a scan or the jitter of a slow tower. */
  public static final long SILENCE_US = OVERDUE_US / 2;

  /**
   * A dismissed sender sends beacons and reports for this long. It may have failed just before its
   * dismissal, and only later evidence shows that it has not.
   */
  public static final long CLOSING_US = LIMIT_US;

  private FailoverBudget() {}
}
