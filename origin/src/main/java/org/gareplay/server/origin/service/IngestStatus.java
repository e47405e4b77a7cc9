package org.gareplay.server.origin.service;

import java.util.List;
import org.gareplay.server.origin.state.DropDetector;

/**
 * The cameras' video that was not saved.
 *
 * @param withheld only the leader lists these
 */
public record IngestStatus(
    List<DropDetector.DroppedVideo> dropped, List<WithheldSegments> withheld) {
  public static final IngestStatus NONE = new IngestStatus(List.of(), List.of());

  /** The segments that wait for an operator's decision in the spool at {@code HOST:PATH}. */
  public record WithheldSegments(String stream, String spool, int segmentCount) {}

  public long sumDroppedMs() {
    return dropped.stream().mapToLong(DropDetector.DroppedVideo::totalMs).sum();
  }

  public long countWithheldSegments() {
    return withheld.stream().mapToLong(WithheldSegments::segmentCount).sum();
  }
}
