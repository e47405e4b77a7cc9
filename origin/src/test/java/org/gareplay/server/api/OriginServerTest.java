package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.api.LoopbackOrigins.parseSuccess;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginServerTest {
  private static final Recording RECORDING =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 6);

  @TempDir static Path directory;
  private static LoopbackOrigins origins;
  private static List<Manifest> liveManifests;

  @BeforeAll
  static void startOrigins() throws Exception {
    origins = new LoopbackOrigins(directory);
    liveManifests = origins.publishRecording("live", RECORDING);
    for (int id : List.of(0, 1, 2)) {
      waitUntil(
          () ->
              origins
                      .sendRequest(id, origins.adminToken, "GET streams/live/segments/5")
                      .statusCode()
                  == 200);
    }
  }

  @AfterAll
  static void stopOrigins() {
    origins.close();
  }

  @Test
  void shouldListAndServeALowerRenditionOfShortSegments() throws Exception {
    Recording recording =
        BuiltInCamera.createRecording(
            BuiltInCamera.View.MAIN, new StreamFormat(200, 2000, List.of(1000, 400)), 3);
    origins.publishRecording("ladder", recording);
    waitUntil(
        () ->
            origins.sendRequest(0, origins.adminToken, "GET streams/ladder/segments/2").statusCode()
                == 200);

    LayerChunk layers = recording.getWholeSegments(1).get(2);
    byte[] source = Layers.joinLayers(layers.keyBytes(), layers.dependentBytes());
    assertThat(
            origins
                .sendRequest(0, origins.adminToken, "GET streams/ladder/segments/2?rendition=1")
                .body())
        .isEqualTo(source);
    assertThat(
            origins
                .requestAsOperator(0, "GET streams/ladder/segments?first=2&rendition=1")
                .findValuesAsText("sha256"))
        .containsExactly(Sha256.hashBytes(source).toString());
    assertThat(origins.requestAsOperator(0, "GET streams").toString())
        .contains("\"segment_ms\":200,\"gop_ms\":2000,\"rendition_kbps\":[1000,400]}");
  }

  @Test
  void shouldServeAcknowledgedSegmentsFromEveryReplicaAfterARestart() throws Exception {
    origins.close();
    for (int id = 0; id < 3; id++) {
      origins.startServer(id);
    }
    for (int id = 0; id < 3; id++) {
      origins.waitUntilHealthy(id);
      assertThat(
              origins.requestAsOperator(id, "GET streams/live/segments").findValuesAsText("sha256"))
          .isEqualTo(liveManifests.stream().map(manifest -> manifest.sha256().toString()).toList())
          .hasSize(6);
      LayerChunk source = RECORDING.getWholeSegments(0).get(id);
      assertThat(
              origins.sendRequest(id, origins.adminToken, "GET streams/live/segments/" + id).body())
          .isEqualTo(Layers.joinLayers(source.keyBytes(), source.dependentBytes()));
    }
  }

  @Test
  void shouldMergeFansCutsOfTheSameRange() throws Exception {
    for (int id = 0; id < 3; id++) {
      JsonNode clip =
          origins.requestJson(
              id, origins.issueTicket(id), "POST clips", "{'stream':'live','last_seconds':10}");
      assertThat(clip.path("name").asText()).isEqualTo("live-1-5");
      assertThat(clip.path("duration_ms").asInt()).isEqualTo(10_000);
    }
    assertThat(origins.requestAsOperator(2, "GET clips").findValuesAsText("name"))
        .containsOnlyOnce("live-1-5");
    assertThat(
            origins.sendRequest(1, origins.issueTicket(1), "GET clips/live-1-5/thumbnail").body())
        .startsWith(0xff, 0xd8);
  }

  @Test
  void shouldStartADownloadedClipAtZeroAndContinueItAcrossACameraRestart() throws Exception {
    origins.publishRecording(
        "restarted", new Recording(RECORDING.format(), RECORDING.segments().subList(4, 6)));
    origins.publishRecording(
        "restarted", new Recording(RECORDING.format(), RECORDING.segments().subList(0, 1)));
    origins.requestJson(
        0,
        origins.adminToken,
        "POST clips",
        "{'stream':'restarted','last_seconds':60,'name':'both'}");
    Path file =
        Files.write(
            directory.resolve("both.mp4"),
            origins.sendRequest(0, origins.adminToken, "GET clips/both/preview").body());
    String options = "ffprobe -v error -select_streams v -show_entries packet=pts -of csv=p=0";
    List<String> command = new ArrayList<>(List.of(options.split(" ")));
    command.add(file.toString());
    assertThat(new ProcessBuilder(command).start().inputReader(StandardCharsets.UTF_8).lines())
        .isEqualTo(
            IntStream.range(0, 180).mapToObj(frame -> String.valueOf(3000 * frame)).toList());
  }

  @Test
  void shouldLimitTheRateOfEachTicketWithoutCountingRefusedFiles() throws Exception {
    byte[] video = new Recording(RECORDING.format(), RECORDING.segments().subList(0, 1)).toMp4();
    assertThat(sendUploads(20, new byte[100], 9)).containsOnly(422);
    assertUploadLimit(20, video, 201, 3, Duration.ofMinutes(2));
    assertUploadLimit(21, new byte[0], 422, 30, Duration.ofSeconds(10));
  }

  /** Uploads until a refusal. On a busy host, that takes long enough for the limit to refill. */
  private static void assertUploadLimit(
      int phoneId, byte[] file, int expectedStatusCode, int burstCount, Duration refillInterval)
      throws Exception {
    long startNs = System.nanoTime();
    assertThat(sendUploads(phoneId, file, burstCount)).containsOnly(expectedStatusCode);
    for (long extraCount = 1; sendUploads(phoneId, file, 1).get(0) != 429; extraCount++) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .as("time until %d uploads beyond the burst were admitted", extraCount)
          .isGreaterThanOrEqualTo(refillInterval.multipliedBy(extraCount));
    }
  }

  private static List<Integer> sendUploads(int phoneId, byte[] file, int count) throws Exception {
    List<Integer> statusCodes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      HttpResponse<byte[]> response =
          origins.sendRequest(0, origins.issueTicket(phoneId), "POST uploads", file);
      assertThat(response.headers().firstValue("Retry-After").isPresent())
          .isEqualTo(response.statusCode() == 429);
      statusCodes.add(response.statusCode());
    }
    return statusCodes;
  }

  @Test
  void shouldHideAFansUploadUntilItIsApproved() throws Exception {
    String title = "<b>Tor!</b> & \"ünï\" ⚽ 100%+";
    byte[] file = new Recording(RECORDING.format(), RECORDING.segments().subList(0, 2)).toMp4();
    JsonNode clip =
        parseSuccess(
            origins.sendRequest(
                0,
                origins.issueTicket(30),
                "POST uploads?title=" + URLEncoder.encode(title, StandardCharsets.UTF_8),
                file));
    String path = "clips/" + clip.path("name").asText();
    assertThat(clip.path("state").asText()).isEqualTo("pending");
    String otherFan = origins.issueTicket(31);
    assertThat(origins.sendRequest(0, otherFan, "GET " + path + "/thumbnail").statusCode())
        .isEqualTo(404);
    assertThat(origins.requestJson(0, otherFan, "GET clips", "").findValuesAsText("title"))
        .doesNotContain(title);
    assertThat(origins.requestAsOperator(0, "GET clips?state=pending").findValuesAsText("phone_id"))
        .contains("30");
    assertThat(origins.requestAsOperator(0, "GET clips?limit=1").path("pending_count").asInt())
        .isEqualTo(origins.requestAsOperator(0, "GET clips?state=pending").path("clips").size());
    assertThat(origins.sendRequest(0, origins.adminToken, "GET " + path + "/preview").body())
        .asString(StandardCharsets.ISO_8859_1)
        .containsOnlyOnce("moov")
        .contains("moof");

    origins.approveUpload(1, clip.path("name").asText());
    JsonNode approved = origins.requestJson(1, otherFan, "GET " + path, "");
    assertThat(approved.path("title").asText()).isEqualTo(title);
    assertThat(approved.has("phone_id")).isFalse();

    origins.requestAsOperator(2, "POST " + path + "/withdraw");
    assertThat(origins.sendRequest(2, otherFan, "GET " + path).statusCode()).isEqualTo(404);
    assertThat(
            origins
                .requestJson(2, origins.issueTicket(30), "GET " + path, "")
                .path("approved")
                .asBoolean())
        .isTrue();
  }

  @Test
  void shouldPublishAFansFeedOnlyAfterApproval() throws Exception {
    String fan = origins.issueTicket(40);
    String name = origins.requestJson(0, fan, "POST feeds", "").path("name").asText();
    byte[] file = RECORDING.toMp4();
    int splitOffset = file.length / 3;
    assertThat(
            origins
                .sendRequest(0, origins.issueTicket(41), "POST feeds/" + name + "/data")
                .statusCode())
        .isEqualTo(404);
    String request = "POST feeds/" + name + "/data?offset=";
    byte[] firstPiece = Arrays.copyOf(file, splitOffset);
    for (int attempt = 0; attempt < 2; attempt++) {
      parseSuccess(origins.sendRequest(1, fan, request + 0, firstPiece));
    }
    assertThat(origins.sendRequest(1, fan, request + 2 * splitOffset, firstPiece).statusCode())
        .as("the repeated piece was ignored")
        .isEqualTo(412);
    waitUntil(
        () ->
            origins
                    .sendRequest(2, origins.adminToken, "GET clips/" + name + "/preview")
                    .statusCode()
                == 200);
    assertThat(origins.requestAsOperator(0, "GET streams").findValuesAsText("name"))
        .doesNotContain(name);

    origins.requestAsOperator(2, "POST clips/" + name + "/approve");
    parseSuccess(
        origins.sendRequest(
            0, fan, request + splitOffset, Arrays.copyOfRange(file, splitOffset, 2 * splitOffset)));
    waitUntil(
        () ->
            origins
                    .sendRequest(0, origins.adminToken, "GET streams/" + name + "/segments/0")
                    .statusCode()
                == 200);

    origins.requestAsOperator(0, "POST clips/" + name + "/withdraw");
    waitUntil(
        () -> !origins.requestAsOperator(0, "GET streams").findValuesAsText("name").contains(name));
    waitUntil(
        () -> origins.sendRequest(0, fan, "POST feeds/" + name + "/data").statusCode() == 410);
  }

  @Test
  void shouldPreviewCutRenameAndPinAnInterval() throws Exception {
    HttpResponse<byte[]> preview =
        origins.sendRequest(
            0, origins.adminToken, "GET streams/live/preview?in_ms=2300&out_ms=4150");
    assertThat(preview.headers().firstValue("X-In-Ms")).hasValue("300");
    assertThat(preview.headers().firstValue("X-Out-Ms")).hasValue("2150");

    JsonNode clip =
        origins.requestJson(
            0,
            origins.adminToken,
            "POST clips",
            "{'stream':'live','name':'save','in_ms':2300,'out_ms':4150}");
    assertThat(clip.path("duration_ms").asInt()).isEqualTo(1850);
    assertThat(origins.sendRequest(0, origins.adminToken, "GET clips/save/preview").body())
        .isEqualTo(preview.body());

    origins.requestJson(1, origins.adminToken, "PUT clips/save/title", "{'title':'Parade ⚽'}");
    origins.requestAsOperator(2, "POST clips/save/pin");
    assertThat(origins.requestAsOperator(2, "GET clips?rank=pinned").findValuesAsText("title"))
        .containsExactly("Parade ⚽");
  }

  @Test
  void shouldSayThatTheReplaysOfAStoppedStreamAreHidden() throws Exception {
    origins.publishRecording(
        "paused", new Recording(RECORDING.format(), RECORDING.segments().subList(0, 1)));
    origins.requestAsOperator(0, "POST streams/paused/stop");
    JsonNode clip =
        origins.requestJson(
            0,
            origins.adminToken,
            "POST clips",
            "{'stream':'paused','name':'late','last_seconds':2}");
    String fan = origins.issueTicket(60);
    assertThat(clip.path("hidden").asBoolean()).isTrue();
    assertThat(origins.requestJson(0, fan, "GET clips", "").findValuesAsText("name"))
        .doesNotContain("late");

    origins.requestAsOperator(0, "POST streams/paused/resume");
    assertThat(origins.requestJson(0, fan, "GET clips", "").findValuesAsText("name"))
        .contains("late");
  }

  @ParameterizedTest
  @CsvSource({"1600", "0"})
  void shouldSetFloorOfStream(int kbps) throws Exception {
    origins.requestJson(1, origins.adminToken, "PUT streams/live/floor", "{'kbps':" + kbps + "}");

    assertThat(origins.requestAsOperator(2, "GET streams").path("streams"))
        .filteredOn(stream -> stream.path("name").asText().equals("live"))
        .map(stream -> stream.path("floor_kbps").asInt(-1))
        .containsExactly(kbps);
  }

  @Test
  void shouldRankStopAndRemoveStreams() throws Exception {
    origins.publishRecording(
        "goal", new Recording(RECORDING.format(), RECORDING.segments().subList(0, 1)));
    assertThat(
            origins
                .requestJson(0, origins.adminToken, "PUT streams/order", "{'names':['goal']}")
                .findValuesAsText("name"))
        .startsWith("goal", "live");
    assertThat(
            origins
                .requestAsOperator(1, "POST streams/goal/stop")
                .at("/streams/0/stopped")
                .asBoolean())
        .isTrue();
    waitUntil(
        () ->
            origins.sendRequest(2, origins.adminToken, "DELETE streams/goal").statusCode() == 200);
    assertThat(origins.requestAsOperator(2, "GET streams").findValuesAsText("name"))
        .doesNotContain("goal");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      wrong | GET clips                   | `` | 401 | token
      forged| GET clips                   | `` | 401 | token
      fan   | GET status                  | `` | 403 | admin token
      fan   | POST keys/rotate            | `` | 403 | admin token
      fan   | POST streams/live/stop      | `` | 403 | admin token
      fan   | POST clips/a/approve        | `` | 403 | admin token
      fan   | GET clips?state=pending     | `` | 403 | admin token
      fan   | GET streams/live/segments/0 | `` | 403 | admin token
      admin | GET streams/live/segments/9 | `` | 404 | segment 9
      admin | GET streams/live/segments/0?rendition=7 | `` | 404 | segment 0
      admin | GET streams/live/segments/x | `` | 400 | number must be
      admin | GET clips?limit=501         | `` | 400 | limit must be
      admin | GET clips?state=new         | `` | 400 | state must be
      admin | DELETE streams/live         | `` | 409 | must be stopped
      admin | POST uploads?title=a%0Ab    | `` | 400 | control characters
      admin | POST clips                  | `` | 400 | one JSON object
      admin | PUT streams/order | {"names":[null]} | 400 | stream name
      admin | PUT streams/live/floor | {"kbps":65536} | 400 | expected 0 to 65535
      admin | PUT streams/live/floor | {}             | 400 | "kbps" is required
      admin | PUT streams/none/floor | {"kbps":800}   | 404 | none
      fan   | PUT streams/live/floor | {"kbps":800}   | 403 | admin token
      fan   | POST clips | {"stream":"live","last_seconds":10,"title":"a"} | 403 | admin token
      admin | POST clips | {"stream":"live","last_seconds":65}             | 400 | last_seconds
      admin | POST clips | {"stream":"live","first":4,"last":6}            | 404 | its latest is 5
      admin | POST clips | {"stream":"live","first":4,"last":3}            | 400 | first is 4
      fan   | POST clips | {"stream":"live","in_ms":0,"out_ms":9}          | 403 | admin token
      fan   | POST clips | {"stream":"live","last_seconds":10,"last":-1}   | 400 | last must be
      admin | POST clips | {"stream":"live","in_ms":0,"out_ms":12001}      | 400 | out_ms <= 12000
      admin | POST clips | {"stream":"live","in_ms":0,"last":1}            | 400 | expected either
      admin | GET streams/live/preview?in_ms=0 | ``                        | 400 | out_ms must be
      admin | PUT clips/none/title   | {"title":" "}                       | 400 | must not be empty
      admin | PUT streams/live/title | {}                                  | 400 | "title" is required
      fan   | PUT streams/live/title | {"title":"a"}                       | 403 | admin token
      fan   | POST clips/a/pin       | ``                                  | 403 | admin token
      admin | POST clips | {"stream":"none","last_seconds":2}              | 404 | does not exist
      admin | POST clips | {"stream":"live","name":"../a","last_seconds":2}| 400 | clip name
      admin | POST clips | {"stream":"live","frist":1}                     | 400 | "frist" is unknown
      admin | POST clips | {"stream":"live","first":[]}                    | 400 | "first" has the wrong
      admin | POST clips | {"stream":                                      | 400 | invalid JSON
      """)
  void shouldRefuseBadRequestsAndNameTheCause(
      String caller, String route, String body, int expectedStatus, String expectedError)
      throws Exception {
    Map<String, String> tokens =
        Map.of(
            "admin",
            origins.adminToken,
            "fan",
            origins.issueTicket(50),
            "forged",
            Ticket.issueTicket(new byte[32], 50, 0).toToken());
    HttpResponse<byte[]> response =
        origins.sendRequest(
            0, tokens.getOrDefault(caller, caller), route, body.getBytes(StandardCharsets.UTF_8));
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(Json.MAPPER.readTree(response.body()).path("error").asText())
        .contains(expectedError);
  }

  @Test
  void shouldRefuseAnOversizedUploadBeforeReadingIt() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort())) {
      socket.setSoTimeout(20_000);
      String request =
          "POST /api/v1/uploads HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 5000000000\r\n\r\nx"
              .formatted(origins.adminToken);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void shouldRefuseASecondProcessOnTheSameDataDirectory() {
    assertThatThrownBy(() -> origins.startServer(0))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("in use");
  }

  @Test
  void shouldReportRotationsInStatusAndMetrics() throws Exception {
    int keyIndex = origins.requestAsOperator(1, "POST keys/rotate").path("key_index").asInt();
    assertThat(
            origins
                .requestJson(1, origins.keys.readToken(Role.MONITOR), "GET status", "")
                .path("key_index")
                .asInt())
        .isEqualTo(keyIndex)
        .isEqualTo(1);
    assertThat(origins.sendRequest(1, "none", "GET /metrics").body())
        .asString(StandardCharsets.UTF_8)
        .contains(
            "gareplay_origin_segments_total",
            "gareplay_origin_recently_dropped_video_seconds 0.0",
            "gareplay_origin_requests_seconds_count{route=\"POST keys/rotate\"} 1");
  }

  @Test
  void shouldDescribeExactlyTheRegisteredRoutesInOpenApi() throws Exception {
    List<String> documentedRoutes = new ArrayList<>();
    String path = "";
    for (String line :
        new String(
                origins.sendRequest(0, "none", "GET /openapi.yaml").body(), StandardCharsets.UTF_8)
            .lines()
            .toList()) {
      String key = line.strip().replace(":", "");
      if (line.startsWith("  /")) {
        path = key;
      } else if (line.matches(" {4}(get|put|post|delete):") && path.startsWith("/api/v1/")) {
        documentedRoutes.add(
            key.toUpperCase(Locale.ROOT) + " " + path.substring("/api/v1/".length()));
      }
    }
    assertThat(documentedRoutes)
        .containsExactlyInAnyOrderElementsOf(origins.servers[0].listRoutes());
  }
}
