package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.cli.TestDeployment.runPlainCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MatchCommandTest {
  @TempDir Path directory;

  @Test
  void shouldBackUpReplaceAndRestoreAMatchBehindASymbolicLink() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    Path data =
        Files.createSymbolicLink(
            directory.resolve("data"), Files.createDirectory(directory.resolve("disk")));
    String spool = directory.resolve("spool").toString();
    String backup = directory.resolve("backup").toString();
    String keys = "--keys=" + directory.resolve("keys");
    try (OriginServer server = deployment.startOrigin(data)) {
      deployment.runCommand(
          "publish", "--built-in", "--segment-ms=200", "--segments=2", "--spool", spool);
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(2);
    }

    String summary = runPlainCommand("match", "backup", keys, "--data=" + data, backup).output();
    assertThat(summary).contains("\"segment_count\":2");
    assertThat(runPlainCommand("match", "verify", keys, backup).output()).isEqualTo(summary);
    assertThat(runPlainCommand("match", "new", data.toString(), spool).output())
        .hasLineCount(2)
        .contains("disk.until-", "spool.until-");
    assertThat(data).isSymbolicLink().isEmptyDirectory();
    TestDeployment.Result restore =
        runPlainCommand("match", "restore", keys, "--data=" + data, backup);
    assertThat(restore.output()).isEqualTo(summary);
    assertThat(restore.error()).contains("'ticket revoke'", "'operator remove'");

    try (OriginServer server = deployment.startOrigin(data)) {
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(2);
    }
  }

  @Test
  void shouldKeepTheOperatorsFilesInTheDataDirectory() throws Exception {
    Path file = Files.createDirectories(directory.resolve("data/tmp")).resolve("notes.txt");
    Files.createFile(file);
    new TestDeployment(directory).startOrigin(directory.resolve("data")).close();
    assertThat(file).exists();
  }
}
