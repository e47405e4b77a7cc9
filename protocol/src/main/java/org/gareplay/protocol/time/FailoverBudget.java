package org.gareplay.protocol.time;

/** How phones and edges divide the second in which a lost head must be replaced. */
public final class FailoverBudget {
  /** The failover promise. It is also the longest stall of a tower link that is no fault. */
  public static final long LIMIT_US = 1_000_000;

  /** A head that is unheard for longer than the longest cycle, 650 ms, has missed a turn. */
  public static final long OVERDUE_US = 670_000;

  /** Queries for an overdue head are further apart than most bursts of loss last. */
  public static final long QUERY_INTERVAL_US = 40_000;

  /** A lease expires after three unanswered queries. The standbys share the rest of the limit. */
  public static final long EXPIRY_US = OVERDUE_US + 3 * QUERY_INTERVAL_US;

  private FailoverBudget() {}
}
