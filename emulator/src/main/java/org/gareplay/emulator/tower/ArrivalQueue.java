package org.gareplay.emulator.tower;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The messages in flight, in buckets that are sorted when they are due. A binary heap of this size
 * would miss the cache at each level.
 */
final class ArrivalQueue {
  private static final long BUCKET_US = 512;

  /** By the start of the bucket's interval. No bucket is empty. */
  private final NavigableMap<Long, List<TowerMessage>> buckets = new TreeMap<>();

  void addMessage(TowerMessage message) {
    buckets
        .computeIfAbsent(message.timeUs - message.timeUs % BUCKET_US, key -> new ArrayList<>())
        .add(message);
  }

  /** Removes the messages that arrive before {@code endUs}, and returns them in order. */
  List<TowerMessage> removeBefore(long endUs) {
    List<TowerMessage> removed = new ArrayList<>();
    while (!buckets.isEmpty() && buckets.firstKey() < endUs) {
      List<TowerMessage> bucket = buckets.firstEntry().getValue();
      Collections.sort(bucket);
      int dueCount = bucket.size();
      while (dueCount > 0 && bucket.get(dueCount - 1).timeUs >= endUs) {
        dueCount--;
      }
      removed.addAll(bucket.subList(0, dueCount));
      if (dueCount < bucket.size()) {
        bucket.subList(0, dueCount).clear();
        break;
      }
      buckets.pollFirstEntry();
    }
    return removed;
  }
}
