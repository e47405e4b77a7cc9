package org.gareplay.server.dashboard;

import java.util.Map;
import org.gareplay.protocol.phone.Outcome;

/** Numbers of phone-segments by outcome. */
record OutcomeCounts(long full, long keyOnly, long skipped) {
  static final OutcomeCounts ZERO = new OutcomeCounts(0, 0, 0);

  static OutcomeCounts fromMap(Map<Outcome, Long> counts) {
    return new OutcomeCounts(
        counts.getOrDefault(Outcome.FULL, 0L),
        counts.getOrDefault(Outcome.KEY_ONLY, 0L),
        counts.getOrDefault(Outcome.SKIPPED, 0L));
  }

  OutcomeCounts addCounts(OutcomeCounts other) {
    return new OutcomeCounts(full + other.full, keyOnly + other.keyOnly, skipped + other.skipped);
  }

  /** Returns the increase of cumulative counts; a decrease means that they restarted at zero. */
  OutcomeCounts countSince(OutcomeCounts start) {
    boolean restarted = full < start.full || keyOnly < start.keyOnly || skipped < start.skipped;
    return restarted
        ? this
        : new OutcomeCounts(full - start.full, keyOnly - start.keyOnly, skipped - start.skipped);
  }
}
