package org.gareplay.protocol.tower;

/** Whether an edge receives the origin's timelines. The wire code is the position in this list. */
public enum FeedState {
  FRESH,
  /** Timelines have only just resumed, so the other edges may be about to receive them too. */
  RECOVERING,
  STALE,
  /**
   * The edge is behind with its input, which explains any missing timelines. It is short of CPU.
   */
  BUSY;

  /** Returns whether the edge may have missed a revocation, a new match or a step of match time. */
  public boolean mayBeOutdated() {
    return this == STALE || this == BUSY;
  }
}
