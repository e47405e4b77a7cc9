package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusCommandTest {
  @TempDir Path directory;

  @Test
  void shouldNeedOnlyTheMonitorToken() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    try (OriginServer server = deployment.startOrigin(directory.resolve("data"))) {
      Files.delete(directory.resolve("keys/admin.token"));
      assertThat(deployment.runCommand("status", "--json").output())
          .contains(server.getReplica().getStatus().replica().role().name());
    }
  }

  @Test
  void shouldCountMissingSegmentFiles() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    Path data = directory.resolve("data");
    try (OriginServer server = deployment.startOrigin(data)) {
      deployment.runCommand(
          "publish", "--built-in", "--segments=2", "--spool=" + directory.resolve("spool"));
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(2);
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(data, "segment-*")) {
      Files.delete(files.iterator().next());
    }
    try (OriginServer server = deployment.startOrigin(data)) {
      assertThat(server.getReplica().getStatus().replica().missingFileCount()).isOne();
      assertThat(deployment.runCommand("status").output())
          .contains("1 segment file(s) are missing");
    }
  }
}
