package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.cli.TestDeployment.runPlainCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.storage.ReadOnlyDisk;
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
    assertThat(data).isSymbolicLink();
    // Without this marker, the next match would publish a spool that missed the command.
    assertThat(data.toFile().list()).containsExactly("new-match");
    TestDeployment.Result restore =
        runPlainCommand("match", "restore", keys, "--data=" + data, backup);
    assertThat(restore.output()).isEqualTo(summary);
    assertThat(restore.error()).contains("'ticket revoke'", "'operator remove'");

    try (OriginServer server = deployment.startOrigin(data)) {
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(2);
    }
  }

  @Test
  void shouldRepeatTheRevocationsAndWithdrawalsThatFollowedTheBackup() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    Path data = directory.resolve("data");
    String keys = "--keys=" + directory.resolve("keys");
    Path seats = Files.writeString(directory.resolve("seats.csv"), "block,seat\n0,1\n0,2\n");
    try (OriginServer unused = deployment.startOrigin(data)) {
      deployment.runCommand("publish", "--built-in", "--segment-ms=200", "--segments=2");
      deployment.runCommand("clip", "cut", "--first=0", "--last=0", "--name=foul");
      deployment.runCommand("clip", "cut", "--first=0", "--last=1", "--name=goal");
      deployment.runCommand("ticket", "issue", "--seats=" + seats, directory + "/tickets.csv");
    }
    runPlainCommand("match", "backup", keys, "--data=" + data, directory + "/backup");
    try (OriginServer unused = deployment.startOrigin(data)) {
      deployment.runCommand("clip", "withdraw", "foul");
      deployment.runCommand("ticket", "revoke", "--block=0", "--seat=1");
    }
    runPlainCommand("match", "new", data.toString());

    runPlainCommand("match", "restore", keys, "--data=" + data, directory + "/backup");

    try (OriginServer server = deployment.startOrigin(data)) {
      assertThat(deployment.runCommand("ticket", "status").output())
          .contains("\"revocation_count\":2");
      assertThat(List.of("foul", "goal"))
          .map(name -> getClipState(server, name))
          .containsExactly(Clip.State.WITHDRAWN, Clip.State.PUBLISHED);
    }
    assertThat(CarriedAccess.collectRestrictions(new ReadOnlyDisk(data)).seasonPhoneIds())
        .isEmpty();
  }

  @Test
  void shouldNotWithdrawAClipThatOnlySharesItsNameWithOneOfAnotherRestore() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    Path data = directory.resolve("data");
    String keys = "--keys=" + directory.resolve("keys");
    try (OriginServer unused = deployment.startOrigin(data)) {
      deployment.runCommand("publish", "--built-in", "--segment-ms=200", "--segments=2");
    }
    runPlainCommand("match", "backup", keys, "--data=" + data, directory + "/first");
    try (OriginServer unused = deployment.startOrigin(data)) {
      deployment.runCommand("clip", "cut", "--first=0", "--last=1", "--name=goal");
      deployment.runCommand("clip", "withdraw", "goal");
    }
    Files.move(data, directory.resolve("data.until-1"));
    runPlainCommand("match", "restore", keys, "--data=" + data, directory + "/first");
    try (OriginServer unused = deployment.startOrigin(data)) {
      deployment.runCommand("clip", "cut", "--first=0", "--last=1", "--name=goal");
    }
    runPlainCommand("match", "backup", keys, "--data=" + data, directory + "/second");
    Files.move(data, directory.resolve("data.until-2"));

    runPlainCommand("match", "restore", keys, "--data=" + data, directory + "/second");

    try (OriginServer server = deployment.startOrigin(data)) {
      assertThat(getClipState(server, "goal")).isEqualTo(Clip.State.PUBLISHED);
    }
  }

  private static Clip.State getClipState(OriginServer server, String name) {
    return server.getReplica().queryMatch(match -> match.getCatalogue().getClip(name).state());
  }

  @Test
  void shouldKeepTheOperatorsFilesInTheDataDirectory() throws Exception {
    Path file = Files.createDirectories(directory.resolve("data/tmp")).resolve("notes.txt");
    Files.createFile(file);
    new TestDeployment(directory).startOrigin(directory.resolve("data")).close();
    assertThat(file).exists();
  }
}
