package org.gareplay.player;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.Manifest;
import org.jspecify.annotations.Nullable;

/** A growing HLS media playlist with its segments, and blocking reloads. Thread-safe. */
final class HlsPlaylist {
  /** Three target durations, as HLS specifies for a blocking reload. */
  private static final long RELOAD_TIMEOUT_MS = 3L * Manifest.NOMINAL_DURATION_MS;

  /** A period is a run of segments between discontinuities, which share one init segment. */
  private record Entry(long sequence, long period, Segment segment, String tags, String title) {}

  private final List<Entry> entries = new ArrayList<>();
  private final int capacity;
  private long nextSequence;
  private long period;
  private boolean ended;

  /** Creates a playlist that retains the latest {@code capacity} segments. */
  HlsPlaylist(int capacity, long firstSequence) {
    this.capacity = capacity;
    nextSequence = firstSequence;
  }

  /** Appends a segment after the lines {@code tags}. {@code title} must have no line break. */
  synchronized void addSegment(Segment segment, String tags, String title) {
    if (entries.isEmpty() || !segment.isContinuationOf(entries.get(entries.size() - 1).segment)) {
      period++;
    }
    entries.add(new Entry(nextSequence++, period, segment, tags, title));
    if (entries.size() > capacity) {
      entries.remove(0);
    }
    notifyAll();
  }

  synchronized void markEnded() {
    ended = true;
    notifyAll();
  }

  synchronized void removeAllSegments() {
    entries.clear();
  }

  synchronized int getSegmentCount() {
    return entries.size();
  }

  synchronized @Nullable Segment findSegment(long sequence) {
    return entries.stream()
        .filter(entry -> entry.sequence == sequence)
        .map(Entry::segment)
        .findFirst()
        .orElse(null);
  }

  synchronized @Nullable Segment findSegmentOfPeriod(long requestedPeriod) {
    return entries.stream()
        .filter(entry -> entry.period == requestedPeriod)
        .map(Entry::segment)
        .findFirst()
        .orElse(null);
  }

  /** Waits for a segment at or after {@code sequence}, and returns whether any segment exists. */
  synchronized boolean awaitSegment(long sequence) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RELOAD_TIMEOUT_MS);
    while (!ended
        && (entries.isEmpty() || nextSequence <= sequence)
        && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return !entries.isEmpty();
  }

  /** Lists the latest {@code maxCount} segments; as a finished playlist if {@code snapshot}. */
  synchronized String formatPlaylist(int maxCount, String headerTags, boolean snapshot) {
    List<Entry> listed = entries.subList(Math.max(0, entries.size() - maxCount), entries.size());
    StringBuilder text =
        new StringBuilder("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n");
    text.append("#EXT-X-TARGETDURATION:" + Manifest.NOMINAL_DURATION_MS / 1000 + "\n");
    text.append("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n").append(headerTags);
    Entry previous = null;
    for (Entry entry : listed) {
      if (previous == null) {
        text.append("#EXT-X-MEDIA-SEQUENCE:" + entry.sequence + "\n");
        text.append("#EXT-X-DISCONTINUITY-SEQUENCE:" + entry.period + "\n");
      }
      if (previous == null || previous.period != entry.period) {
        text.append(previous == null ? "" : "#EXT-X-DISCONTINUITY\n");
        text.append("#EXT-X-MAP:URI=\"init/" + entry.period + ".mp4\"\n");
      }
      String duration = String.format(Locale.ROOT, "%.3f", entry.segment.getDurationMs() / 1000.0);
      text.append(entry.tags + "#EXTINF:" + duration + "," + entry.title + "\n");
      text.append("segments/" + entry.sequence + ".m4s\n");
      previous = entry;
    }
    return text.append(ended || snapshot ? "#EXT-X-ENDLIST\n" : "").toString();
  }
}
