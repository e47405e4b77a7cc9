package org.gareplay.protocol.edge.session;

import org.gareplay.protocol.edge.Viewing;
import org.gareplay.protocol.tower.PlaybackReport;
import org.jspecify.annotations.Nullable;

/** The time for which one phone has waited during the outages of its camera. */
final class WaitCounter {
  /** A phone that has not reported for this long was asleep, or at another edge. */
  private static final long MAX_INTERVAL_MS = PlaybackReport.CONFIRMATION_TIMEOUT_US / 1000;

  /** A camera's backlog is skipped and reported within this time of the end of its outage. */
  private static final long BACKLOG_TIMEOUT_MS = 2 * MAX_INTERVAL_MS;

  private @Nullable CameraOutages camera;
  private long reportedAtMs;
  private long cameraTotalMs;
  private long waitedAtMs;

  /** The counted wait that no outcome has repeated yet. */
  private long unmatchedWaitMs;

  /** The counted time less the elapsed time, since the report before the unmatched wait. */
  private long excessMs;

  /** Returns the camera that the phone is subscribed to, unless its report is overdue. */
  @Nullable CameraOutages findCamera(long nowMs) {
    return nowMs - reportedAtMs <= MAX_INTERVAL_MS ? camera : null;
  }

  /** Returns the wait since the previous call. The phone now watches {@code nextCamera}. */
  long takeWaitMs(long nowMs, @Nullable CameraOutages nextCamera) {
    CameraOutages watched = findCamera(nowMs);
    long waitMs = watched == null ? 0 : watched.getTotalMs() - cameraTotalMs;
    long earlierWaitMs = nowMs - waitedAtMs > BACKLOG_TIMEOUT_MS ? 0 : unmatchedWaitMs;
    unmatchedWaitMs = earlierWaitMs + waitMs;
    excessMs = (earlierWaitMs == 0 ? 0 : excessMs) + waitMs - (nowMs - reportedAtMs);
    waitedAtMs = waitMs > 0 ? nowMs : waitedAtMs;
    camera = nextCamera;
    cameraTotalMs = nextCamera == null ? 0 : nextCamera.getTotalMs();
    reportedAtMs = nowMs;
    return waitMs;
  }

  /**
   * Returns the part of {@code outcomes} that is not counted as a wait. A phone skips the numbers
   * of an outage if it hears no timeline, and skips or plays them if the camera sends them late.
   *
   * @param toleranceMs by how much the counted time may lead the elapsed time
   */
  Viewing subtractWait(Viewing outcomes, long toleranceMs) {
    long skippedMs = Math.min(outcomes.skippedMs(), unmatchedWaitMs);
    unmatchedWaitMs -= skippedMs;
    excessMs += outcomes.sumSubscribedMs() - skippedMs;
    long watchedMs =
        Math.max(
            0,
            Math.min(excessMs - toleranceMs, Math.min(outcomes.sumWatchedMs(), unmatchedWaitMs)));
    unmatchedWaitMs -= watchedMs;
    excessMs -= watchedMs;
    return outcomes.withSkippedMs(outcomes.skippedMs() - skippedMs).subtractWatchedMs(watchedMs);
  }
}
