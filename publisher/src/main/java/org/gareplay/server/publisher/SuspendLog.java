package org.gareplay.server.publisher;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;

/**
 * The times at which a publisher's host may have been suspended. The monotonic clock stops during a
 * suspend, so the wall clock advances against it. A step of the wall clock looks the same, so a
 * capture before either is linked to the present by wall clocks only, like one of an earlier run.
 */
final class SuspendLog {
  /** No host suspends and resumes faster, and two readings of the clocks are much closer. */
  private static final long MIN_SUSPEND_US = 500_000;

  private record Suspend(long detectedAtUs, long durationUs) {}

  private final List<Suspend> suspends = new ArrayList<>();
  private long wallClockOffsetUs;

  SuspendLog(long wallClockOffsetUs) {
    this.wallClockOffsetUs = wallClockOffsetUs;
  }

  /** Returns whether {@code offsetUs} of the wall clock shows a suspend since the previous call. */
  boolean detectSuspend(long nowUs, long offsetUs) {
    long durationUs = offsetUs - wallClockOffsetUs;
    wallClockOffsetUs = offsetUs;
    return durationUs >= MIN_SUSPEND_US && suspends.add(new Suspend(nowUs, durationUs));
  }

  /** Returns whether a suspend may have followed {@code localUs} of the monotonic clock. */
  boolean precedesSuspend(long localUs) {
    return !suspends.isEmpty() && localUs < suspends.get(suspends.size() - 1).detectedAtUs();
  }

  /** Returns {@code time} as an estimate if a suspend may have followed the start of its chunk. */
  Spool.CaptureTime correctTime(Spool.CaptureTime time, int durationMs) {
    if (time.localUs() == MatchClock.UNKNOWN
        || !precedesSuspend(time.localUs() - 1000L * durationMs)) {
      return time;
    }
    long suspendedUs =
        suspends.stream()
            .filter(suspend -> time.localUs() < suspend.detectedAtUs())
            .mapToLong(Suspend::durationUs)
            .sum();
    CaptureContext context = time.context();
    return new Spool.CaptureTime(
        time.matchMs(),
        time.localUs() - suspendedUs,
        context.source() == CaptureContext.Source.CURRENT_RUN
            ? new CaptureContext(
                CaptureContext.Source.EARLIER_RUN, context.matchId(), context.committedIndex())
            : context);
  }
}
