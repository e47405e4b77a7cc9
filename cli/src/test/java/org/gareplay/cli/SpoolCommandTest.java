package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.cli.TestDeployment.Result;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.runtime.OriginReplica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
      assertThat(deployment.runCommand("spool", "forget", location + "x").exitCode()).isEqualTo(2);
      String token = verb.equals("publish") ? "admin.token" : "publisher.token";
      assertThat(runWithToken(token, "spool", "forget", location).exitCode()).isZero();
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

  @Test
  void shouldRefuseToDrainASpoolThatDoesNotExist() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    for (String option : List.of("--stream=mistyped", "--spool=" + directory)) {
      Result drained = deployment.runCommand("publish", "--drain", option);

      assertThat(drained.exitCode()).isEqualTo(2);
      assertThat(drained.error()).contains("does not exist");
    }
    assertThat(directory.resolve("spool")).doesNotExist();
  }

  /** The offsets lie in the first chunk's length, in that chunk, and in the last chunk. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, -1})
  void shouldReportTheVideoOfACorruptSpoolFile(int offset) throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    deployment.runCommand(
        "publish", "--built-in", "--segment-ms=400", "--segments=1", "--drain-timeout-s=1");
    Path file = directory.resolve("spool/live/0000000000000000.spool");
    byte[] bytes = Files.readAllBytes(file);
    bytes[Math.floorMod(offset, bytes.length)] ^= 1;
    Files.write(file, bytes);
    try (OriginServer server = deployment.startOrigin(directory.resolve("data"))) {
      Result drained = deployment.runCommand("publish", "--drain");

      assertThat(drained.exitCode()).isEqualTo(2);
      assertThat(drained.error()).contains("1 (the spool file was torn or corrupt)");
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(offset < 0 ? 1 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"publish, 1", "discard, 0", "withdraw, 0"})
  void shouldResolveTheWithheldSegmentsOfAFansCamera(String verb, int expectedCount)
      throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    String name = "fan-00123456789";
    Path spool = directory.resolve("source");
    deployment.runCommand(
        "publish",
        "--built-in",
        "--segments=1",
        "--drain-timeout-s=1",
        "--stream=" + name,
        "--spool=" + spool);
    byte[] file = Files.readAllBytes(spool.resolve("0000000000000000.spool"));
    try (OriginServer server = deployment.startOrigin(directory.resolve("data"))) {
      OriginReplica replica = server.getReplica();
      Clip feed =
          new Clip(name, "Fan", Clip.Kind.FAN_FEED, Clip.State.PENDING, 1, 0, Clip.Content.NONE);
      replica.executeCommand(new Command.AddClip(feed.withFeed(new Clip.Feed(0, ""))));
      replica.executeCommand(new Command.ModerateClip(name, /* approved= */ true));
      replica.executeCommand(
          new Command.ChangeRecording(
              new RecordingChange.Withhold(name, WithheldFiles.parseToken(file), file.length),
              Command.ChangeRecording.ANY_HOST,
              file));
      assertThat(deployment.runCommand("status").output())
          .contains("spool publish --stream " + name);

      Result resolved =
          verb.equals("withdraw")
              ? runWithToken("admin.token", "clip", verb, name)
              : runWithToken("admin.token", "spool", verb, "--stream=" + name);

      assertThat(resolved.exitCode()).as(resolved.error()).isZero();
      assertThat(deployment.runCommand("status").output()).doesNotContain("withheld");
      assertThat(replica.getStatus().segmentCount()).isEqualTo(expectedCount);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void shouldLeaveASpoolThatRootDrainsToItsOwner() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    deployment.runCommand("publish", "--built-in", "--segments=1", "--drain-timeout-s=1");
    Path spool = directory.resolve("spool/live");
    Files.setAttribute(spool, "unix:uid", 4321);
    try (OriginServer server = deployment.startOrigin(directory.resolve("data"))) {
      deployment.runCommand("publish", "--drain");
      assertThat(server.getReplica().getStatus().segmentCount()).isOne();
    }

    for (String name : List.of("receipts", "last-run")) {
      assertThat(Files.getAttribute(spool.resolve(name), "unix:uid")).isEqualTo(4321);
    }
  }

  /** Runs a command on a host that has only one token. */
  private Result runWithToken(String tokenFile, String... words) throws IOException {
    Path keys = Files.createTempDirectory(directory, "keys");
    for (String name : List.of("ca.crt", tokenFile)) {
      Files.copy(directory.resolve("keys").resolve(name), keys.resolve(name));
    }
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.addAll(List.of("--venue=" + directory.resolve("venue.json"), "--keys=" + keys));
    return TestDeployment.runPlainCommand(arguments.toArray(String[]::new));
  }
}
