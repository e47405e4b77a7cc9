package org.gareplay.server.origin.service;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.server.origin.state.DropDetector;
import org.gareplay.server.origin.state.DropDetector.DroppedVideo;

/**
 * Adds up, on the leader, the video that publishers report their sources to have skipped. A source
 * with a buffer, such as HLS, skips without the pause that the {@link DropDetector} needs.
 */
final class SkipReports {
  private record Skip(long reportedAtMs, long durationMs) {}

  private static final class Stream {
    final ArrayDeque<Skip> recentSkips = new ArrayDeque<>();
    long publisherId;
    long reportedMs;
    long totalMs;
  }

  private final Map<String, Stream> streamsByName = new TreeMap<>();

  /** {@code skippedMs} is the total of the publisher's run. */
  void recordReport(String name, long publisherId, long skippedMs, long nowMs) {
    Stream stream = streamsByName.computeIfAbsent(name, key -> new Stream());
    // The skips of a publisher's first report may be of any age.
    boolean known = stream.publisherId == publisherId;
    long addedMs = Math.max(0, skippedMs - (known ? stream.reportedMs : 0));
    stream.publisherId = publisherId;
    stream.reportedMs = (known ? stream.reportedMs : 0) + addedMs;
    stream.totalMs += addedMs;
    stream.recentSkips.removeIf(skip -> !isRecent(skip, nowMs));
    if (known && addedMs > 0) {
      stream.recentSkips.add(new Skip(nowMs, addedMs));
    }
  }

  /** Takes the larger figure of each stream, because a skip with a pause is in both. */
  List<DroppedVideo> mergeDroppedVideo(List<DroppedVideo> detected, long nowMs) {
    Map<String, DroppedVideo> merged = new TreeMap<>();
    detected.forEach(video -> merged.put(video.stream(), video));
    streamsByName.forEach(
        (name, stream) -> {
          long recentMs =
              stream.recentSkips.stream()
                  .filter(skip -> isRecent(skip, nowMs))
                  .mapToLong(Skip::durationMs)
                  .sum();
          if (stream.totalMs > 0) {
            merged.merge(
                name, new DroppedVideo(name, recentMs, stream.totalMs), SkipReports::selectLarger);
          }
        });
    return List.copyOf(merged.values());
  }

  private static boolean isRecent(Skip skip, long nowMs) {
    return nowMs - skip.reportedAtMs() < DropDetector.WINDOW_MS;
  }

  private static DroppedVideo selectLarger(DroppedVideo first, DroppedVideo second) {
    return new DroppedVideo(
        first.stream(),
        Math.max(first.recentMs(), second.recentMs()),
        Math.max(first.totalMs(), second.totalMs()));
  }
}
