package org.gareplay.emulator.tower;

import java.util.ArrayDeque;

/** One direction of one phone's tower link. */
final class Flow {
  final ArrayDeque<TowerMessage> queue = new ArrayDeque<>(2);

  /** The phone's own rate limit. One Mbit/s is one bit per microsecond. */
  double limitMbps;

  boolean isStalled;

  /** The current fair share; valid while the queue is not empty. */
  double rateMbps;

  /** The untransferred part of the first queued message. */
  double remainingBits;

  long lastArrivalUs;
  long lastVideoUs;
  long activeUs;
  long transferredBytes;

  /** Returns the highest rate at which the flow can transfer now. */
  double getAvailableMbps() {
    return isStalled ? 0 : limitMbps;
  }
}
