package org.gareplay.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.fancamera.FanFeed;
import org.gareplay.server.fancamera.FeedRoutes;
import org.gareplay.server.fancamera.RecordingIds;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.StartPoint;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks that each 200 of an approved feed on replica 0 is true. */
@Timeout(120)
class FeedDurabilityTest {
  private static final byte[] VIDEO =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 4).toMp4();
  private static final int SEGMENT_COUNT = 4;

  @TempDir Path directory;
  private LoopbackOrigins origins;
  private String fan;
  private String name;

  @BeforeEach
  void startFeed() throws Exception {
    origins = new LoopbackOrigins(directory);
    startApprovedFeed(1);
  }

  @AfterEach
  void stopOrigins() {
    origins.close();
  }

  @Test
  void shouldAnswerTheEndOnlyOnceAllVideoIsSaved() throws Exception {
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    origins.requestJson(0, fan, "DELETE feeds/" + name, "");
    assertThat(countSavedSegments()).isEqualTo(SEGMENT_COUNT);
  }

  @Test
  void shouldSaveAcceptedVideoOfAFeedThatIsAborted() throws Exception {
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    origins.requestJson(0, fan, "POST feeds", "");
    waitUntil(() -> readClip().path("state").asText().equals("ended"));
    assertThat(readClip().path("end_reason").asText())
        .isEqualTo("the same ticket started another camera");
    assertThat(countSavedSegments()).isEqualTo(SEGMENT_COUNT);
  }

  @Test
  void shouldSaveAcceptedVideoAndAskForANewRecordingAfterALateResumption() throws Exception {
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    assertThat(sendPiece(VIDEO.length, new byte[100])).isEqualTo(412);
    origins.requestJson(0, fan, "DELETE feeds/" + name, "");
    assertThat(countSavedSegments()).isEqualTo(SEGMENT_COUNT);
  }

  @Test
  void shouldKeepTheSpoolThroughAnOutageAndARestart() throws Exception {
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    origins.requestJson(0, fan, "POST feeds", "");
    origins.servers[1].close();
    origins.servers[2].close();
    waitUntil(() -> countSpoolFiles() + countSavedSegments() >= SEGMENT_COUNT);
    origins.servers[0].close();
    origins.startServers();
    waitUntil(() -> countSavedSegments() == SEGMENT_COUNT);
  }

  @Test
  void shouldNotTakeAPieceOfAnotherRecordingForARepetition() throws Exception {
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, 2000))).isEqualTo(200);
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, 2000))).isEqualTo(200);
    assertThat(sendPiece(0, new byte[2000])).isEqualTo(412);
    assertThat(sendPiece(1000, new byte[500])).isEqualTo(412);
  }

  @Test
  void shouldNotAcceptTheRepetitionOfARefusedPiece() throws Exception {
    byte[] notVideo = new byte[4 << 20];
    assertThat(sendPiece(0, notVideo)).isIn(410, 422);
    assertThat(sendPiece(0, notVideo)).isIn(410, 422);
  }

  @Test
  void shouldAcceptARepetitionWhileTheFirstAttemptIsStalled() throws Exception {
    try (Socket stalled =
        new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort())) {
      String request =
          "POST /api/v1/feeds/%s/data?offset=0 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 2000\r\nExpect: 100-continue\r\n\r\n"
              .formatted(name, fan);
      stalled.getOutputStream().write(request.getBytes(UTF_8));
      BufferedReader response =
          new BufferedReader(new InputStreamReader(stalled.getInputStream(), UTF_8));
      assertThat(response.readLine() + response.readLine()).startsWith("HTTP/1.1 100");
      assertThat(sendPiece(0, Arrays.copyOf(VIDEO, 2000))).isEqualTo(200);
      assertThat(response.readLine()).startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void shouldNameTheLossInTheAnswerAndInTheEndReason() throws Exception {
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 2))).isEqualTo(200);
    waitUntil(() -> countSavedSegments() > 0);
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    assertThat(
            sendPiece(VIDEO.length / 2, Arrays.copyOfRange(VIDEO, VIDEO.length / 2, VIDEO.length)))
        .isEqualTo(200);
    HttpResponse<byte[]> response = origins.sendRequest(0, fan, "DELETE feeds/" + name);
    assertThat(response.statusCode()).isEqualTo(410);
    assertThat(response.body())
        .asString()
        .contains(readClip().path("end_reason").asText(), "s of its video were not saved");
  }

  @Test
  void shouldRefuseAnApprovalIfTheDirectoryIsFull() throws Exception {
    for (int index = 1; index < Directory.MAX_STREAM_COUNT; index++) {
      origins
          .servers[0]
          .getReplica()
          .executeCommand(new Command.ConfigureStream("camera" + index, StreamFormat.BASIC));
    }
    String other =
        origins.requestJson(0, origins.issueTicket(2), "POST feeds", "").path("name").asText();
    assertThat(
            origins
                .sendRequest(0, origins.adminToken, "POST clips/" + other + "/approve")
                .statusCode())
        .isEqualTo(409);
  }

  @Test
  void shouldEndAtTheSizeLimit() throws Exception {
    byte[] freeBox =
        ByteBuffer.allocate(4 << 20).putInt(4 << 20).put("free".getBytes(UTF_8)).array();
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    int offset = VIDEO.length;
    for (; offset + freeBox.length <= 1 << 30; offset += freeBox.length) {
      assertThat(sendPiece(offset, freeBox)).isEqualTo(200);
    }
    assertThat(List.of(sendPiece(offset, freeBox), sendPiece(offset, freeBox))).containsOnly(410);
  }

  @Test
  void shouldWithholdABacklogThatMayHaveBeenFilmedDuringAStop() throws Exception {
    int offset = VIDEO.length * 5 / 8;
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, offset))).isEqualTo(200);
    waitUntil(() -> countSavedSegments() > 0);
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    waitUntilPreviewAge(6000);
    origins.requestAsOperator(0, "POST streams/" + name + "/resume");
    waitUntilPreviewAge(7000);
    assertThat(sendPiece(offset, Arrays.copyOfRange(VIDEO, offset, VIDEO.length))).isEqualTo(200);
    assertThat(origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode()).isEqualTo(410);
    assertThat(origins.requestAsOperator(0, "GET streams").findPath("duration_ms").asInt())
        .isLessThanOrEqualTo(4000);

    int savedCount = (int) countSavedSegments();
    assertWithheldInTheLog(SEGMENT_COUNT - savedCount);
    origins.publishWithheldSegments(name);
    waitUntil(() -> countSavedSegments() == SEGMENT_COUNT);
    waitUntil(() -> listWithheldSegments().isEmpty());
  }

  @Test
  void shouldWithholdARecordingThatBeganDuringAStopIfItsFirstPieceIsLate() throws Exception {
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    waitForMatchTime(1500);
    origins.requestAsOperator(0, "POST streams/" + name + "/resume");
    waitForMatchTime(3000);
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 4))).isEqualTo(200);

    assertThat(origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode()).isEqualTo(410);
    assertThat(countSavedSegments()).isZero();
  }

  @Test
  void shouldWithholdVideoThatArrivesDuringAStop() throws Exception {
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    assertThat(sendPiece(0, VIDEO)).isEqualTo(200);
    assertThat(origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode()).isEqualTo(410);

    assertThat(countSavedSegments()).isZero();
    assertWithheldInTheLog(SEGMENT_COUNT);
  }

  private List<WithheldSegments> listWithheldSegments() {
    return origins.servers[0].getReplica().getStatus().ingest().withheld();
  }

  private void assertWithheldInTheLog(int expectedCount) throws Exception {
    assertThat(listWithheldSegments())
        .containsExactly(new WithheldSegments(name, WithheldSegments.REPLICATED, expectedCount));
    assertThat(Directories.listEntries(origins.getDataDirectory(0).resolve("gareplay-feeds")))
        .isEmpty();
  }

  private void waitUntilPreviewAge(long ageMs) throws Exception {
    waitUntil(
        () ->
            origins
                    .sendRequest(0, origins.adminToken, "GET clips/" + name + "/preview")
                    .headers()
                    .firstValueAsLong(FeedRoutes.AGE_HEADER)
                    .orElse(0)
                > ageMs);
  }

  @Test
  void shouldSaveAcceptedVideoOfALostReplica() throws Exception {
    assertThat(sendPiece(0, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 8).toMp4()))
        .isEqualTo(200);
    origins.servers[0].close();
    waitUntil(
        () -> origins.sendRequest(1, fan, "POST feeds/" + name + "/resume").statusCode() == 200);
    origins.requestJson(1, fan, "DELETE feeds/" + name, "");
    assertThat(origins.servers[1].getReplica().getStatus().segmentCount()).isEqualTo(8);
    assertThat(origins.requestAsOperator(1, "GET streams").findPath("duration_ms").asInt())
        .isEqualTo(16_000);
  }

  @Test
  void shouldSaveOnlyTheApprovedVideoOfALostReplicaAtTheEndAndThenDeleteItsCopies()
      throws Exception {
    fan = origins.issueTicket(2);
    name = origins.requestJson(0, fan, "POST feeds", "").path("name").asText();
    int offset = VIDEO.length * 5 / 8;
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, offset))).isEqualTo(200);
    waitUntilPreviewAge(1500);
    origins.requestAsOperator(0, "POST clips/" + name + "/approve");
    assertThat(sendPiece(offset, Arrays.copyOfRange(VIDEO, offset, VIDEO.length))).isEqualTo(200);
    LoopbackOrigins.parseSuccess(endFeedWithoutItsHost());
    assertThat(origins.servers[1].getReplica().getStatus().segmentCount()).isEqualTo(2);
    origins.isolatedIds.clear();
    for (int id = 0; id < 3; id++) {
      Path dataDirectory = origins.getDataDirectory(id);
      waitUntil(() -> listBlobFiles(dataDirectory).size() == 2);
    }
    assertThat(origins.servers[1].getReplica().getStatus().segmentCount()).isEqualTo(2);
  }

  @Test
  void shouldTakeTheOnlyCopyAfterTheHostHasLostItsOwn() throws Exception {
    origins.isolatedIds.add(1);
    waitUntil(
        () -> origins.servers[0].getReplica().getStatus().replica().reachablePeerIds().size() == 1);
    waitUntil(() -> sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length * 3 / 8)) == 200);
    origins.servers[0].close();
    Directories.deleteRecursively(origins.getDataDirectory(0));
    origins.isolatedIds.clear();
    origins.startServer(0);
    for (int id = 0; id < 3; id++) {
      origins.waitUntilHealthy(id);
    }

    origins.requestJson(0, fan, "DELETE feeds/" + name, "");

    assertThat(countSavedSegments()).isEqualTo(2);
  }

  @Test
  void shouldSaveAcceptedVideoOfTwoKilledDecoders() throws Exception {
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length * 3 / 8))).isEqualTo(200);

    killDecoders("-nostats -copyts");
    // The second decoder reads the stored pieces.
    waitUntil(() -> killDecoders("-nostats -copyts .* file:"));

    waitUntil(() -> readClip().path("state").asText().equals("ended"));
    assertThat(readClip().path("end_reason").asText()).doesNotContain("not saved");
    assertThat(origins.requestAsOperator(0, "GET streams").findPath("duration_ms").asInt())
        .isGreaterThan(2500);
  }

  @Test
  void shouldWithholdStoppedVideoOfALostHostWhoseClockWasAhead() throws Exception {
    origins.clockOffsetsUs[0] = 30_000_000;
    restartHostAndFeed();
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 2))).isEqualTo(200);
    waitForMatchTime(4000);
    origins.requestAsOperator(0, "POST streams/" + name + "/resume");
    waitForMatchTime(1500);

    assertThat(endFeedWithoutItsHost().statusCode()).isEqualTo(410);
    assertThat(origins.servers[1].getReplica().getStatus().segmentCount()).isZero();
  }

  /**
   * A feed's recording is dated by this time, and a follower can be current before its first ping.
   */
  @Test
  void shouldGiveNoMatchTimeBeforeTheHostHasMeasuredIt() throws Exception {
    origins.clockOffsetsUs[0] = 30_000_000;
    origins.servers[0].close();
    origins.isolatedIds.add(0);
    origins.startServer(0);

    assertThatThrownBy(() -> origins.servers[0].getReplica().getMatchTimeMs())
        .isInstanceOf(CommandException.class);
    origins.isolatedIds.clear();
    origins.waitUntilHealthy(0);
    assertThat(origins.servers[0].getReplica().getMatchTimeMs())
        .isLessThan(origins.servers[1].getReplica().getMatchTimeMs() + 1000);
  }

  @Test
  void shouldWithholdVideoOfAStopThatIsTranscodedLongAfterIt() throws Exception {
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    signalChildProcesses("STOP");
    try {
      assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 8))).isEqualTo(200);
      origins.requestAsOperator(0, "POST streams/" + name + "/resume");
      waitForMatchTime(2000);
    } finally {
      signalChildProcesses("CONT");
    }

    assertThat(origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode()).isEqualTo(410);
    assertThat(countSavedSegments()).isZero();
  }

  /** Returns whether a child process had such arguments. */
  private static boolean killDecoders(String argumentPattern) {
    List<ProcessHandle> decoders =
        ProcessHandle.current()
            .children()
            .filter(
                child ->
                    child.info().commandLine().orElse("").matches(".*" + argumentPattern + ".*"))
            .toList();
    decoders.forEach(ProcessHandle::destroyForcibly);
    return !decoders.isEmpty();
  }

  private static void signalChildProcesses(String signal) throws Exception {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + child.pid()).start().waitFor();
    }
  }

  @Test
  void shouldNotCountTheRecoveryOfABacklogTowardsTheFlushTimeout() throws Exception {
    storeRecording(
        RecordingIds.createId(origins.servers[0].getReplica().getMatchTimeMs() - 90_000, 1),
        BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 8).toMp4());
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 8))).isEqualTo(200);
    FanFeed feed = Objects.requireNonNull(origins.servers[0].getFeeds().findFeed(name));
    feed.abort(FanFeed.STOPPED_REASON);

    waitUntil(() -> countSavedSegments() > 0);
    for (int second = 0; second < 90 && countSavedSegments() < 4; second++) {
      feed.abortIfTimedOut(/* available= */ true);
    }

    waitUntil(() -> readClip().path("state").asText().equals("ended"));
    assertThat(readClip().path("end_reason").asText()).isEqualTo(FanFeed.STOPPED_REASON);
    assertThat(countSavedSegments()).isEqualTo(9);
  }

  /** The former host finishes a recording after the new host has listed it. */
  @Test
  void shouldReportNoLossForACopyThatIsDeletedBeforeItsRecovery() throws Exception {
    long id = RecordingIds.createId(origins.servers[0].getReplica().getMatchTimeMs() - 1, 1);
    storeRecording(id, VIDEO);
    storeRecording(id + 1, VIDEO);
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    Objects.requireNonNull(origins.servers[0].getFeeds().findFeed(name))
        .abort(FanFeed.STOPPED_REASON);
    waitUntil(() -> countSavedSegments() > 0);

    changeRecording(new RecordingChange.Finish(name, id + 1, 0, false), new byte[0]);

    waitUntil(() -> readClip().path("state").asText().equals("ended"));
    assertThat(readClip().path("end_reason").asText()).isEqualTo(FanFeed.STOPPED_REASON);
  }

  @Test
  void shouldServeAFeedWhileTheAdminTokenIsBeingReplaced() throws Exception {
    Files.delete(origins.keys.path().resolve("admin.token"));
    KeyGenerator.generateKeys(origins.keys.path(), List.of());
    origins.adminToken = origins.keys.readToken(Role.ADMIN);
    restartHostAndFeed();

    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, VIDEO.length / 8))).isEqualTo(200);
    origins.requestJson(1, fan, "POST feeds/" + name + "/resume", "");
    origins.requestAsOperator(0, "DELETE feeds/" + name);
    waitUntil(() -> countSavedSegments() == 1);
  }

  @Test
  void shouldAcceptTheReplicaTokenOnlyForFeeds() throws Exception {
    String token = origins.keys.readToken(Role.REPLICA);
    Set<String> acceptedRoutes = new HashSet<>();
    for (String route : origins.servers[0].listRoutes()) {
      String request = route.replace("{number}", "0").replace("{token}", "0");
      assertThat(origins.sendRequest(0, token, request.replace("{name}", "goal")).statusCode())
          .as(route)
          .isEqualTo(401);
      if (origins.sendRequest(0, token, request.replace("{name}", name)).statusCode() != 401) {
        acceptedRoutes.add(route);
      }
    }

    assertThat(acceptedRoutes)
        .containsExactlyInAnyOrder(
            "GET clips/{name}/thumbnail",
            "GET clips/{name}/preview",
            "POST feeds/{name}/resume",
            "POST feeds/{name}/data",
            "DELETE feeds/{name}");
  }

  private void storeRecording(long id, byte[] bytes) {
    RecordingChange.Checkpoint start =
        new RecordingChange.Checkpoint(0, StartPoint.FIRST_PICTURE, 0);
    changeRecording(new RecordingChange.AddPiece(name, id, 0, bytes.length, start), bytes);
  }

  private void changeRecording(RecordingChange change, byte[] bytes) {
    origins
        .servers[0]
        .getReplica()
        .executeCommand(
            new Command.ChangeRecording(change, Command.ChangeRecording.ANY_HOST, bytes));
  }

  private static List<Path> listBlobFiles(Path dataDirectory) throws IOException {
    return Directories.listEntries(dataDirectory).stream()
        .filter(file -> file.getFileName().toString().startsWith("segment-"))
        .toList();
  }

  private void restartHostAndFeed() throws Exception {
    origins.servers[0].close();
    origins.startServer(0);
    waitUntil(
        () -> origins.servers[0].getReplica().getStatus().replica().reachablePeerIds().size() == 2);
    origins.waitUntilHealthy(0);
    startApprovedFeed(2);
  }

  private void startApprovedFeed(int phoneId) throws Exception {
    fan = origins.issueTicket(phoneId);
    name = origins.startApprovedFeed(fan);
  }

  private void waitForMatchTime(long durationMs) throws Exception {
    long endMs = origins.servers[1].getReplica().getMatchTimeMs() + durationMs;
    waitUntil(() -> origins.servers[1].getReplica().getMatchTimeMs() >= endMs);
  }

  private HttpResponse<byte[]> endFeedWithoutItsHost() throws Exception {
    origins.isolatedIds.add(0);
    HttpResponse<byte[]> response;
    do {
      response = origins.sendRequest(1, fan, "DELETE feeds/" + name);
    } while (response.statusCode() == 503);
    return response;
  }

  @Test
  void shouldHideItsRecordingFromOtherUsers() throws Exception {
    assertThat(sendPiece(0, Arrays.copyOf(VIDEO, 2000))).isEqualTo(200);

    waitUntil(() -> !listBlobFiles(origins.getDataDirectory(0)).isEmpty());
    assertThat(listBlobFiles(origins.getDataDirectory(0)))
        .map(file -> PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .containsExactly("rw-------");
  }

  @Test
  void shouldAnswerALongTitleWithWhatFansSeeOfIt() throws Exception {
    JsonNode feed = origins.requestJson(0, fan, "POST feeds?title=" + "x".repeat(49), "");

    assertThat(feed.path("title").asText()).isEqualTo("x".repeat(49));
    assertThat(feed.path("stream_title").asText()).isEqualTo("x".repeat(48));
  }

  private int sendPiece(int offset, byte[] piece) throws Exception {
    return origins
        .sendRequest(0, fan, "POST feeds/" + name + "/data?offset=" + offset, piece)
        .statusCode();
  }

  private JsonNode readClip() throws Exception {
    return origins.requestAsOperator(0, "GET clips/" + name);
  }

  private long countSavedSegments() {
    return origins.servers[0].getReplica().getStatus().segmentCount();
  }

  private long countSpoolFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(origins.getDataDirectory(0))) {
      return paths.filter(path -> path.toString().endsWith(".spool")).count();
    } catch (UncheckedIOException deletedDuringWalk) {
      return 0;
    }
  }
}
