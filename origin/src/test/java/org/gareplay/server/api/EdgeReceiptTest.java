package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.gareplay.server.edge.EdgeServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All servers restart after an operator's command, and no publisher holds a receipt for it. */
class EdgeReceiptTest {
  @TempDir Path directory;

  @Test
  void shouldAcceptCurrentDisksAndRefuseOldOnes() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.close();
      for (int id = 0; id < 3; id++) {
        Path copy = Files.createDirectory(directory.resolve("old-" + id));
        Files.copy(origins.getDataDirectory(id).resolve("log"), copy.resolve("log"));
      }
      origins.startServers();
      origins.waitUntilHealthy(0);
      origins.requestAsOperator(0, "POST keys/rotate");
      Path edgeDirectory = directory.resolve("edge");
      try (EdgeServer edge = startEdge(origins, edgeDirectory)) {
        LoopbackOrigins.waitUntil(() -> edge.getReport().originConnected());
      }
      origins.close();
      origins.startServers();
      try (EdgeServer edge = startEdge(origins, edgeDirectory)) {
        LoopbackOrigins.waitUntil(() -> edge.getReport().originConnected());
      }
      assertThat(isAnyOutdated(origins)).isFalse();

      origins.close();
      for (int id = 0; id < 3; id++) {
        Files.move(origins.getDataDirectory(id), directory.resolve("current-" + id));
        Files.move(directory.resolve("old-" + id), origins.getDataDirectory(id));
      }
      origins.startServers();
      try (EdgeServer edge = startEdge(origins, edgeDirectory)) {
        LoopbackOrigins.waitUntil(
            () -> isAnyOutdated(origins) || edge.getReport().originConnected());
        assertThat(isAnyOutdated(origins)).isTrue();
      }
    }
  }

  @Test
  void shouldReportALostDirectoryAndStoreTheReceiptOnceItIsUsable() throws Exception {
    Path edgeDirectory = directory.resolve("edge");
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link"), Files.createFile(directory.resolve("file")));
    Files.createSymbolicLink(edgeDirectory, Files.createDirectory(directory.resolve("first")));
    try (LoopbackOrigins origins = new LoopbackOrigins(directory);
        EdgeServer edge = startEdge(origins, edgeDirectory)) {
      Files.move(link, edgeDirectory, StandardCopyOption.ATOMIC_MOVE);
      origins.requestAsOperator(0, "POST keys/rotate");
      LoopbackOrigins.waitUntil(() -> edge.getReport().diskProblem() != null);
      LoopbackOrigins.waitUntil(() -> edge.getReport().originConnected());
      Files.delete(edgeDirectory);
      LoopbackOrigins.waitUntil(() -> edgeDirectory.resolve("receipts").toFile().length() > 0);
      LoopbackOrigins.waitUntil(() -> edge.getReport().diskProblem() == null);
    }
  }

  /** Opening a FIFO for writing blocks until it has a reader. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldRunWhileItsDiskHangs() throws Exception {
    Path lock = Files.createDirectory(directory.resolve("edge")).resolve("lock");
    assertThat(new ProcessBuilder("mkfifo", lock.toString()).start().waitFor()).isZero();
    try (LoopbackOrigins origins = new LoopbackOrigins(directory);
        EdgeServer edge = startEdge(origins, lock.getParent())) {
      assertThat(edge.getReport().diskProblem()).contains("has not answered");
      LoopbackOrigins.waitUntil(() -> edge.getReport().originConnected());
    }
  }

  private static EdgeServer startEdge(LoopbackOrigins origins, Path dataDirectory)
      throws IOException {
    return EdgeServer.start(new EdgeServer.Options(origins.venue, origins.keys, 0), dataDirectory);
  }

  private static boolean isAnyOutdated(LoopbackOrigins origins) {
    return Arrays.stream(origins.servers)
        .map(server -> String.valueOf(server.getReplica().getStatus().problem()))
        .anyMatch(problem -> problem.startsWith("the data directory is an old copy"));
  }
}
