package org.gareplay.protocol.wire;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Named event counts of one node. */
public final class Counters {
  private final Map<String, long[]> counts = new HashMap<>();

  public void increment(String name) {
    add(name, 1);
  }

  /** Counts dropped input as {@code KIND_unknown} or {@code KIND_malformed}. */
  public void countDrop(String kind, MalformedMessageException cause) {
    increment(kind + (cause instanceof UnknownTypeException ? "_unknown" : "_malformed"));
  }

  public void add(String name, long amount) {
    counts.computeIfAbsent(name, unused -> new long[1])[0] += amount;
  }

  public Map<String, Long> toMap() {
    Map<String, Long> snapshot = new TreeMap<>();
    counts.forEach((name, count) -> snapshot.put(name, count[0]));
    return snapshot;
  }
}
