package org.gareplay.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.origin.service.IngestStatus;
import org.gareplay.server.origin.state.DropDetector.DroppedVideo;
import org.gareplay.server.replication.ReplicaStatus;
import org.junit.jupiter.api.Test;

class IngestProblemsTest {
  @Test
  void shouldWarnOnlyOfRecentDrops() {
    IngestStatus ingest =
        new IngestStatus(
            List.of(new DroppedVideo("live", 2500, 9000), new DroppedVideo("goal", 0, 4000)),
            List.of());
    ReplicaStatus replica =
        new ReplicaStatus(
            0,
            ReplicaStatus.Role.LEADER,
            0,
            1,
            1,
            List.of(),
            0,
            0,
            1L << 40,
            1 << 30,
            Integer.MAX_VALUE,
            0);
    OriginStatus origin =
        new OriginStatus(replica, null, 0, 0, 0, 0, 0, 0, List.of(), List.of(), ingest);
    DeploymentStatus status =
        new DeploymentStatus(
            List.of(new DeploymentStatus.Node<>(0, URI.create("http://localhost"), origin, null)),
            List.of());

    assertThat(ProblemRules.listWarnings(status, List.of(), List.of()))
        .singleElement()
        .asString()
        .startsWith("stream live: 2.5 s of live video or sound were dropped");
  }
}
