package org.gareplay.protocol.phone.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.phone.store.GenerationState;

/** The frames of one priority that a relay still has to transmit for one generation. */
final class SendEntry {
  /** The order in which frames leave. */
  enum Priority {
    KEY,
    DEPENDENT,

    /** The needed frames of a pushed clip, whose lead absorbs a queue. */
    PUSHED,

    /** Repair and replays. */
    REQUESTED,
    OPTIONAL
  }

  /**
   * A push yields this long, about half of its lead. It would otherwise take all the delay of an
   * overloaded channel, and the controller would not see the overload.
   */
  private static final long MAX_YIELD_US = 700_000;

  final GenerationState generation;
  final Priority priority;
  final Deque<byte[]> towerSymbols = new ArrayDeque<>();
  long queuedAtUs;
  long expiresAtUs;
  int quota;

  /** Repair continues until this many frames of the generation have been on the air. */
  int targetFrameCount;

  int repairCount;
  long repairExpiresAtUs;
  long sentSequence;

  SendEntry(GenerationState generation, Priority priority) {
    this.generation = generation;
    this.priority = priority;
  }

  /** Returns whether this yields to live video and repair that are queued at {@code timeUs}. */
  boolean isYieldingAt(long timeUs) {
    return priority == Priority.PUSHED
        ? timeUs - queuedAtUs < MAX_YIELD_US
        : priority == Priority.REQUESTED;
  }

  private boolean canSpan() {
    return generation.complete || !towerSymbols.isEmpty();
  }

  boolean isLiveQuota() {
    return priority != Priority.REQUESTED;
  }

  /**
   * Returns whether this goes before an {@code older} entry. Optional frames leave newest first,
   * but those of a complete generation before the others, because only they can span a window. The
   * generations of one segment alternate, which spreads a burst of loss over them, and so do
   * requests.
   */
  boolean precedes(SendEntry older) {
    if (priority == Priority.DEPENDENT && older.priority == Priority.PUSHED) {
      return older.isYieldingAt(queuedAtUs);
    }
    if (priority == Priority.PUSHED && older.priority == Priority.DEPENDENT) {
      return !isYieldingAt(older.queuedAtUs);
    }
    if (priority != older.priority) {
      return priority.compareTo(older.priority) < 0;
    }
    return priority == Priority.OPTIONAL
        ? canSpan() || !older.canSpan()
        : (sentSequence < older.sentSequence
            && (!isLiveQuota() || generation.segment == older.generation.segment));
  }
}
