package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.gareplay.cli.TestDeployment.Result;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpoolCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"publish, 2", "discard, 1"})
  void shouldResolveTheWithheldSegmentsThatStatusCounts(String verb, int expectedCount)
      throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    Path data = directory.resolve("data");
    try (OriginServer server = deployment.startOrigin(data)) {
      deployment.runCommand("publish", "--built-in", "--segments=1");
      deployment.runCommand("stream", "stop", "live");
      assertThat(server.getReplica().getStatus().segmentCount()).isOne();
    }
    deployment.runCommand("publish", "--built-in", "--segments=1", "--drain-timeout-s=1");
    try (OriginServer server = deployment.startOrigin(data)) {
      Result drained = deployment.runCommand("publish", "--drain");
      String spool = directory.toRealPath().resolve("spool/live").toString();
      assertThat(drained.exitCode()).isEqualTo(2);
      assertThat(drained.error()).contains("1 segment(s) are withheld in " + spool);
      assertThat(deployment.runCommand("status").output())
          .contains("stream live: 1 segment(s) are withheld in", spool);

      String location = server.getReplica().getStatus().ingest().withheld().get(0).spool();
      assertThat(deployment.runCommand("spool", "forget", location).exitCode()).isZero();
      assertThat(deployment.runCommand("status").output()).doesNotContain("withheld");
      deployment.runCommand("publish", "--drain");
      assertThat(deployment.runCommand("status").output()).contains(location);

      deployment.runCommand("stream", "resume", "live");
      Result resolved = deployment.runCommand("spool", verb);

      assertThat(resolved.exitCode()).as(resolved.error()).isZero();
      assertThat(resolved.output()).hasLineCount(1);
      assertThat(deployment.runCommand("status").output()).doesNotContain("withheld");
      assertThat(deployment.runCommand("publish", "--drain").exitCode()).isZero();
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(expectedCount);
    }
  }
}
