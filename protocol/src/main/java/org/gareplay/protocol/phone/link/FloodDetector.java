package org.gareplay.protocol.phone.link;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.time.Times;

/** Finds the senders that keep sending requests that an honest phone rarely sends. */
public final class FloodDetector {
  private static final long HALF_LIFE_US = 1_000_000;
  private static final int MAX_SENDER_COUNT = 64;

  private final Map<Integer, Integer> countsBySenderId = new HashMap<>();
  private final int maxRate;
  private long halvedAtUs = Times.NEVER_US;

  /** The largest value in {@link #countsBySenderId}, which saves most lookups. */
  private int maxCount;

  /** Creates a detector that always finds a lasting rate above {@code maxRate} per second. */
  public FloodDetector(int maxRate) {
    this.maxRate = maxRate;
  }

  public void countRequest(long nowUs, int senderId) {
    decayCounts(nowUs);
    if (countsBySenderId.size() < MAX_SENDER_COUNT || countsBySenderId.containsKey(senderId)) {
      maxCount = Math.max(maxCount, countsBySenderId.merge(senderId, 1, Integer::sum));
    }
  }

  public boolean isFlooding(long nowUs, int senderId) {
    decayCounts(nowUs);
    return maxCount > maxRate && countsBySenderId.getOrDefault(senderId, 0) > maxRate;
  }

  private void decayCounts(long nowUs) {
    long periodCount = (nowUs - halvedAtUs) / HALF_LIFE_US;
    if (periodCount > 0) {
      halvedAtUs = nowUs;
      int shift = (int) Math.min(Integer.SIZE - 1, periodCount);
      maxCount >>= shift;
      countsBySenderId.replaceAll((id, count) -> count >> shift);
      countsBySenderId.values().removeIf(count -> count == 0);
    }
  }
}
