package org.gareplay.protocol.edge.session;

import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Timeline;

/**
 * Measures the time in which the origin publishes nothing of one camera, which is stopped or
 * overdue. Phones have no outcomes for it. A camera that has ended normally has no outage.
 */
final class CameraOutages {
  /** A camera has stalled when its next segment is overdue by this much. */
  private static final long STALL_MS = 3000;

  /** Phones skip on schedule during a longer silence of the origin, and report that themselves. */
  private static final long MAX_TIMELINE_INTERVAL_MS = 10L * Timeline.INTERVAL_MS;

  private Directory.Entry entry;
  private boolean running;
  private int latestNumber = -1;

  /** When the next segment is due. */
  private long dueAtMs;

  private long confirmedAtMs;

  /** The time since {@link #dueAtMs} that timelines have confirmed, and that is not yet summed. */
  private long overdueMs;

  private boolean summing;
  private long totalMs;

  CameraOutages(Directory.Entry entry) {
    this.entry = entry;
  }

  Directory.Entry getEntry() {
    return entry;
  }

  void setEntry(Directory.Entry update) {
    entry = update;
  }

  /** Adds the camera's newest manifest. */
  void addManifest(Manifest manifest, long signedAtMs) {
    // A shorter gap than a stall is an outage only if it has left numbers unused.
    long unusedCount = manifest.segment().number() - manifest.previousNumber() - 1L;
    if (latestNumber >= 0) {
      totalMs += Math.min(overdueMs, unusedCount * entry.format().segmentMs());
    }
    latestNumber = manifest.segment().number();
    running = !manifest.last();
    dueAtMs = signedAtMs + entry.format().segmentMs();
    overdueMs = 0;
    summing = false;
  }

  void addTimeline(long timeMs) {
    if (running && timeMs - confirmedAtMs <= MAX_TIMELINE_INTERVAL_MS) {
      overdueMs += Math.max(0, timeMs - Math.max(confirmedAtMs, dueAtMs));
    }
    confirmedAtMs = Math.max(confirmedAtMs, timeMs);
    summing |= overdueMs > STALL_MS;
    if (summing) {
      totalMs += overdueMs;
      overdueMs = 0;
    }
  }

  boolean isStalled(long nowMs) {
    return running && nowMs - dueAtMs > STALL_MS;
  }

  /** Returns the sum of all outages so far. */
  long getTotalMs() {
    return totalMs;
  }
}
