package org.gareplay.protocol.edge;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Playback, summed over phones. Durations are of live video, by outcome.
 *
 * @param skippedMs includes the time in which phones waited for a stopped or overdue camera
 * @param playedBytes the size of the full and reduced segments
 * @param weightedDelaySum each watched millisecond times its delay in milliseconds
 * @param playCounts the started replays, by their keys in {@link AudienceSample#titles}
 */
public record Viewing(
    long fullMs,
    long reducedMs,
    long keyOnlyMs,
    long skippedMs,
    long playedBytes,
    long weightedDelaySum,
    Map<String, Long> playCounts) {
  public static final Viewing NONE = new Viewing(0, 0, 0, 0, 0, 0, Collections.emptyMap());

  public Viewing addViewing(Viewing other) {
    Map<String, Long> sums = other.playCounts.isEmpty() ? playCounts : new HashMap<>(playCounts);
    other.playCounts.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return new Viewing(
        fullMs + other.fullMs,
        reducedMs + other.reducedMs,
        keyOnlyMs + other.keyOnlyMs,
        skippedMs + other.skippedMs,
        playedBytes + other.playedBytes,
        weightedDelaySum + other.weightedDelaySum,
        sums);
  }

  public Viewing withSkippedMs(long newSkippedMs) {
    return new Viewing(
        fullMs, reducedMs, keyOnlyMs, newSkippedMs, playedBytes, weightedDelaySum, playCounts);
  }

  /** Removes {@code removedMs} of {@link #sumWatchedMs}, and keeps the shares and means. */
  public Viewing subtractWatchedMs(long removedMs) {
    if (removedMs == 0) {
      return this;
    }
    double share = 1 - (double) removedMs / sumWatchedMs();
    return new Viewing(
        Math.round(share * fullMs),
        Math.round(share * reducedMs),
        Math.round(share * keyOnlyMs),
        skippedMs,
        Math.round(share * playedBytes),
        Math.round(share * weightedDelaySum),
        playCounts);
  }

  public boolean isEmpty() {
    return sumSubscribedMs() == 0 && playCounts.isEmpty();
  }

  /** Returns the time with a picture. */
  public long sumWatchedMs() {
    return fullMs + reducedMs + keyOnlyMs;
  }

  public long sumSubscribedMs() {
    return sumWatchedMs() + skippedMs;
  }
}
