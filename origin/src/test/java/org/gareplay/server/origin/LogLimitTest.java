package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLimitTest {
  @Test
  void shouldRefuseVideoButServeAndModerateAfterARestartAtTheLimit() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.advanceMs(3000);
      cluster.crashNode(0);
      appendEmptyEntries(cluster, 5_000_000);
      cluster.restartNode(VirtualCluster.EDGE, StartMode.NORMAL);
      cluster.restartNode(PUBLISHER, StartMode.NORMAL);
      cluster.startNode(0);

      cluster.assertPublishesNothing();
      assertThat(cluster.getProblem(0)).contains("limit of 5000000 entries");
      assertThat(cluster.edge.timelinesByArrivalUs).isNotEmpty();
      cluster.feed.fetchSegment(cluster.acknowledged.get(0).segment());
      cluster.executeCommand(0, new Command.SetStreamTitle("live", "Main")).requireOk();
      assertThat(cluster.edge.fetchedHashes).hasSize(1);
    }
  }

  /** The heap holds this log's index once, but not twice. */
  @Test
  void shouldBackUpAndRestoreWithTheHeapOfOneLog(@TempDir Path directory) throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.advanceMs(3000);
      cluster.crashNode(0);
      appendEmptyEntries(cluster, 500_000);
      Disk disk = cluster.nodes.get(0).disk;
      for (String name : disk.listFiles()) {
        Files.write(data.resolve(name), disk.readBytes(name, 0, (int) disk.getSize(name)));
      }
    }

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx80m",
                "-Xmn8m",
                "-cp",
                System.getProperty("java.class.path"),
                BackupProcess.class.getName(),
                data.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(directory.resolve("restored/log")).hasSameBinaryContentAs(data.resolve("log"));
  }

  static final class BackupProcess {
    private BackupProcess() {}

    public static void main(String[] arguments) throws IOException {
      Path data = Path.of(arguments[0]);
      Backups backups = new Backups(VirtualCluster.SIGNING_KEY);
      backups.createBackup(List.of(data), data.resolveSibling("backup"));
      backups.restoreBackup(data.resolveSibling("backup"), data.resolveSibling("restored"));
    }
  }

  private static void appendEmptyEntries(VirtualCluster cluster, int lastIndex) {
    ReplicaStatus status = cluster.getOrigin(0).getStatus().replica();
    WireWriter frames = new WireWriter();
    for (int index = (int) status.appliedIndex() + 1; index <= lastIndex; index++) {
      // Version, durable size and type; position and commit index; no attachment and no payload.
      WireWriter record = new WireWriter().writeInt8(1).writeInt64(0).writeInt8(2);
      record
          .writeInt32(status.term())
          .writeInt32(index)
          .writeInt32(index - 1)
          .writeInt8(0)
          .writeInt32(0);
      frames.writeBytes(Frames.encodeFrame(record.toByteArray()));
    }
    cluster.nodes.get(0).disk.appendBytes("log", frames.toByteArray());
  }
}
