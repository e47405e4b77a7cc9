package org.gareplay.server.origin.state;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.server.origin.entry.SavedSegment;

/**
 * Finds dropped live video, whatever dropped it: the saved segments then last less than the time
 * between their captures. A lag that the camera makes up for later is no drop.
 */
public final class DropDetector {
  /** For how long a drop counts as recent. */
  public static final long WINDOW_MS = 30_000;

  /** Exceeds the 0.5 s by which a publisher may delay its video to wait for absent audio. */
  private static final long MIN_DROP_MS = 750;

  /** Tolerates a source that calls 29.97 frames per second 30, or whose clock is slow. */
  private static final double CLOCK_TOLERANCE = 1.01;

  /** The lag's minimum over this time is free of the jitter of single segments. */
  private static final long PERIOD_MS = 1000;

  /** A lag that shrinks by more than this in a period belongs to a camera that is catching up. */
  private static final long MIN_RECOVERY_MS = 100;

  /**
   * The video that one stream has dropped.
   *
   * @param recentMs the part of {@code totalMs} that was found within {@link #WINDOW_MS}
   */
  public record DroppedVideo(String stream, long recentMs, long totalMs) {}

  private record Drop(long foundAtMs, long durationMs) {}

  /** The lag of one uninterrupted run of a publisher. */
  private static final class Lag {
    long currentMs;
    long periodElapsedMs;
    long periodMinMs = Long.MAX_VALUE;
    long previousMinMs;

    /** Returns the part of the lag that has now proved to be permanent. */
    long addSegment(long elapsedMs, int durationMs) {
      currentMs = Math.max(0, currentMs + elapsedMs - Math.round(CLOCK_TOLERANCE * durationMs));
      periodMinMs = Math.min(periodMinMs, currentMs);
      periodElapsedMs += elapsedMs;
      if (periodElapsedMs < PERIOD_MS) {
        return 0;
      }
      boolean permanent =
          previousMinMs >= MIN_DROP_MS && periodMinMs > previousMinMs - MIN_RECOVERY_MS;
      long droppedMs = permanent ? periodMinMs : 0;
      currentMs -= droppedMs;
      previousMinMs = periodMinMs - droppedMs;
      periodMinMs = Long.MAX_VALUE;
      periodElapsedMs = 0;
      return droppedMs;
    }
  }

  private static final class Stream {
    final ArrayDeque<Drop> recentDrops = new ArrayDeque<>();
    Lag lag = new Lag();
    long totalMs;

    long sumRecentMs(long nowMs) {
      return recentDrops.stream()
          .filter(drop -> nowMs - drop.foundAtMs < WINDOW_MS)
          .mapToLong(Drop::durationMs)
          .sum();
    }
  }

  private final StreamHistory history;
  private final ClockJumps jumps;
  private final Map<String, Stream> streamsByName = new TreeMap<>();

  DropDetector(StreamHistory history, ClockJumps jumps) {
    this.history = history;
    this.jumps = jumps;
  }

  /** Accounts for {@code segment}, which the log saved at {@code timeMs} after {@code previous}. */
  void applySegment(String name, SavedSegment previous, SavedSegment segment, long timeMs) {
    Stream stream = streamsByName.computeIfAbsent(name, key -> new Stream());
    if (!isContinuation(name, previous, segment)) {
      stream.lag = new Lag();
      return;
    }
    long droppedMs =
        stream.lag.addSegment(
            segment.capturedAtMs() - previous.capturedAtMs(), segment.durationMs());
    if (droppedMs > 0) {
      stream.totalMs += droppedMs;
      stream.recentDrops.removeIf(drop -> timeMs - drop.foundAtMs >= WINDOW_MS);
      stream.recentDrops.add(new Drop(timeMs, droppedMs));
    }
  }

  /** Returns whether the camera was meant to deliver all the time between both captures. */
  private boolean isContinuation(String name, SavedSegment previous, SavedSegment segment) {
    return !previous.last()
        && previous.publisherId() == segment.publisherId()
        && !previous.timeEstimated()
        && !segment.timeEstimated()
        && !history.wasStopped(name, previous.capturedAtMs(), segment.capturedAtMs())
        && !jumps.hasOutageEnd(previous.capturedAtMs(), segment.capturedAtMs());
  }

  /** Lists the streams that have dropped video in this match. */
  public List<DroppedVideo> listDroppedVideo(long nowMs) {
    return streamsByName.entrySet().stream()
        .filter(entry -> entry.getValue().totalMs > 0)
        .map(
            entry ->
                new DroppedVideo(
                    entry.getKey(), entry.getValue().sumRecentMs(nowMs), entry.getValue().totalMs))
        .toList();
  }
}
