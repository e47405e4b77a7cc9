package org.gareplay.server.origin.service;

import java.util.List;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.origin.state.DropDetector;

/** The cameras' video that was not saved. */
public record IngestStatus(
    List<DropDetector.DroppedVideo> dropped, List<WithheldSegments> withheld) {
  public static final IngestStatus NONE = new IngestStatus(List.of(), List.of());

  public long sumDroppedMs() {
    return dropped.stream().mapToLong(DropDetector.DroppedVideo::totalMs).sum();
  }

  public long sumRecentlyDroppedMs() {
    return dropped.stream().mapToLong(DropDetector.DroppedVideo::recentMs).sum();
  }

  public long countWithheldSegments() {
    return withheld.stream().mapToLong(WithheldSegments::segmentCount).sum();
  }
}
