package org.gareplay.server.edge;

import java.util.Map;
import org.gareplay.protocol.phone.Outcome;

/**
 * Numbers of phone-segments by outcome.
 *
 * @param reduced moving video below full quality: a whole lower rendition
 */
record OutcomeCounts(long full, long reduced, long keyOnly, long skipped) {
  static OutcomeCounts fromMap(Map<Outcome, Long> counts) {
    long totalCount = counts.values().stream().mapToLong(Long::longValue).sum();
    long full = counts.getOrDefault(Outcome.FULL, 0L);
    long keyOnly = counts.getOrDefault(Outcome.KEY_ONLY, 0L);
    long skipped = counts.getOrDefault(Outcome.SKIPPED, 0L);
    return new OutcomeCounts(full, totalCount - full - keyOnly - skipped, keyOnly, skipped);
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
