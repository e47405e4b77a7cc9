package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Mp4Writer;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each answer of the API is true, on whichever replica. */
class ApiConsistencyTest {
  @TempDir static Path directory;
  private static LoopbackOrigins origins;
  private static Recording recording;

  @BeforeAll
  static void startOrigins() throws Exception {
    origins = new LoopbackOrigins(directory);
    recording = BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1);
  }

  @AfterAll
  static void stopOrigins() {
    origins.close();
  }

  @AfterEach
  void restoreLinks() throws Exception {
    origins.isolatedIds.clear();
    for (int id = 0; id < 3; id++) {
      origins.waitUntilHealthy(id);
    }
  }

  @Test
  void shouldServeOnlySavedSegmentsOnAnIsolatedReplica() throws Exception {
    origins.publishRecording("live", recording);
    assertThat(origins.requestAsOperator(0, "GET streams/live/segments").path("segments"))
        .hasSize(1);
    OriginApiClient client = new OriginApiClient(origins.venue, origins.keys);
    origins.isolatedIds.add(0);
    String seasonToken = origins.issueTicket(7);
    issueTicket(7);
    revokeTickets("{'seats':[{'block':0,'seat':7}]}");
    String replacement = issueTicket(7);
    int missedNumber = origins.publishRecording("live", recording).get(0).segment().number();

    assertThat(
            List.of(
                requestStatus(
                    0, origins.adminToken, "GET streams/live/segments/" + missedNumber, ""),
                requestStatus(0, origins.adminToken, "GET streams/live/segments", ""),
                requestStatus(
                    0,
                    origins.adminToken,
                    "POST tickets/revoke",
                    "{'tokens':['" + replacement + "']}"),
                requestStatus(0, seasonToken, "GET streams", ""),
                requestStatus(0, replacement, "GET streams", "")))
        .containsOnly(503);
    HttpResponse<byte[]> saved =
        origins.sendRequest(0, origins.adminToken, "GET streams/live/segments/0");
    assertThat(saved.statusCode()).isEqualTo(200);
    assertThat(saved.headers().firstValue("X-Stale")).contains("true");
    client.sendRequest("PUT", "streams/live/title", Map.of("title", "Main"));
    assertThat(client.sendRequest("GET", "streams/live/segments", null).path("segments"))
        .hasSize(2);
  }

  @Test
  void shouldExportEverySegmentAlthoughTheFirstReplicaLags() throws Exception {
    origins.publishRecording("lagging", recording);
    OriginApiClient client = new OriginApiClient(origins.venue, origins.keys);
    origins.isolatedIds.add(0);
    origins.publishRecording("lagging", recording);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new VideoDownloader(client, 0).downloadStream("lagging", 0, output);

    assertThat(output.toByteArray()).isEqualTo(joinSegments("lagging", 2));
  }

  @Test
  void shouldEndAnExportThatIsSlowerThanItsLiveStream() throws Exception {
    origins.publishRecording("growing", recording);
    byte[] expected = joinSegments("growing", 1);
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    OutputStream output =
        new FilterOutputStream(copy) {
          @Override
          public void write(byte[] bytes) throws IOException {
            if (copy.size() == 0) {
              origins.publishRecording("growing", recording);
            }
            copy.write(bytes);
          }
        };
    new VideoDownloader(new OriginApiClient(origins.venue, origins.keys), 0, /* pageSize= */ 1)
        .downloadStream("growing", 0, output);

    assertThat(copy.toByteArray()).isEqualTo(expected);
  }

  /** Like a replica with a full disk, it lists a segment whose file it cannot get. */
  @Test
  void shouldExportASegmentThatTheListingReplicaLacks() throws Exception {
    origins.publishRecording("lacking", recording);
    origins.requestAsOperator(0, "GET streams/lacking/segments");
    List<Path> earlierFiles = Directories.listEntries(origins.getDataDirectory(0));
    origins.publishRecording("lacking", recording);
    byte[] expected = joinSegments("lacking", 2);
    origins.requestAsOperator(0, "GET streams/lacking/segments");
    List<Path> lastFiles = new ArrayList<>();
    LoopbackOrigins.waitUntil(
        () ->
            lastFiles.addAll(
                Directories.listEntries(origins.getDataDirectory(0)).stream()
                    .filter(file -> file.getFileName().toString().startsWith("segment-"))
                    .filter(file -> !earlierFiles.contains(file))
                    .toList()));
    ByteArrayOutputStream output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            origins.isolatedIds.add(0);
            lastFiles.forEach(file -> file.toFile().delete());
            super.write(bytes, offset, length);
          }
        };
    new VideoDownloader(new OriginApiClient(origins.venue, origins.keys), 0)
        .downloadStream("lacking", 0, output);

    assertThat(output.toByteArray()).isEqualTo(expected);
    assertThat(origins.servers[0].getReplica().getStatus().replica().missingFileCount())
        .isPositive();
  }

  private static byte[] joinSegments(String stream, int expectedCount) throws Exception {
    String route = "GET streams/" + stream + "/segments";
    List<String> numbers = origins.requestAsOperator(1, route).findValuesAsText("segment");
    assertThat(numbers).hasSize(expectedCount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Mp4Writer writer = new Mp4Writer(output);
    for (String number : numbers) {
      writer.writeSegment(origins.sendRequest(1, origins.adminToken, route + "/" + number).body());
    }
    return output.toByteArray();
  }

  @Test
  void shouldKeepTheDeadlineThatAnIsolatedLeaderLists() throws Exception {
    AtomicReference<SegmentId> segment = new AtomicReference<>();
    origins.publicationListener =
        (id, record) -> {
          if (record.getBody() instanceof Manifest manifest
              && segment.compareAndSet(null, manifest.segment())) {
            origins.isolatedIds.add(id);
          }
        };
    origins.publishRecording("isolated", recording);
    OriginReplica former = origins.servers[origins.isolatedIds.iterator().next()].getReplica();

    OriginReplica other =
        origins.servers[(origins.isolatedIds.iterator().next() + 1) % 3].getReplica();
    other.awaitCurrent();
    StreamRoutes.awaitFinalDeadlines(former, List.of(segment.get()));
    StreamRoutes.awaitFinalDeadlines(other, List.of(segment.get()));

    assertThat(former.<Manifest>queryMatch(match -> match.readManifest(segment.get())))
        .isEqualTo(other.queryMatch(match -> match.readManifest(segment.get())));
  }

  @Test
  void shouldRefuseASecondUploadAndOneWhoseTicketIsRevokedMeanwhile() throws Exception {
    String token = origins.issueTicket(40);
    byte[] video = recording.toMp4();
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort())) {
      String header =
          "POST /api/v1/uploads?title=Revoked HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
              .formatted(token, video.length);
      socket.getOutputStream().write(header.getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      HttpResponse<byte[]> second = origins.sendRequest(0, token, "POST uploads");
      assertThat(second.statusCode()).isEqualTo(429);
      assertThat(second.headers().firstValue("Retry-After")).isPresent();

      revokeTickets("{'tokens':['" + token + "']}");
      socket.getOutputStream().write(video);
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("HTTP/1.1 401");
    }
    assertThat(origins.requestAsOperator(0, "GET clips?state=pending").findValuesAsText("title"))
        .doesNotContain("Revoked");
  }

  @Test
  void shouldAcceptNoTicketBeforeCatchingUp() throws Exception {
    String token = origins.issueTicket(8);
    revokeTickets("{'tokens':['" + token + "']}");
    origins.servers[2].close();
    origins.isolatedIds.add(2);
    origins.startServer(2);

    assertThat(requestStatus(2, token, "POST clips", "{}")).isEqualTo(503);
    restoreLinks();
    assertThat(requestStatus(2, token, "POST clips", "{}")).isEqualTo(401);
  }

  @Test
  void shouldReportARepeatedTokenAsRevokedOnce() throws Exception {
    assertThat(revokeTickets("{'tokens':['%s','x','%<s']}".formatted(issueTicket(1))))
        .containsExactly("revoked", "invalid", "already_revoked");
  }

  /** A restore forgets that the replacement was issued. */
  @Test
  void shouldRevokeAReplacementThatTheLogDoesNotKnow() throws Exception {
    String original = issueTicket(77);
    Ticket seat = Ticket.parseToken(original);
    long matchId = origins.servers[0].getReplica().queryMatch(MatchState::getMatchId);
    String replacement =
        Ticket.issueTicket(
                origins.keys.readTicketSecret(), seat.phoneId(), seat.block(), matchId, 1)
            .toToken();

    assertThat(revokeTickets("{'tokens':['%s','%s']}".formatted(original, replacement)))
        .containsOnly("revoked");
    assertThat(requestStatus(2, replacement, "GET streams", "")).isEqualTo(401);
    assertThat(issueTicket(77)).isNotIn(original, replacement);
  }

  @Test
  void shouldRevokeASeatAgainOnlyAfterItsReplacement() throws Exception {
    String request = "{'seats':[{'block':0,'seat':2},{'block':0,'seat':2}]}";
    assertThat(revokeTickets(request)).containsOnly("invalid");
    issueTicket(2);
    assertThat(revokeTickets(request)).containsExactly("revoked", "already_revoked");
    assertThat(revokeTickets(request)).containsOnly("already_revoked");

    String replacement = issueTicket(2);
    assertThat(requestStatus(2, replacement, "GET streams", "")).isEqualTo(200);
    assertThat(revokeTickets(request)).containsExactly("revoked", "already_revoked");
    assertThat(requestStatus(2, replacement, "GET streams", "")).isEqualTo(401);
  }

  @Test
  void shouldGiveConcurrentRotationsTheirOwnIndexes() throws Exception {
    List<Callable<Integer>> rotations =
        IntStream.range(0, 120)
            .<Callable<Integer>>mapToObj(
                index ->
                    () ->
                        origins
                            .requestAsOperator(index % 3, "POST keys/rotate")
                            .path("key_index")
                            .asInt())
            .toList();
    ExecutorService executor = Executors.newFixedThreadPool(30);
    try {
      assertThat(executor.invokeAll(rotations))
          .extracting(future -> future.get())
          .doesNotHaveDuplicates();
    } finally {
      executor.shutdown();
    }
  }

  @Test
  void shouldHideAStoppedStreamsReplayFromFansAndKeepItsVideoAfterRemoval() throws Exception {
    origins.publishRecording("tunnel", recording);
    origins.requestJson(
        0,
        origins.adminToken,
        "POST clips",
        "{'stream':'tunnel','name':'walk','first':0,'last':0}");
    String token = origins.issueTicket(9);
    assertThat(requestStatus(1, token, "GET clips/walk", "")).isEqualTo(200);

    origins.requestAsOperator(0, "POST streams/tunnel/stop");
    assertThat(requestStatus(1, token, "GET clips/walk", "")).isEqualTo(404);
    assertThat(requestStatus(1, token, "GET clips/walk/thumbnail", "")).isEqualTo(404);

    LoopbackOrigins.waitUntil(
        () -> requestStatus(0, origins.adminToken, "DELETE streams/tunnel", "") == 200);
    assertThat(requestStatus(1, origins.adminToken, "GET streams/tunnel/segments/0", ""))
        .isEqualTo(200);
    assertThat(requestStatus(1, token, "POST clips", "{'stream':'tunnel','last_seconds':10}"))
        .isEqualTo(404);
  }

  @Test
  void shouldFillAPageWithTheSegmentsThatHaveTheRendition() throws Exception {
    origins.publishRecording("ladder", recording);
    LayerChunk chunk = Layers.createChunk(new byte[100], 10, 2000, true);
    Recording twoRenditions =
        new Recording(
            new StreamFormat(2000, 2000, List.of(2, 1)),
            List.of(List.of(new CaptureChunk(List.of(chunk, chunk), true))));
    origins.publishRecording("ladder", twoRenditions);

    assertThat(
            origins
                .requestAsOperator(0, "GET streams/ladder/segments?rendition=1&limit=1")
                .path("segments"))
        .hasSize(1);
  }

  @Test
  void shouldShowTheInPointInAThumbnail() throws Exception {
    origins.publishRecording("pitch", recording);
    List<Sha256> hashes = new ArrayList<>();
    for (int inMs : List.of(0, 1000, 1999)) {
      String name =
          origins
              .requestJson(
                  0,
                  origins.adminToken,
                  "POST clips",
                  "{'stream':'pitch','in_ms':%d,'out_ms':2000}".formatted(inMs))
              .path("name")
              .asText();
      HttpResponse<byte[]> response =
          origins.sendRequest(0, origins.adminToken, "GET clips/" + name + "/thumbnail");
      assertThat(response.statusCode()).isEqualTo(200);
      hashes.add(Sha256.hashBytes(response.body()));
    }

    assertThat(hashes).doesNotHaveDuplicates();
  }

  @Test
  void shouldNotServeTheCachedThumbnailOfARejectedUpload() throws Exception {
    origins
        .servers[0]
        .getReplica()
        .uploadClip(
            new Upload(
                "selfie",
                "",
                10,
                Clip.State.PENDING,
                recording.format(),
                recording.getWholeSegments()))
        .join()
        .requireOk();
    String token = origins.issueTicket(10);
    assertThat(requestStatus(0, token, "GET clips/selfie/thumbnail", "")).isEqualTo(200);

    origins.requestAsOperator(0, "POST clips/selfie/withdraw");
    assertThat(requestStatus(0, token, "GET clips/selfie/thumbnail", "")).isEqualTo(404);
  }

  @Test
  void shouldDownloadARemovedStreamAfterItsNameIsReused() throws Exception {
    int removedId = origins.publishRecording("roof", recording).get(0).segment().streamId();
    VideoDownloader downloader =
        new VideoDownloader(new OriginApiClient(origins.venue, origins.keys), 0);
    byte[] expected = downloadRoof(downloader, 0);
    origins.requestAsOperator(0, "POST streams/roof/stop");
    LoopbackOrigins.waitUntil(
        () -> requestStatus(0, origins.adminToken, "DELETE streams/roof", "") == 200);
    origins
        .servers[0]
        .getReplica()
        .executeCommand(new Command.ConfigureStream("roof", recording.format()));

    assertThat(downloader.listStreamIds("roof"))
        .extracting(id -> id.asInt())
        .hasSize(2)
        .startsWith(removedId);
    assertThat(downloadRoof(downloader, removedId)).isEqualTo(expected);
    assertThatThrownBy(() -> downloadRoof(downloader, 0)).hasMessageContaining("no saved segment");
    assertThatThrownBy(() -> downloadRoof(downloader, removedId ^ 1)).hasMessageContaining("404");
  }

  private static byte[] downloadRoof(VideoDownloader downloader, int streamId) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    downloader.downloadStream("roof", streamId, output);
    return output.toByteArray();
  }

  private static String issueTicket(int seat) throws Exception {
    return origins
        .requestJson(
            1, origins.adminToken, "POST tickets", "{'seats':[{'block':0,'seat':" + seat + "}]}")
        .path("tokens")
        .path(0)
        .asText();
  }

  private static List<String> revokeTickets(String json) throws Exception {
    List<String> results = new ArrayList<>();
    origins
        .requestJson(1, origins.adminToken, "POST tickets/revoke", json)
        .path("results")
        .forEach(result -> results.add(result.asText()));
    return results;
  }

  private static int requestStatus(int id, String token, String route, String json)
      throws Exception {
    return origins
        .sendRequest(id, token, route, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
        .statusCode();
  }
}
