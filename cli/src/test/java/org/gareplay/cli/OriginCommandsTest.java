package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.cli.TestDeployment.Result;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the operator's commands against one replica. */
class OriginCommandsTest {
  @TempDir static Path directory;
  private static TestDeployment deployment;

  @BeforeAll
  static void createDeployment() throws IOException {
    deployment = new TestDeployment(directory);
  }

  @Test
  void shouldSpoolWhileTheOriginIsDownAndManageClipsOnceItIsUp() throws Exception {
    String spool = directory.resolve("spool").toString();
    Result offline =
        deployment.runCommand(
            "publish", "--built-in", "--segments=1", "--drain-timeout-s=1", "--spool", spool);
    assertThat(offline.exitCode()).isEqualTo(2);
    assertThat(offline.error()).contains("they stay in " + spool);

    try (OriginServer server = deployment.startOrigin(directory.resolve("data"))) {
      Result drained = deployment.runCommand("publish", "--drain", "--spool", spool);
      Manifest manifest =
          server
              .getReplica()
              .queryMatch(
                  match ->
                      match.readManifest(new SegmentId(match.getStream("live").streamId(), 0)));
      assertThat(drained.output()).hasLineCount(1).contains(manifest.sha256().toString());

      Result shortSegments =
          deployment.runCommand(
              "publish",
              "--built-in",
              "--stream=short",
              "--segment-ms=200",
              "--gop-ms=1000",
              "--segments=6",
              "--spool",
              spool + "-short");
      assertThat(shortSegments.output()).hasLineCount(6).contains("\"duration_ms\":200");
      StreamFormat format =
          server.getReplica().queryMatch(match -> match.getStream("short").format());
      assertThat(format)
          .isEqualTo(
              new StreamFormat(200, 1000, List.of(4000, 3200, 2400, 1600, 1200, 800, 600, 400)));

      assertThat(
              deployment
                  .runCommand("clip", "cut", "--name", "goal", "--title", "1:0 & \"more\"")
                  .output())
          .contains("1:0 & \\\"more\\\"");
      assertThat(deployment.runCommand("stream", "rename", "short", "Behind the goal").output())
          .contains("\"title\":\"Behind the goal\"");
      // The title's clock starts with the first picture of "live". The in point is 50 ms into a
      // segment.
      long inSeconds =
          Math.round(
              (readCaptureStartMs(server, "short", 1) + 50 - readCaptureStartMs(server, "live", 0))
                  / 1000.0);
      assertThat(
              deployment
                  .runCommand("clip", "cut", "--stream=short", "--in-ms=250", "--out-ms=900")
                  .output())
          .contains(
              "\"duration_ms\":650",
              "\"title\":\"Behind the goal at %d:%02d\"".formatted(inSeconds / 60, inSeconds % 60));
      assertThat(deployment.runCommand("clip", "rename", "goal", "2:0").output())
          .contains("\"title\":\"2:0\"");
      assertThat(deployment.runCommand("clip", "pin", "goal").output())
          .contains("\"rank\":\"pinned\"");
      assertThat(deployment.runCommand("clip", "unpin", "goal").output())
          .contains("\"rank\":\"official\"");
      assertThat(deployment.runCommand("clip", "withdraw", "goal").exitCode()).isZero();
      assertThat(deployment.runCommand("clip", "list", "--state", "withdrawn").output())
          .hasLineCount(1)
          .contains("goal");
      assertThat(deployment.runCommand("clip", "approve", "goal").error())
          .contains("was withdrawn (HTTP 409)");
      assertThat(
              deployment
                  .runCommand("clip", "upload", directory.resolve("venue.json").toString())
                  .error())
          .contains("HTTP 422");
      assertThat(deployment.runCommand("stream", "rank", "live").exitCode()).isZero();
      assertThat(deployment.runCommand("stream", "remove", "live").error())
          .contains("must be stopped");
      assertThat(deployment.runCommand("stream", "stop", "live").output())
          .contains("\"stopped\":true");
      Result discarded =
          deployment.runCommand("publish", "--built-in", "--segments=2", "--spool", spool);
      assertThat(discarded.exitCode()).isEqualTo(2);
      assertThat(discarded.error()).contains("discarded segments: 2 (an operator stopped stream");
      assertThat(deployment.runCommand("rotate-key").output()).contains("\"key_index\":1");
      assertThat(
              deployment
                  .runCommand("origin", "--data", directory.resolve("other").toString())
                  .error())
          .contains("in use");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "publish, exactly one of",
    "publish --built-in --mbps 99, --mbps",
    "publish --built-in --segment-ms 300, --segment-ms",
    "publish --built-in --gop-ms 500, --gop-ms",
    "publish --built-in --renditions-mbps 5, --renditions-mbps",
    "publish tcp://127.0.0.1:1 --backup absent.png, absent.png",
    "publish --listen rtsp://127.0.0.1:1, --listen needs an rtmp://",
    "publish --built-in --stream ../a, stream name",
    "origin --id 3 --data unused, replica id is 3",
    "clip list, no origin replica is usable"
  })
  void shouldReportBadInputInOneLine(String command, String expectedError) {
    Result result = deployment.runCommand(command.split(" ", -1));
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).hasLineCount(1).contains(expectedError);
  }

  private static long readCaptureStartMs(OriginServer server, String stream, int segmentIndex)
      throws Exception {
    SavedSegment segment =
        server
            .getReplica()
            .queryMatch(
                match ->
                    match.readDescription(
                        new SegmentId(
                            match.getStream(stream).streamId(),
                            match.getIndexByName(stream).getNumber(segmentIndex))));
    return segment.capturedAtMs() - segment.timing().delayMs() - segment.durationMs();
  }
}
