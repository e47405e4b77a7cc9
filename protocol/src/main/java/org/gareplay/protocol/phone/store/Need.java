package org.gareplay.protocol.phone.store;

import org.gareplay.protocol.time.Times;

/** How far the requests for one missing object have escalated. */
public final class Need {
  /** When the running backoff ends. */
  public long radioDueUs = Times.FOREVER_US;

  /** When this phone, or a neighbour that lacks as much, last asked on the radio. */
  public long requestedAtUs = Times.NEVER_US;

  public int requestedDeficit = Integer.MAX_VALUE;

  /** Consecutive radio requests that left most of the deficit. */
  public int stallCount;

  /** The earliest time for the next request to the edge. */
  public long towerDueUs = Times.NEVER_US;

  public int towerRequestCount;

  /** Starts the radio steps anew, because a new source has appeared. */
  public void resetRadioRequests() {
    radioDueUs = Times.FOREVER_US;
    requestedAtUs = Times.NEVER_US;
    requestedDeficit = Integer.MAX_VALUE;
    stallCount = 0;
  }

  /** Starts all steps anew. */
  void resetRequests() {
    resetRadioRequests();
    towerDueUs = Times.NEVER_US;
    towerRequestCount = 0;
  }

  boolean isInitial() {
    return radioDueUs == Times.FOREVER_US
        && requestedAtUs == Times.NEVER_US
        && requestedDeficit == Integer.MAX_VALUE
        && stallCount == 0
        && towerDueUs == Times.NEVER_US
        && towerRequestCount == 0;
  }
}
