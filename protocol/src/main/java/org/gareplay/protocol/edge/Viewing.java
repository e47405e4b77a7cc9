package org.gareplay.protocol.edge;

/**
 * The playback of live video, summed over phones. Durations are by outcome.
 *
 * @param playedBytes the size of the full and reduced segments
 * @param weightedDelaySum each watched millisecond times its scheduled delay in milliseconds
 */
public record Viewing(
    long fullMs,
    long reducedMs,
    long keyOnlyMs,
    long skippedMs,
    long playedBytes,
    long weightedDelaySum) {
  public static final Viewing NONE = new Viewing(0, 0, 0, 0, 0, 0);

  public Viewing addViewing(Viewing other) {
    return new Viewing(
        fullMs + other.fullMs,
        reducedMs + other.reducedMs,
        keyOnlyMs + other.keyOnlyMs,
        skippedMs + other.skippedMs,
        playedBytes + other.playedBytes,
        weightedDelaySum + other.weightedDelaySum);
  }

  /** Returns the time with a picture. */
  public long sumWatchedMs() {
    return fullMs + reducedMs + keyOnlyMs;
  }

  public long sumSubscribedMs() {
    return sumWatchedMs() + skippedMs;
  }
}
