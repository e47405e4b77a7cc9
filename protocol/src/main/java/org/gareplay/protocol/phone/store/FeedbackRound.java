package org.gareplay.protocol.phone.store;

import org.gareplay.protocol.time.Times;

/** The feedback state of one generation. */
public final class FeedbackRound {
  public long dueUs = Times.FOREVER_US;
  public long reportedAtUs = Times.NEVER_US;
  public int reportedDeficit = Integer.MAX_VALUE;

  /** Consecutive reports, own or overheard, that brought little progress. */
  public int stallCount;
}
