package org.gareplay.emulator.tower;

import java.util.ArrayDeque;

/** One direction of one phone's tower link. */
final class Flow {
  final int phone;
  final boolean isDownlink;
  final ArrayDeque<TowerMessage> queue = new ArrayDeque<>(2);

  /** The phone's own rate limit. One Mbit/s is one bit per microsecond. */
  double limitMbps;

  /** The link holds all messages before this time. */
  long stalledUntilUs;

  boolean isStalled;

  /** The current fair share; valid while the queue is not empty. */
  double rateMbps;

  /** The untransferred part of the first queued message. */
  double remainingBits;

  /** Incremented when the link goes down, which invalidates the messages in flight. */
  int epoch;

  long lastArrivalUs;
  long lastDeliveryUs = Long.MIN_VALUE;
  long activeUs;
  long transferredBytes;

  Flow(int phone, boolean isDownlink) {
    this.phone = phone;
    this.isDownlink = isDownlink;
  }

  /** Returns the highest rate at which the flow can transfer now. */
  double getAvailableMbps() {
    return isStalled ? 0 : limitMbps;
  }
}
