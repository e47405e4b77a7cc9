package org.gareplay.protocol.phone.playout;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Timeline;
import org.jspecify.annotations.Nullable;

/** What signed records prove about the publication times of one live stream, in match time. */
final class StreamSchedule {
  private final int streamId;

  /** For number {@code n}, a time at which neither it nor a later number had been published. */
  private final NavigableMap<Integer, Long> unpublishedAtMs = new TreeMap<>();

  private Timeline.@Nullable Stream grid;
  private boolean gridSigned;
  private int latestNumber = -1;
  private long knownAtMs;

  StreamSchedule(int streamId) {
    this.streamId = streamId;
  }

  /** Adds a timeline that is newer than all earlier ones. */
  void addTimeline(Timeline timeline) {
    Timeline.Stream stream = timeline.findStream(streamId);
    if (stream != null && (stream.latestNumber() >= latestNumber || !gridSigned)) {
      grid = stream;
      gridSigned = true;
    }
    addLatest(stream == null ? -1 : stream.latestNumber(), timeline.timeMs());
  }

  /**
   * Adds a live manifest. Its capture time stands in for the schedule until a timeline arrives, and
   * moves the schedule if the segment was published ahead of it.
   */
  void addManifest(Manifest manifest, int segmentMs, int playoutDelayMs) {
    int number = manifest.segment().number();
    long publishedAtMs = manifest.deadlineMs() - playoutDelayMs;
    if (number >= latestNumber
        && (grid == null || !gridSigned || publishedAtMs < grid.getScheduledEndMs(number))) {
      long epochMs = manifest.capturedAtMs() - (number + 1L) * segmentMs;
      grid = new Timeline.Stream(streamId, number, manifest.last(), epochMs, segmentMs);
    }
    addLatest(number, publishedAtMs);
  }

  private void addLatest(int number, long timeMs) {
    unpublishedAtMs.merge(number + 1, timeMs, Math::max);
    if (number >= latestNumber) {
      latestNumber = number;
      knownAtMs = Math.max(knownAtMs, timeMs);
    }
  }

  /** Forgets what concerns only numbers below {@code number}. */
  void discardBefore(int number) {
    Integer floor = unpublishedAtMs.floorKey(number);
    if (floor != null) {
      unpublishedAtMs.headMap(floor).clear();
    }
  }

  /** Returns the highest number that is known to be published, or -1. */
  int getLatestNumber() {
    return latestNumber;
  }

  /** Returns the newest time at which {@link #getLatestNumber} is known to have been the latest. */
  long getKnownAtMs() {
    return knownAtMs;
  }

  /** Returns whether the stream has a schedule, which its first published segment fixes. */
  boolean hasGrid() {
    return grid != null;
  }

  /** Returns the number whose capture interval contains {@code timeMs}; 0 without a schedule. */
  int getNumberAt(long timeMs) {
    return grid == null ? 0 : grid.getNumberAt(timeMs);
  }

  /** Returns how many numbers can have a deadline within {@code durationMs}. */
  int countNumbersIn(int durationMs) {
    return grid == null ? 1 : 1 + durationMs / grid.segmentMs();
  }

  /** Returns a lower bound on the publication time of {@code number}. */
  long getEarliestPublicationMs(int number) {
    Map.Entry<Integer, Long> bound = unpublishedAtMs.floorEntry(number);
    return Math.max(
        bound == null ? 0 : bound.getValue(), grid == null ? 0 : grid.getScheduledEndMs(number));
  }
}
