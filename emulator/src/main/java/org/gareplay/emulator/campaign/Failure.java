package org.gareplay.emulator.campaign;

import java.util.Locale;

/** A way in which a seed can fail. */
public enum Failure {
  /** The simulation threw, for example because an assertion failed. */
  EXCEPTION,
  INTEGRITY,
  DURABILITY,
  PLAYOUT,
  FAILOVER,
  CHURN,
  COLLAPSE,
  /** A running phone lacks a segment that it requested. */
  UNSERVED,
  /** {@code motion_share} is below 0.99 in the quiet phase. */
  UNRECOVERED,
  /** A captured segment was never published. */
  UNPUBLISHED,
  /** Load in the last second, when nothing is left to deliver, reveals a self-sustaining loop. */
  IDLE_LOAD,
  /** {@code motion_share} over the whole run is below the family's bound. */
  FROZEN,
  /** {@code clip_start_p95_ms} is above the family's bound. */
  LATE_REPLAY;

  boolean preventsHolding() {
    return compareTo(UNSERVED) <= 0;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
