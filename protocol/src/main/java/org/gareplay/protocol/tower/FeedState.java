package org.gareplay.protocol.tower;

/** Whether an edge receives the origin's timelines. The wire code is the position in this list. */
public enum FeedState {
  FRESH,
  /** Timelines have only just resumed, so the other edges may be about to receive them too. */
  RECOVERING,
  STALE
}
