package org.gareplay.server.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.media.Discontinuity;
import org.jspecify.annotations.Nullable;

/**
 * Dates the output of one {@link Pipeline}. While the source's timestamps are continuous, they give
 * each picture's capture time, and the picture that arrived with the least delay gives their
 * offset. A stall thus changes no capture time. Thread-safe.
 */
final class CaptureClock {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  /** The offset may rise by 1 % of the video's duration, for a source whose clock is slow. */
  private static final long DRIFT_DIVISOR = 100;

  /** A picture that arrives within this time of its capture time confirms the offset. */
  private static final long MAX_JITTER_US = 200_000;

  /** Exceeds the longest fragment that arrives in one burst. */
  private static final long PERIOD_US = 1_250_000;

  /** A lag whose minimum changes by less than this in a period is constant. */
  private static final long MIN_LAG_CHANGE_US = 60_000;

  /** Continuous video from output time {@code startUs}, after a discontinuity. */
  private static final class Run {
    final long discontinuityStartUs;
    final long startUs;

    /** Capture time minus output time. */
    long offsetUs;

    Run(long discontinuityStartUs, long startUs, long offsetUs) {
      this.discontinuityStartUs = discontinuityStartUs;
      this.startUs = startUs;
      this.offsetUs = offsetUs;
    }
  }

  /** A period in which all pictures were late. */
  private static final class LatePeriod {
    final long firstOutputUs;
    final long firstArrivalUs;
    long minLagUs = Long.MAX_VALUE;

    LatePeriod(long firstOutputUs, long firstArrivalUs) {
      this.firstOutputUs = firstOutputUs;
      this.firstArrivalUs = firstArrivalUs;
    }
  }

  /** The runs that no chunk has reached yet. */
  private final Deque<Run> pendingRuns = new ArrayDeque<>();

  private Run writtenRun = new Run(0, 0, NO_OFFSET);
  private Run readRun = writtenRun;
  private @Nullable LatePeriod previousPeriod;
  private @Nullable LatePeriod period;
  private long latestOutputUs;
  private long readUs;
  private boolean paced;

  CaptureClock() {
    pendingRuns.add(writtenRun);
  }

  /** Declares whether the reader paces the source, whose arrival times then show nothing. */
  synchronized void setPaced(boolean paced) {
    this.paced = paced;
  }

  /** Declares that the picture at {@code outputUs} has a timestamp unrelated to earlier ones. */
  synchronized void addJump(long outputUs) {
    startRun(outputUs, outputUs, NO_OFFSET);
  }

  /** Declares that a repeated picture replaces absent ones between these output times. */
  synchronized void addDropout(long startUs, long endUs) {
    startRun(startUs, endUs, writtenRun.offsetUs);
  }

  /** Must precede the output of that picture. */
  synchronized void addPicture(long outputUs, long arrivalUs) {
    long observedUs = arrivalUs - outputUs;
    long driftUs = Math.max(0, outputUs - latestOutputUs) / DRIFT_DIVISOR;
    latestOutputUs = outputUs;
    writtenRun.offsetUs = Math.min(observedUs - driftUs, writtenRun.offsetUs) + driftUs;
    long lagUs = observedUs - writtenRun.offsetUs;
    if (lagUs <= MAX_JITTER_US || paced) {
      previousPeriod = null;
      period = null;
    } else {
      addLatePicture(outputUs, arrivalUs, lagUs);
    }
  }

  /**
   * A constant lag is either a longer path or a pause of the source's clock, so the capture times
   * since its start are unknown.
   */
  private void addLatePicture(long outputUs, long arrivalUs, long lagUs) {
    if (period != null && arrivalUs - period.firstArrivalUs >= PERIOD_US) {
      if (previousPeriod != null
          && Math.abs(period.minLagUs - previousPeriod.minLagUs) < MIN_LAG_CHANGE_US) {
        startRun(
            previousPeriod.firstOutputUs,
            outputUs,
            writtenRun.offsetUs + Math.min(period.minLagUs, lagUs));
        return;
      }
      previousPeriod = period;
      period = null;
    }
    if (period == null) {
      period = new LatePeriod(outputUs, arrivalUs);
    }
    period.minLagUs = Math.min(period.minLagUs, lagUs);
  }

  private void startRun(long discontinuityStartUs, long startUs, long offsetUs) {
    writtenRun = new Run(discontinuityStartUs, startUs, offsetUs);
    pendingRuns.add(writtenRun);
    previousPeriod = null;
    period = null;
  }

  /** Returns the timing of the output's next {@code durationMs}. */
  synchronized ChunkTiming takeTiming(int durationMs) {
    long startUs = readUs;
    readUs += 1000L * durationMs;
    Discontinuity discontinuity = null;
    for (Run run : pendingRuns) {
      if (run.discontinuityStartUs < readUs) {
        discontinuity =
            new Discontinuity(
                    (int) Math.floorDiv(run.discontinuityStartUs - startUs, 1000),
                    (int) -Math.floorDiv(startUs - Math.min(run.startUs, readUs), 1000))
                .mergeWith(discontinuity);
      }
    }
    while (!pendingRuns.isEmpty() && pendingRuns.getFirst().startUs < readUs) {
      readRun = pendingRuns.removeFirst();
    }
    return new ChunkTiming(1000 * (readUs + readRun.offsetUs), discontinuity, /* slate= */ false);
  }
}
