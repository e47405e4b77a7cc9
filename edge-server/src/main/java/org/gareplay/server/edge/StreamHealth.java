package org.gareplay.server.edge;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.EdgeStatus;
import org.jspecify.annotations.Nullable;

/**
 * Whether a live stream has video, and what its viewers receive.
 *
 * @param publicationAgeMs time since its latest segment was published, or null before the first
 * @param playedMbps the mean bitrate of the viewers in {@code playback}, or null without any; all
 *     but moving video counts as 0
 * @param worstViewerFrozenCount the most that one phone adds to the key-only and skipped {@code
 *     playback}
 */
public record StreamHealth(
    String name,
    State state,
    @Nullable Long publicationAgeMs,
    int viewerCount,
    Playback playback,
    @Nullable Double playedMbps,
    double worstViewerFrozenCount) {
  /** How late a segment may be. An election of the origin's leader delays it by less. */
  private static final int MAX_PUBLICATION_DELAY_MS = 3000;

  /** Where edges disagree, the constant that is declared first applies. */
  public enum State {
    STOPPED,
    LIVE,
    /** The camera closed its feed. */
    ENDED,
    /** The next segment is overdue: the camera or the path from it has failed. */
    SILENT
  }

  static StreamHealth assessStream(
      EdgeStatus.Stream stream, OutcomeCounts recentCounts, long recentKbpsSum) {
    State state = classifyStream(stream);
    int unreportedCount = stream.unreportedViewerCount();
    Playback playback =
        state == State.LIVE
            ? Playback.divideViewers(stream.viewerCount() - unreportedCount, recentCounts)
                .addPlayback(new Playback(0, 0, 0, 0, unreportedCount))
            : new Playback(0, 0, 0, stream.viewerCount(), 0);
    long movingCount = recentCounts.full() + recentCounts.reduced();
    double movingMbps = movingCount == 0 ? 0 : recentKbpsSum / 1e3 / movingCount;
    Double motionShare = playback.computeMotionShare();
    EdgeStatus.LatestSegment latest = stream.latestSegment();
    return new StreamHealth(
        stream.name(),
        state,
        latest == null ? null : latest.ageMs(),
        stream.viewerCount(),
        playback,
        motionShare == null ? null : motionShare * movingMbps,
        stream.worstViewerShare() * (playback.keyOnly() + playback.skipped()));
  }

  /** Returns the mean bitrate of the viewers of all {@code streams}, or null without any. */
  public static @Nullable Double averagePlayedMbps(List<StreamHealth> streams) {
    double viewerCount = 0;
    double totalMbps = 0;
    for (StreamHealth stream : streams) {
      viewerCount += stream.playback.countViewers();
      totalMbps +=
          stream.playback.countViewers() * Objects.requireNonNullElse(stream.playedMbps, 0.0);
    }
    return viewerCount == 0 ? null : totalMbps / viewerCount;
  }

  private static State classifyStream(EdgeStatus.Stream stream) {
    EdgeStatus.LatestSegment latest = stream.latestSegment();
    if (stream.stopped()) {
      return State.STOPPED;
    }
    if (latest != null && latest.ageMs() <= latest.durationMs() + MAX_PUBLICATION_DELAY_MS) {
      return State.LIVE;
    }
    return latest != null && latest.last() ? State.ENDED : State.SILENT;
  }

  /** Combines the views that two edges have of this stream. */
  public StreamHealth mergeHealth(StreamHealth other) {
    return new StreamHealth(
        name,
        state.compareTo(other.state) <= 0 ? state : other.state,
        Stream.of(publicationAgeMs, other.publicationAgeMs)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null),
        viewerCount + other.viewerCount,
        playback.addPlayback(other.playback),
        averagePlayedMbps(List.of(this, other)),
        Math.max(worstViewerFrozenCount, other.worstViewerFrozenCount));
  }
}
