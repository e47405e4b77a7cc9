package org.gareplay.server.dashboard;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.origin.state.DropDetector;
import org.gareplay.server.replication.ReplicaStatus;

/** Describes the cameras' video that was dropped or withheld. */
final class IngestProblems {
  private IngestProblems() {}

  static List<String> listProblems(List<DeploymentStatus.Node<OriginStatus>> origins) {
    return origins.stream()
        .map(DeploymentStatus.Node::report)
        .filter(Objects::nonNull)
        .filter(origin -> origin.replica().role() == ReplicaStatus.Role.LEADER)
        .map(OriginStatus::ingest)
        .flatMap(
            ingest ->
                Stream.concat(
                    ingest.dropped().stream()
                        .filter(video -> video.recentMs() > 0)
                        .map(IngestProblems::describeDrop),
                    ingest.withheld().stream().map(IngestProblems::describeWithheld)))
        .distinct()
        .toList();
  }

  private static String describeDrop(DropDetector.DroppedVideo video) {
    return String.format(
        Locale.ROOT,
        "stream %s: %.1f s of live video or sound were dropped recently; check the publisher's log, load and input",
        video.stream(),
        video.recentMs() / 1000.0);
  }

  private static String describeWithheld(WithheldSegments segments) {
    if (segments.spool().equals(WithheldSegments.REPLICATED)) {
      return "stream %1$s: %2$d segment(s) are withheld; run 'spool publish --stream %1$s' or 'spool discard --stream %1$s'"
          .formatted(segments.stream(), segments.segmentCount());
    }
    return "stream %s: %d segment(s) are withheld in %s; run 'spool publish' or 'spool discard' there"
        .formatted(segments.stream(), segments.segmentCount(), segments.spool());
  }
}
