package org.gareplay.server.fancamera;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.server.origin.entry.Clip;
import org.jspecify.annotations.Nullable;

/**
 * The time limits of one recording of a feed. Idle and flush times are counted in calls, one a
 * second, so that neither a pause of this process, an outage nor a blocked piece counts against the
 * sender.
 */
final class FeedTimeouts {
  /** Covers an outage of 15 s, and the sender's reconnection after it. */
  private static final int IDLE_TIMEOUT_SECONDS = 20;

  private static final int PICTURE_TIMEOUT_SECONDS = 15;
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);

  /** Video leaves the transcoder in real time, so this bounds how far a sender may be ahead. */
  private static final int MAX_FLUSHED_MS = 75_000;

  private static final int STALL_TIMEOUT_SECONDS = 75;

  /** The progress of the transcoder of an ended input. */
  enum FlushState {
    RUNNING,
    /** Its output proves that the sender was too far ahead. */
    AHEAD,
    /** It has no output, which is not the sender's fault. */
    STALLED
  }

  /** The creation of the feed, so that a resumption extends no limit. */
  private final long startNs;

  /** Negative while the sender has the time of a resumption. */
  private final AtomicInteger idleSeconds = new AtomicInteger();

  /** The output since the last call of {@link #countFlushSecond}. */
  private final AtomicInteger transcodedMs = new AtomicInteger();

  private int flushedMs;
  private int stalledSeconds;

  FeedTimeouts(Duration feedAge) {
    startNs = System.nanoTime() - feedAge.toNanos();
  }

  void onPieceAccepted() {
    idleSeconds.set(0);
  }

  void onPieceMismatched() {
    idleSeconds.set(IDLE_TIMEOUT_SECONDS - (int) FeedHost.RESUME_TIMEOUT.toSeconds());
  }

  void onChunkTranscoded(int durationMs) {
    transcodedMs.addAndGet(durationMs);
    idleSeconds.updateAndGet(seconds -> Math.min(seconds, 0));
  }

  FlushState countFlushSecond() {
    int outputMs = transcodedMs.getAndSet(0);
    // More than a second of output is from before the flush, or catches up on a delay.
    flushedMs += Math.min(outputMs, 1000);
    stalledSeconds = outputMs > 0 ? 0 : stalledSeconds + 1;
    if (flushedMs > MAX_FLUSHED_MS) {
      return FlushState.AHEAD;
    }
    return stalledSeconds > STALL_TIMEOUT_SECONDS ? FlushState.STALLED : FlushState.RUNNING;
  }

  /**
   * Returns why the feed must end, or null.
   *
   * @param awaitingSender whether this replica would accept a piece now
   */
  @Nullable String countInputSecond(
      boolean awaitingSender, Duration picturelessDuration, Clip.State state) {
    long ageNs = System.nanoTime() - startNs;
    if (idleSeconds.updateAndGet(seconds -> awaitingSender ? seconds + 1 : Math.min(seconds, 0))
        > IDLE_TIMEOUT_SECONDS) {
      return "the camera sent no video for " + IDLE_TIMEOUT_SECONDS + " s";
    }
    if (picturelessDuration.toSeconds() >= PICTURE_TIMEOUT_SECONDS) {
      return "the camera sent no video for " + PICTURE_TIMEOUT_SECONDS + " s";
    }
    if (state == Clip.State.PENDING && ageNs > APPROVAL_TIMEOUT.toNanos()) {
      return "the camera was not approved within " + APPROVAL_TIMEOUT.toMinutes() + " minutes";
    }
    return ageNs > MAX_DURATION.toNanos()
        ? "the camera reached the limit of " + MAX_DURATION.toMinutes() + " minutes"
        : null;
  }
}
