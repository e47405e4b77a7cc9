package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.gareplay.cli.TestDeployment.Result;
import org.gareplay.server.api.TimedRecordings;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("try") // The commands reach each server through its port.
class OperatorCommandTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private Path data;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = new TestDeployment(directory);
    data = directory.resolve("data");
  }

  @Test
  void shouldCutAMomentWithAnEditorsTokenThatCannotRotateKeys() throws Exception {
    try (OriginServer server = deployment.startOrigin(data)) {
      Instant at =
          TimedRecordings.publishTwoCameras(
              VenueFile.readFile(directory.resolve("venue.json")),
              new KeyDirectory(directory.resolve("keys")),
              directory);
      String editor = addOperator("feed", "editor");

      assertThat(
              runSuccessfully(
                  "moment",
                  editor,
                  "--at=" + at,
                  "--before-s=2",
                  "--after-s=0.5",
                  "--title=1:0",
                  "--streams=goal,main"))
          .hasLineCount(1)
          .containsSubsequence("\"title\":\"1:0\"", "\"duration_ms\":2500", "\"goal\"", "\"main\"");
      String name = Json.MAPPER.readTree(runSuccessfully("clip", "list")).path("name").asText();
      for (int angle = 0; angle < 3; angle++) {
        deployment.runCommand(
            "export",
            "--clip=" + name,
            "--angle=" + angle,
            directory.resolve(angle + ".mp4").toString());
      }
      assertThat(Files.mismatch(directory.resolve("0.mp4"), directory.resolve("1.mp4")))
          .isPositive();
      assertThat(directory.resolve("2.mp4")).doesNotExist();
      Result rotation = deployment.runCommand("rotate-key", editor);
      assertThat(rotation.exitCode()).isEqualTo(2);
      assertThat(rotation.error()).contains("needs the role admin");
      assertThat(deployment.runCommand("operator", "add", "feed", "--role=admin").error())
          .contains("already exists");
      assertThat(deployment.runCommand("operator", "remove", "nobody").error())
          .contains("does not exist");
      assertThat(runSuccessfully("operator", "audit"))
          .hasLineCount(2)
          .containsSubsequence("\"feed\",\"action\":\"cut_moment\"", "\"add_operator\"");
    }
  }

  @Test
  void shouldKeepAccountsAndRemovalsThroughNewMatchesAndARestore() throws Exception {
    String backup = directory.resolve("backup").toString();
    String keys = "--keys=" + directory.resolve("keys");
    String kept;
    String removed;
    try (OriginServer server = deployment.startOrigin(data)) {
      kept = addOperator("kept", "viewer");
      removed = addOperator("removed", "admin");
    }
    runPlainCommand("match", "backup", keys, "--data=" + data, backup);
    runPlainCommand("match", "new", data.toString());
    try (OriginServer server = deployment.startOrigin(data)) {
      runSuccessfully("operator", "remove", "removed", removed);
      addOperator("later", "editor");
    }
    // The next name of the old directory must differ, and names have a resolution of one second.
    Path moved = Files.move(data, directory.resolve("moved"));
    runPlainCommand("match", "new", "--reset-access", moved.toString());
    runPlainCommand("match", "restore", keys, backup, "--data=" + moved);

    try (OriginServer server = deployment.startOrigin(moved)) {
      assertThat(runSuccessfully("operator", "list")).hasLineCount(2).contains("kept", "later");
      runSuccessfully("operator", "confirm", "kept");
      runSuccessfully("clip", "list", kept);
      assertThat(deployment.runCommand("clip", "list", removed).error())
          .contains("has been removed");
    }
    Path empty = directory.resolve("empty");
    runPlainCommand("match", "restore", keys, backup, "--data=" + empty);
    try (OriginServer server = deployment.startOrigin(empty)) {
      assertSuspended(removed);
      assertSuspended(kept);
      runSuccessfully("operator", "confirm", "kept");
      runSuccessfully("clip", "list", kept);
      assertThat(runSuccessfully("operator", "list"))
          .containsSubsequence("kept", "removed", "\"suspended\":true")
          .containsOnlyOnce("suspended");
    }
    runPlainCommand("match", "new", empty.toString());
    try (OriginServer server = deployment.startOrigin(empty)) {
      assertSuspended(removed);
      runSuccessfully("clip", "list", kept);
    }
    Path neverStarted = directory.resolve("never-started");
    runPlainCommand("match", "restore", keys, backup, "--data=" + neverStarted);
    runPlainCommand("match", "new", neverStarted.toString());
    try (OriginServer server = deployment.startOrigin(neverStarted)) {
      assertSuspended(removed);
    }
  }

  private void assertSuspended(String tokenOption) {
    assertThat(deployment.runCommand("clip", "list", tokenOption).error())
        .contains("is suspended", "operator confirm");
  }

  /** Returns the option that selects the new account. */
  private String addOperator(String name, String role) throws IOException {
    String output = runSuccessfully("operator", "add", name, "--role", role);
    return "--token-file=" + Files.writeString(directory.resolve(name + ".token"), output);
  }

  private String runSuccessfully(String... words) {
    return requireSuccess(deployment.runCommand(words));
  }

  private static void runPlainCommand(String... arguments) {
    requireSuccess(TestDeployment.runPlainCommand(arguments));
  }

  private static String requireSuccess(Result result) {
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output();
  }
}
