package org.gareplay.server.edge;

import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.EdgeStatus;
import org.jspecify.annotations.Nullable;

/**
 * Whether a live stream has video, and what its viewers receive.
 *
 * @param publicationAgeMs time since its latest segment was published, or null before the first
 */
public record StreamHealth(
    String name, State state, @Nullable Long publicationAgeMs, int viewerCount, Playback playback) {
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

  static StreamHealth assessStream(EdgeStatus.Stream stream, OutcomeCounts recentCounts) {
    State state = classifyStream(stream);
    int unreportedCount = stream.unreportedViewerCount();
    Playback playback =
        state == State.LIVE
            ? Playback.divideViewers(stream.viewerCount() - unreportedCount, recentCounts)
                .addPlayback(new Playback(0, 0, 0, 0, unreportedCount))
            : new Playback(0, 0, 0, stream.viewerCount(), 0);
    EdgeStatus.LatestSegment latest = stream.latestSegment();
    return new StreamHealth(
        stream.name(),
        state,
        latest == null ? null : latest.ageMs(),
        stream.viewerCount(),
        playback);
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
        playback.addPlayback(other.playback));
  }
}
