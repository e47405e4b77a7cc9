package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.gareplay.cli.TestDeployment.Result;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exports a stream whose camera paused and restarted twice, once with another picture size. */
class ExportCommandTest {
  @TempDir static Path directory;
  private static TestDeployment deployment;
  private static OriginServer server;

  private static final List<Integer> segmentNumbers = new ArrayList<>();
  @TempDir Path outputDirectory;

  @BeforeAll
  static void publishMatch() throws Exception {
    deployment = new TestDeployment(directory);
    server = deployment.startOrigin(directory.resolve("data"));
    Path camera = directory.resolve("camera.mp4");
    runProgram(
        "ffmpeg -v error -f lavfi -i testsrc=s=320x180:r=30:d=2 -f lavfi -i sine=d=2", camera);
    publishSecond(camera, "--width=320", "--renditions-mbps=0.2");
    assertThat(deployment.runCommand("clip", "cut", "--name=goal").error()).isEmpty();
    publishSecond(camera, "--width=160", "--renditions-mbps=0.3");
    publishSecond(camera, "--width=320", "--renditions-mbps=0.2");
  }

  private static void publishSecond(Path camera, String width, String renditions)
      throws IOException {
    Result result =
        deployment.runCommand(
            "publish",
            camera.toString(),
            width,
            renditions,
            "--title=Main camera",
            "--mbps=0.4",
            "--segment-ms=200",
            "--gop-ms=1000",
            "--segments=5",
            "--spool=" + directory.resolve("spool"));
    assertThat(result.output()).as(result.error()).hasLineCount(5);
    for (String line : result.output().lines().toList()) {
      segmentNumbers.add(Json.MAPPER.readTree(line).path("segment").asInt());
    }
  }

  @AfterAll
  static void stopOrigin() {
    server.close();
  }

  @Test
  void shouldExportEveryFrameOfAStreamWithoutGaps() throws Exception {
    Path file = outputDirectory.resolve("match 1: 100%.mp4");
    assertThat(deployment.runCommand("export", file.toString()).error()).isEmpty();

    JsonNode probe = probeFile(file);
    List<String> widths = probe.path("frames").findValuesAsText("width");
    assertThat(widths).hasSize(90);
    assertThat(widths.subList(30, 60)).containsOnly("160");
    assertThat(widths.subList(60, 90)).containsOnly("320");
    assertThat(probe.path("streams").findValuesAsText("codec_name")).containsExactly("h264", "aac");
    assertThat(probe.path("streams"))
        .allSatisfy(
            track -> assertThat(track.path("duration").asDouble()).isCloseTo(3, within(0.03)));
    assertThat(outputDirectory.toFile().list()).hasSize(1);
    assertThat(probe.at("/streams/0/codec_tag_string").asText()).isEqualTo("avc3");
    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).split("mdat", 2)[0])
        .contains("moov");
  }

  @Test
  void shouldExportEachRenditionOfAClip() throws Exception {
    Path top = outputDirectory.resolve("top.mp4");
    Path lower = outputDirectory.resolve("lower.mp4");
    deployment.runCommand("export", "--clip=goal", top.toString());
    deployment.runCommand("export", "--clip=goal", "--rendition=1", lower.toString());
    assertThat(probeFile(top).path("frames").findValuesAsText("width")).hasSize(30);
    assertThat(probeFile(lower).path("frames").findValuesAsText("width")).hasSize(30);
    assertThat(probeFile(top).at("/streams/0/codec_tag_string").asText()).isEqualTo("avc1");
    assertThat(Files.size(lower)).isLessThan(Files.size(top));
  }

  @Test
  void shouldTrimAClipToItsInAndOutPoints() throws Exception {
    Path file = outputDirectory.resolve("trimmed.mp4");
    deployment.runCommand("clip", "cut", "--name=trimmed", "--in-ms=2300", "--out-ms=2900");
    assertThat(deployment.runCommand("export", "--clip=trimmed", file.toString()).error())
        .isEmpty();

    Path match = outputDirectory.resolve("match.mp4");
    deployment.runCommand("export", match.toString());
    assertThat(hashFrames(file)).isEqualTo(hashFrames(match).subList(69, 87));
  }

  @ParameterizedTest
  @CsvSource({"2310, 2890", "2333, 2850", "2310, 2320"})
  void shouldLastExactlyFromPointToPointBetweenFrames(int inMs, int outMs) throws Exception {
    Path file = outputDirectory.resolve("trimmed.mp4");
    deployment.runCommand(
        "clip", "cut", "--name=to-" + outMs, "--in-ms=" + inMs, "--out-ms=" + outMs);
    assertThat(deployment.runCommand("export", "--clip=to-" + outMs, file.toString()).error())
        .isEmpty();
    assertThat(probeFile(file).path("streams"))
        .hasSize(2)
        .allSatisfy(
            track ->
                assertThat(1000 * track.path("duration").asDouble())
                    .isCloseTo(outMs - inMs, within(1.1)));
  }

  @ParameterizedTest
  @CsvSource({"280, 940, 8, 28", "333, 701, 10, 22", "0, 90, 0, 3", "2310, 2320, 69, 70"})
  void shouldKeepAConstantFrameRateBetweenAnyPoints(
      int inMs, int outMs, int firstFrame, int endFrame) throws Exception {
    Path file = outputDirectory.resolve("trimmed.mp4");
    deployment.runCommand(
        "clip", "cut", "--name=from-" + inMs, "--in-ms=" + inMs, "--out-ms=" + outMs);
    deployment.runCommand("export", "--clip=from-" + inMs, file.toString());
    Path match = outputDirectory.resolve("match.mp4");
    deployment.runCommand("export", match.toString());

    assertThat(
            runProgram(
                "ffprobe -v error -select_streams v -of csv=p=0"
                    + " -show_entries stream=r_frame_rate,avg_frame_rate,start_pts",
                file))
        .isEqualToIgnoringNewLines("30/1,30/1,0");
    assertThat(hashFrames(file)).isEqualTo(hashFrames(match).subList(firstFrame, endFrame));
  }

  /** Segment 7 is the third of the second group of pictures, so the next two depend on it. */
  @ParameterizedTest
  @CsvSource({"0, 5", "7, 10", "14, 15"})
  void shouldExportTheRemainingVideoAndFailIfAFileIsLost(int firstIndex, int endIndex)
      throws Exception {
    Path whole = outputDirectory.resolve("whole.mp4");
    deployment.runCommand("export", whole.toString());
    List<String> expectedHashes = new ArrayList<>(hashFrames(whole));
    expectedHashes.subList(6 * firstIndex, 6 * endIndex).clear();
    Path lostFile = listSegmentFiles().get(firstIndex);
    Path movedFile = Files.move(lostFile, outputDirectory.resolve("segment"));
    Path file = outputDirectory.resolve("partial.mp4");
    Result result = deployment.runCommand("export", file.toString());
    Files.move(movedFile, lostFile);

    assertThat(result.exitCode()).as(result.error()).isOne();
    assertThat(result.error()).hasLineCount(1).contains("lacks " + (endIndex - firstIndex));
    assertThat(Json.MAPPER.readTree(result.output()).path("omitted_segments"))
        .extracting(JsonNode::asInt)
        .isEqualTo(segmentNumbers.subList(firstIndex, endIndex));
    assertThat(hashFrames(file)).isEqualTo(expectedHashes);
  }

  @Test
  void shouldNameALostFileAsTheCauseOfAClipsFailure() throws Exception {
    Path lostFile = listSegmentFiles().get(4);
    Path movedFile = Files.move(lostFile, outputDirectory.resolve("segment"));
    Result result = deployment.runCommand("export", "--clip=goal", outputDirectory + "/goal.mp4");
    Files.move(movedFile, lostFile);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).containsAnyOf("no intact file", "lacks a segment's file");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  @Test
  void shouldListThePublishersTitle() {
    assertThat(deployment.runCommand("stream", "list").output()).contains("Main camera");
  }

  @Test
  void shouldNotOverwriteAFile() throws IOException {
    Path file = Files.writeString(outputDirectory.resolve("match.mp4"), "earlier export");
    assertThat(deployment.runCommand("export", file.toString()).error()).contains("already exists");
    assertThat(file).hasContent("earlier export");
  }

  @ParameterizedTest
  @CsvSource({
    "--stream=absent, does not exist",
    "--clip=absent, does not exist",
    "--rendition=2, segment 0 is not stored in rendition 2",
    "--rendition=-1, rendition must be"
  })
  void shouldLeaveNoFileAfterAFailure(String option, String expectedError) {
    Result result = deployment.runCommand("export", option, outputDirectory + "/match.mp4");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).hasLineCount(1).contains(expectedError);
    assertThat(outputDirectory).isEmptyDirectory();
  }

  /** Returns the files in the order in which the log names their hashes. */
  private static List<Path> listSegmentFiles() throws IOException {
    String logHex = HexFormat.of().formatHex(Files.readAllBytes(directory.resolve("data/log")));
    return Directories.listEntries(directory.resolve("data")).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith("segment-"))
        .sorted(Comparator.comparingInt(name -> logHex.indexOf(name.replace("segment-", ""))))
        .map(directory.resolve("data")::resolve)
        .toList();
  }

  private static List<String> hashFrames(Path file) throws Exception {
    return runProgram("ffmpeg -v error -an -autoscale 0 -f framemd5 - -i", file)
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.substring(line.lastIndexOf(' ')))
        .toList();
  }

  /** Decodes every frame. An error message would make the JSON invalid. */
  private static JsonNode probeFile(Path file) throws Exception {
    return Json.MAPPER.readTree(
        runProgram(
            "ffprobe -v error -of json -show_entries frame=width:stream=codec_name,codec_tag_string,duration",
            file));
  }

  private static String runProgram(String command, Path file) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command.split(" ")).redirectErrorStream(true);
    builder.command().add("file:" + file);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
