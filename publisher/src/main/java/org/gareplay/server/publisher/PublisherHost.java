package org.gareplay.server.publisher;

import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.feed.OriginTransport;
import org.gareplay.server.message.OriginMessage;

/** The facilities that a {@link Publisher} uses. No method blocks or calls back. */
public interface PublisherHost extends OriginTransport {
  /**
   * Asks for {@code Disk.completeSync}, then {@link Publisher#onDiskSynced}. One runs at a time.
   */
  void requestDiskSync();

  /** Returns how far the wall clock is ahead of the monotonic clock. */
  default long getWallClockOffsetUs() {
    return 0;
  }

  /** Reports that a segment is durable on a majority of the replicas. */
  default void onAcknowledged(Manifest manifest) {}

  /** Reports a refusal, and what the publisher does with the segment. */
  default void onRefused(String reason, OriginMessage.Refusal.Action action) {}
}
