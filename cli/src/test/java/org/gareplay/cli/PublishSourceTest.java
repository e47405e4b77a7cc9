package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PublishSourceTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private OriginServer server;
  private Path video;

  @BeforeEach
  void startOrigin() throws Exception {
    deployment = new TestDeployment(directory);
    server = deployment.startOrigin(directory.resolve("data"));
    video =
        Files.write(
            directory.resolve("video.mp4"),
            BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 1).toMp4());
  }

  @AfterEach
  void stopOrigin() {
    server.close();
  }

  @Test
  void shouldMarkTheEndOfAFileThatFillsItsLastSegment() throws IOException {
    List<String> lines =
        TestDeployment.runPlainCommand(listArguments(video.toString())).output().lines().toList();
    assertThat(lines).hasSize(10);
    Manifest manifest =
        server
            .getReplica()
            .queryMatch(
                match ->
                    match.readManifest(
                        match.listSegments(match.getStream("live").streamId(), 0, 10).get(9)));
    assertThat(manifest.last()).isTrue();
  }

  @Test
  void shouldPublishWhileStandardOutputIsBlocked() throws Exception {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    StringWriter output =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            unblocked.join();
            super.write(text, offset, length);
          }
        };
    FutureTask<Integer> exitCode =
        new FutureTask<>(
            () ->
                Main.createCommandLine()
                    .setOut(new PrintWriter(output))
                    .execute(listArguments(video.toString())));
    new Thread(exitCode).start();
    try {
      while (server.getReplica().getStatus().segmentCount() < 10) {
        Thread.sleep(20);
      }
    } finally {
      unblocked.complete(true);
    }
    assertThat(exitCode.get()).isZero();
    assertThat(output.toString()).hasLineCount(10);
  }

  @Test
  void shouldReportABackupAndContinueAfterItsUrlEnds() throws Exception {
    HttpServer web =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    web.createContext(
        "/backup",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, Files.size(video));
            Files.copy(video, exchange.getResponseBody());
          }
        });
    web.start();
    try {
      String url = "http://127.0.0.1:" + web.getAddress().getPort();
      FutureTask<TestDeployment.Result> result =
          new FutureTask<>(
              () ->
                  TestDeployment.runPlainCommand(
                      listArguments(
                          url + "/absent", "--backup=" + url + "/backup", "--segments=40")));
      new Thread(result).start();
      while (!deployment
          .runCommand("status")
          .output()
          .contains("stream live: no video from the camera; its backup plays")) {
        assertThat(result).isNotDone();
      }
      assertThat(result.get().output()).hasLineCount(40);
    } finally {
      web.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldExitAfterSigtermWithZeroOnlyIfAllVideoIsSaved(boolean saved) throws Exception {
    Path log = directory.resolve("publish.log");
    Process publisher = startPublisher(log, "--built-in", "--drain-timeout-s=" + (saved ? 60 : 1));
    try {
      assertThat(publisher.inputReader(StandardCharsets.UTF_8).readLine()).contains("live");
      if (!saved) {
        server.close();
      }
      publisher.toHandle().destroy();

      assertThat(publisher.waitFor()).as(Files.readString(log)).isEqualTo(saved ? 0 : 2);
      assertThat(Files.readString(log).contains("they stay in")).isEqualTo(!saved);
    } finally {
      publisher.destroyForcibly();
    }
  }

  @Test
  void shouldFailAfterSigtermWithinARecording() throws Exception {
    Files.write(video, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 15).toMp4());
    Path log = directory.resolve("publish.log");
    Process publisher = startPublisher(log, video.toString());
    try {
      assertThat(publisher.inputReader(StandardCharsets.UTF_8).readLine()).contains("live");
      publisher.toHandle().destroy();

      assertThat(publisher.waitFor()).isEqualTo(2);
      assertThat(log).content().contains("before the end of the recording");
    } finally {
      publisher.destroyForcibly();
    }
  }

  private Process startPublisher(Path log, String... source) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(listArguments(source)));
    return new ProcessBuilder(command).redirectError(log.toFile()).start();
  }

  private String[] listArguments(String... source) {
    return Stream.concat(
            Stream.of(
                "publish",
                "--width=160",
                "--height=90",
                "--mbps=0.3",
                "--spool=" + directory.resolve("spool"),
                "--venue=" + directory.resolve("venue.json"),
                "--keys=" + directory.resolve("keys")),
            Stream.of(source))
        .toArray(String[]::new);
  }
}
