package org.gareplay.protocol.edge.catalogue;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.FeedState;
import org.jspecify.annotations.Nullable;

/** The newest timeline, and what the gaps between timelines imply. */
public final class TimelineMonitor {
  /** The feed moves to a follower within 400 ms; the rest of a second is for the phones' move. */
  static final int STALE_AFTER_MS = 4 * Timeline.INTERVAL_MS + Timeline.INTERVAL_MS / 2;

  /** Per stream, the number up to which phones skipped on schedule while the origin was silent. */
  private final Map<Integer, Integer> skippedNumbers = new HashMap<>();

  private @Nullable SignedRecord record;
  private Timeline timeline = Timeline.EMPTY;
  private long resumedAtMs;

  /** Makes the next timeline the newest, whatever its time. */
  void startMatch() {
    record = null;
  }

  /** Adds a timeline of the current match, and returns whether it is the newest. */
  boolean addTimeline(SignedRecord update) {
    long timeMs = update.getSignedAtMs();
    if (record != null && timeMs <= timeline.timeMs()) {

      return false;
    }
    resumedAtMs = timeMs - timeline.timeMs() > STALE_AFTER_MS ? timeMs : resumedAtMs;
    long expiredMs = timeMs - timeline.playoutDelayMs();
    if (expiredMs > timeline.timeMs()) {
      for (Timeline.Stream stream : timeline.streams()) {
        skippedNumbers.put(stream.streamId(), stream.getNumberAt(expiredMs) - 1);
      }
    }
    record = update;
    timeline = (Timeline) update.getBody();
    return true;
  }

  public FeedState getState(long nowUs) {
    if (nowUs / 1000 - timeline.timeMs() > STALE_AFTER_MS) {
      return FeedState.STALE;
    }
    return timeline.timeMs() - resumedAtMs > STALE_AFTER_MS
        ? FeedState.FRESH
        : FeedState.RECOVERING;
  }

  @Nullable SignedRecord findTimelineAfter(long timeMs) {
    return timeline.timeMs() > timeMs ? record : null;
  }

  int getLatestNumber(int streamId) {
    Timeline.Stream stream = timeline.findStream(streamId);
    return stream == null ? -1 : stream.latestNumber();
  }

  /**
   * Returns whether {@code segment} is late while another stream is on schedule. An outage of the
   * origin delays all cameras alike, and excuses up to a playout delay.
   */
  public boolean isBacklog(long nowUs, SegmentId segment) {
    Timeline.Stream own = timeline.findStream(segment.streamId());
    long toleranceMs = timeline.playoutDelayMs() / 4;
    return own != null
        && segment.number() < own.getNumberAt(nowUs / 1000 - toleranceMs)
        && (segment.number() >= own.getNumberAt(resumedAtMs)
            || segment.number() < own.getNumberAt(nowUs / 1000 - timeline.playoutDelayMs()))
        && timeline.streams().stream()
            .anyMatch(
                other ->
                    other.streamId() != own.streamId()
                        && other.latestNumber() + 1
                            >= other.getNumberAt(timeline.timeMs() - toleranceMs));
  }

  /** Returns whether relaying the backlog {@code segment} would only delay later video. */
  public boolean isSkipped(SegmentId segment) {
    return segment.number() <= skippedNumbers.getOrDefault(segment.streamId(), -1);
  }
}
