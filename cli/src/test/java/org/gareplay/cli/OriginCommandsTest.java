package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.api.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the operator's commands against one replica. The host name makes every link use TLS. */
class OriginCommandsTest {
  private record Result(int exitCode, String output, String error) {}

  @TempDir static Path directory;
  private static OriginOptions options;

  @BeforeAll
  static void createDeployment() throws IOException {
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of("localhost"));
    try (ServerSocket messageSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket httpSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      VenueFile venue =
          new VenueFile(
              1,
              new VenueFile.Radio(20, 54, 15),
              new VenueFile.Tower(1, 100, 25),
              List.of(
                  new VenueFile.Node(
                      "localhost", messageSocket.getLocalPort(), httpSocket.getLocalPort())),
              List.of(new VenueFile.Node("localhost", 0, 0)),
              List.of(new VenueFile.Block(0, 0, 0)));
      venue.writeFile(directory.resolve("venue.json"));
      options =
          new OriginOptions(
              venue,
              keys,
              0,
              directory.resolve("data"),
              2000,
              StartMode.NORMAL,
              OriginOptions.Hooks.NONE);
    }
  }

  @Test
  void shouldSpoolWhileTheOriginIsDownAndManageClipsOnceItIsUp() throws IOException {
    String spool = directory.resolve("spool").toString();
    Result offline =
        runCommand(
            "publish", "--built-in", "--segments=1", "--drain-timeout-s=1", "--spool", spool);
    assertThat(offline.exitCode).isEqualTo(2);
    assertThat(offline.error).contains("they stay in " + spool);

    try (OriginServer server = OriginServer.start(options)) {
      Result drained = runCommand("publish", "--drain", "--spool", spool);
      Manifest manifest =
          server
              .getReplica()
              .queryMatch(
                  match ->
                      match.readManifest(new SegmentId(match.getStream("live").streamId(), 0)));
      assertThat(drained.output).hasLineCount(1).contains(manifest.sha256().toString());

      Result shortSegments =
          runCommand(
              "publish",
              "--built-in",
              "--stream=short",
              "--segment-ms=200",
              "--gop-ms=1000",
              "--segments=6",
              "--spool",
              spool + "-short");
      assertThat(shortSegments.output).hasLineCount(6).contains("\"duration_ms\":200");
      StreamFormat format =
          server.getReplica().queryMatch(match -> match.getStream("short").format());
      assertThat(format)
          .isEqualTo(new StreamFormat(200, 1000, List.of(4000, 3200, 2400, 1600, 800, 400)));

      assertThat(runCommand("clip", "cut", "--name", "goal", "--title", "1:0 & \"more\"").output)
          .contains("1:0 & \\\"more\\\"");
      assertThat(runCommand("clip", "withdraw", "goal").exitCode).isZero();
      assertThat(runCommand("clip", "list", "--state", "withdrawn").output)
          .hasLineCount(1)
          .contains("goal");
      assertThat(runCommand("clip", "approve", "goal").error).contains("was withdrawn (HTTP 409)");
      assertThat(runCommand("clip", "upload", directory.resolve("venue.json").toString()).error)
          .contains("HTTP 422");
      assertThat(runCommand("stream", "rank", "live").exitCode).isZero();
      assertThat(runCommand("stream", "remove", "live").error).contains("must be stopped");
      assertThat(runCommand("stream", "stop", "live").output).contains("\"stopped\":true");
      assertThat(runCommand("rotate-key").output).contains("\"key_index\":1");
      assertThat(runCommand("origin", "--data", directory.resolve("other").toString()).error)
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
    "publish --listen rtsp://127.0.0.1:1, cannot listen",
    "publish --built-in --stream ../a, stream name",
    "origin --id 3 --data unused, replica id is 3",
    "clip list, no origin replica is usable"
  })
  void shouldReportBadInputInOneLine(String command, String expectedError) {
    Result result = runCommand(command.split(" ", -1));
    assertThat(result.exitCode).isEqualTo(2);
    assertThat(result.error).hasLineCount(1).contains(expectedError);
  }

  private static Result runCommand(String... words) {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.addAll(
        List.of("--venue=" + directory.resolve("venue.json"), "--keys=" + options.keys().path()));
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments.toArray(String[]::new));
    return new Result(exitCode, output.toString(), error.toString());
  }
}
