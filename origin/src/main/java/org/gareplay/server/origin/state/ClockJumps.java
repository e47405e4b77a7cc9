package org.gareplay.server.origin.state;

import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.gareplay.server.message.CaptureContext;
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

  /** Two readings of one capture that differ by more show a step or a pause of a clock. */
  private static final long MAX_DRIFT_MS = 1000;

  private record Jump(long resumedAtMs, long sizeMs) {}

  /** Newest first. */
  private final ArrayDeque<Jump> jumps = new ArrayDeque<>();

  /** The match time of the first entry after each gap of at least the horizon. */
  private final NavigableSet<Long> outageEndsMs = new TreeSet<>();

  private long matchId;
  private long matchStartMs;

  /** The first entry after the latest outage or restore, at which the time may have jumped. */
  private int resumedIndex;

  private long resumedAtMs;

  /**
   * A jump leaves a gap of at least the horizon, and reduces the wall-clock offset by its size. The
   * size is negative if the outage was longer than the longest jump.
   */
  void applyEntry(int logIndex, long previousTimeMs, long previousWallOffsetMs, MatchEntry entry) {
    long gapMs = entry.timeMs() - previousTimeMs;
    long sizeMs = Math.min(gapMs, previousWallOffsetMs - entry.wallOffsetMs());
    if (gapMs < MatchClock.HORIZON_MS || matchId == 0) {
      return;
    }
    outageEndsMs.add(entry.timeMs());
    resumedIndex = logIndex;
    resumedAtMs = entry.timeMs();
    if (sizeMs != 0 && previousWallOffsetMs != MatchEntry.UNKNOWN_WALL_OFFSET_MS) {
      jumps.addFirst(new Jump(entry.timeMs(), sizeMs));
    }
  }

  /** Marks the start or a restore of the match, at which phones drop their positions. */
  void startIncarnation(int logIndex, long timeMs, long newMatchId) {
    outageEndsMs.clear();
    if (matchId == 0) {
      matchStartMs = timeMs;
    } else {
      resumedIndex = logIndex;
      resumedAtMs = timeMs;
    }
    matchId = newMatchId;
  }

  public long getMatchStartMs() {
    return matchStartMs;
  }

  /** Returns whether a leader read {@code sampledMs} in this match, and after its latest jump. */
  public boolean isCurrentSample(long sampledMs, long nowMs) {
    return sampledMs >= Math.max(matchStartMs, resumedAtMs) && sampledMs <= nowMs + MAX_DRIFT_MS;
  }

  /**
   * Returns whether the log resumed from an outage at or after {@code startMs}, and before {@code
   * endMs}. Its true length is unknown, because wall clocks can stop.
   */
  public boolean hasOutageEnd(long startMs, long endMs) {
    Long outageEndMs = outageEndsMs.ceiling(startMs);
    return outageEndMs != null && outageEndMs < endMs;
  }

  /** Requires that the publisher converted the time with a sample that {@link #isCurrentSample}. */
  public CaptureTime findCaptureTime(OriginMessage.Capture capture) {
    CaptureContext context = capture.context();
    if (context.source() == CaptureContext.Source.RELEASED) {
      return CaptureTime.UNKNOWN;
    }
    long recordedMs = capture.recordedMs();
    long convertedMs = capture.convertedMs();
    boolean recorded = recordedMs != MatchClock.UNKNOWN;
    boolean converted = convertedMs != MatchClock.UNKNOWN;
    boolean monotonic = converted && context.source() == CaptureContext.Source.CURRENT_RUN;
    boolean jumpMissed =
        context.getPrecedingIndex(matchId) < resumedIndex
            || (context.matchId() != 0 && context.matchId() != matchId);
    // After a missed jump, a wall clock can agree with the recorded time and yet be wrong.
    if (recorded
        && converted
        && Math.abs(recordedMs - convertedMs) <= MAX_DRIFT_MS
        && (monotonic || !jumpMissed)) {
      return CaptureTime.createExact(recordedMs);
    }
    if (!monotonic || (recorded && !jumpMissed)) {
      return new CaptureTime(estimateEndMs(capture), false, CaptureTime.UNBOUNDED);
    }
    return convertedMs >= resumedAtMs
        ? CaptureTime.createExact(convertedMs)
        : new CaptureTime(Math.min(estimateEndMs(capture), resumedAtMs), false, resumedAtMs);
  }

  private long estimateEndMs(OriginMessage.Capture capture) {
    if (capture.convertedMs() == MatchClock.UNKNOWN) {
      return capture.recordedMs();
    }
    long estimateMs = capture.convertedMs();
    long correctedMs = capture.recordedMs();
    for (Jump jump : jumps) {
      if (estimateMs < jump.resumedAtMs) {
        estimateMs = Math.max(0, Math.min(estimateMs - jump.sizeMs, jump.resumedAtMs));
      } else if (capture.recordedMs() != MatchClock.UNKNOWN
          && Math.abs(estimateMs - correctedMs - jump.sizeMs)
              < Math.abs(estimateMs - correctedMs)) {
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
