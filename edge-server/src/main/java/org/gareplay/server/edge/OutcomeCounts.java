package org.gareplay.server.edge;

import java.util.Map;
import org.gareplay.protocol.phone.Outcome;

/** Numbers of phone-segments by outcome. */
record OutcomeCounts(long full, long reduced, long keyOnly, long skipped) {
  static OutcomeCounts fromMap(Map<Outcome, Long> counts) {
    return new OutcomeCounts(
        counts.getOrDefault(Outcome.FULL, 0L),
        counts.getOrDefault(Outcome.REDUCED, 0L),
        counts.getOrDefault(Outcome.KEY_ONLY, 0L),
        counts.getOrDefault(Outcome.SKIPPED, 0L));
  }

  long sumCounts() {
    return full + reduced + keyOnly + skipped;
  }

  /** Returns the increase of cumulative counts; a decrease means that they restarted at zero. */
  OutcomeCounts countSince(OutcomeCounts start) {
    OutcomeCounts increase =
        new OutcomeCounts(
            full - start.full,
            reduced - start.reduced,
            keyOnly - start.keyOnly,
            skipped - start.skipped);
    boolean restarted =
        increase.full < 0 || increase.reduced < 0 || increase.keyOnly < 0 || increase.skipped < 0;
    return restarted ? this : increase;
  }
}
