package org.gareplay.protocol.edge;

import java.util.HashMap;
import java.util.Map;

/**
 * The phones' subscribed time within one {@link #INTERVAL_MS} of match time, which all edges share.
 */
public record Presence(
    Map<String, Long> durationsMsByCamera, Map<Integer, Long> durationsMsByBlock) {
  public static final long INTERVAL_MS = 10_000;

  public Presence addPresence(Presence other) {
    return new Presence(
        sumMaps(durationsMsByCamera, other.durationsMsByCamera),
        sumMaps(durationsMsByBlock, other.durationsMsByBlock));
  }

  private static <K> Map<K, Long> sumMaps(Map<K, Long> first, Map<K, Long> second) {
    Map<K, Long> sums = new HashMap<>(first);
    second.forEach((key, durationMs) -> sums.merge(key, durationMs, Long::sum));
    return sums;
  }
}
