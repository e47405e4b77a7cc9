package org.gareplay.protocol.phone.playout;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Timeline;
import org.jspecify.annotations.Nullable;

/** What signed records prove about the publication times of one live stream, in match time. */
final class StreamSchedule {
  /** Half of the fewest numbers that a change to longer segments leaves unused. */
  private static final int MIN_RESERVED_COUNT =
      Timeline.MAX_AGE_MS / StreamFormat.MAX_SEGMENT_MS / 2;

  private final int streamId;

  /** For number {@code n}, a time at which neither it nor a later number had been published. */
  private final StepFunction unpublishedAtMs = new StepFunction();

  /** By its first number, the exclusive end of each range of reserved numbers. */
  private final StepFunction reservedEndNumbers = new StepFunction();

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
      stream.gaps().forEach(gap -> addGap(gap.previousNumber(), gap.nextNumber()));
      gridSigned = true;
    }
    addLatest(stream == null ? -1 : stream.latestNumber(), timeline.timeMs());
  }

  /**
   * Adds a live manifest. Its capture time stands in for the schedule until a timeline arrives, and
   * moves the schedule if the segment was published ahead of it. A manifest beyond a gap of unknown
   * extent has no effect, because only a timeline shows which numbers before it are unused.
   */
  void addManifest(Manifest manifest, int segmentMs, int playoutDelayMs) {
    int number = manifest.segment().number();
    long publishedAtMs = manifest.deadlineMs() - playoutDelayMs;
    if (followsReservedNumbers(manifest.previousNumber(), publishedAtMs)) {
      return;
    }
    boolean followsGap = followsReservedNumbers(number, publishedAtMs);
    if (followsGap) {
      addGap(manifest.previousNumber(), number);
    }
    if (number >= latestNumber
        && (grid == null || !gridSigned || publishedAtMs < grid.getScheduledEndMs(number))) {
      // The directory with a longer duration may still be missing.
      int intervalMs =
          followsGap || !gridSigned ? Math.max(segmentMs, manifest.durationMs()) : segmentMs;
      long epochMs = manifest.capturedAtMs() - (number + 1L) * intervalMs;
      grid = new Timeline.Stream(streamId, number, manifest.last(), epochMs, intervalMs);
    }
    addLatest(number, publishedAtMs);
  }

  /** Returns whether {@code number}, published by {@code timeMs}, is far ahead of the schedule. */
  boolean followsReservedNumbers(int number, long timeMs) {
    return grid != null && number - grid.getNumberAt(timeMs) > MIN_RESERVED_COUNT;
  }

  private void addGap(int previousNumber, int nextNumber) {
    reservedEndNumbers.putStep(previousNumber + 1, nextNumber);
  }

  /** Returns the first number from {@code number} on that is not in a known gap. */
  int getUnreservedNumber(int number) {
    return (int) Math.max(number, reservedEndNumbers.getValue(number, number));
  }

  /** Returns whether a skip of {@code number} on schedule can cost no later video. */
  boolean covers(int number) {
    return grid != null && grid.getScheduledEndMs(number) <= knownAtMs + Timeline.MAX_AGE_MS;
  }

  private void addLatest(int number, long timeMs) {
    unpublishedAtMs.raiseStep(number + 1, timeMs);
    if (number >= latestNumber) {
      latestNumber = number;
      knownAtMs = Math.max(knownAtMs, timeMs);
    }
  }

  /** Forgets what concerns only numbers below {@code number}. */
  void discardBefore(int number) {
    unpublishedAtMs.discardBefore(number);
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
    return Math.max(
        unpublishedAtMs.getValue(number, 0), grid == null ? 0 : grid.getScheduledEndMs(number));
  }
}
