package org.gareplay.server.origin.state;

import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.MatchEntry;

/**
 * The jumps of match time at restarts without a witness. A publisher that missed one has capture
 * times that cannot be compared directly with the log's times.
 */
public final class ClockJumps {
  /** Covers the errors of the publisher's clock and of the replicas' wall clocks. */
  private static final long TOLERANCE_MS = 5000;

  private record Jump(long resumedAtMs, long sizeMs) {}

  /** Newest first. */
  private final ArrayDeque<Jump> jumps = new ArrayDeque<>();

  /** The match time of the first entry after each gap of at least the horizon. */
  private final NavigableSet<Long> outageEndsMs = new TreeSet<>();

  /** A jump leaves a gap of at least the horizon, and reduces the wall-clock offset by its size. */
  void applyEntry(long previousTimeMs, long previousWallOffsetMs, MatchEntry entry) {
    long gapMs = entry.timeMs() - previousTimeMs;
    long sizeMs = Math.min(gapMs, previousWallOffsetMs - entry.wallOffsetMs());
    if (gapMs < MatchClock.HORIZON_MS) {
      return;
    }
    outageEndsMs.add(entry.timeMs());
    if (sizeMs > 0 && previousWallOffsetMs != MatchEntry.UNKNOWN_WALL_OFFSET_MS) {
      jumps.addFirst(new Jump(entry.timeMs(), sizeMs));
    }
  }

  /** Phones drop their positions when a match starts or is restored. */
  void clearOutageEnds() {
    outageEndsMs.clear();
  }

  /**
   * Returns whether the log resumed from an outage at or after {@code startMs}, and before {@code
   * endMs}. Its true length is unknown, because wall clocks can stop.
   */
  public boolean hasOutageEnd(long startMs, long endMs) {
    Long outageEndMs = outageEndsMs.ceiling(startMs);
    return outageEndMs != null && outageEndMs < endMs;
  }

  /** Returns the origin's match time at the end of a capture, or {@link MatchClock#UNKNOWN}. */
  public long findEndMs(OriginMessage.Capture capture) {
    if (capture.convertedMs() == MatchClock.UNKNOWN) {
      return capture.recordedMs();
    }
    long estimateMs = capture.convertedMs();
    long correctedMs = capture.recordedMs();
    for (Jump jump : jumps) {
      if (estimateMs < jump.resumedAtMs) {
        estimateMs = Math.max(0, estimateMs - jump.sizeMs);
      } else if (capture.recordedMs() != MatchClock.UNKNOWN
          && estimateMs - correctedMs > jump.sizeMs / 2) {
        correctedMs += jump.sizeMs;
      } else {
        break;
      }
    }
    // After a missed jump, the estimate lacks the wall clocks' error in the jump's size.
    if (capture.recordedMs() == MatchClock.UNKNOWN
        || (correctedMs != capture.recordedMs()
            && Math.abs(estimateMs - correctedMs) < TOLERANCE_MS)) {
      return estimateMs;
    }
    // A difference that no jump explains comes from a step of the publisher's wall clock.
    return capture.recordedMs();
  }
}
