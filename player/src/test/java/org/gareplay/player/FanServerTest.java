package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.gareplay.protocol.phone.Outcome.KEY_ONLY;
import static org.gareplay.protocol.phone.Outcome.REDUCED;
import static org.gareplay.protocol.phone.Outcome.SKIPPED;

import io.javalin.Javalin;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.tower.CutResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FanServerTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  @TempDir static Path directory;
  private static List<LayerChunk> segments;
  private static List<LayerChunk> restartedSegments;
  private static List<LayerChunk> shortSegments;
  private static List<LayerChunk> smallShortSegments;

  private final ScriptedClient client = new ScriptedClient();
  private FanServer server;

  @BeforeAll
  static void encodeSegments() throws Exception {
    segments = TestMedia.encodeSegments(directory, 320, 5, 2000);
    shortSegments = TestMedia.encodeSegments(directory, 320, 5, 200);
    smallShortSegments = TestMedia.encodeSegments(directory, 160, 5, 200);
    restartedSegments = TestMedia.encodeSegments(directory, 160, 2, 2000);
  }

  @BeforeEach
  void startServer() throws IOException {
    server = client.startServer(0);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void ffmpegDecodesOnlySourceFramesThroughEveryOutcome() throws Exception {
    var outcomes = List.of(FULL, KEY_ONLY, SKIPPED, SKIPPED, FULL);
    for (int index = 0; index < outcomes.size(); index++) {
      client.playSegment(index, outcomes.get(index), segments.get(index));
    }
    List<String> expected = new ArrayList<>(hashSourceFrames(segments.get(0)));
    expected.addAll(Collections.nCopies(30, hashSourceFrames(segments.get(1)).get(0)));
    expected.addAll(hashSourceFrames(segments.get(4)).subList(0, 30));
    assertThat(hashLiveFrames(expected.size())).isEqualTo(expected);
    assertThat(fetchText("/live/index.m3u8").body())
        .containsSubsequence("full main", "key_only main", "skipped main", "full main")
        .doesNotContain("#EXT-X-DISCONTINUITY\n");
  }

  @Test
  void ffmpegFollowsCameraRestartAtAnotherResolution() throws Exception {
    client.playSegment(3, FULL, segments.get(3));
    client.playSegment(4, FULL, restartedSegments.get(0));
    client.playSegment(5, FULL, restartedSegments.get(1));
    List<LayerChunk> played =
        List.of(segments.get(3), restartedSegments.get(0), restartedSegments.get(1));
    List<String> allFrames = new ArrayList<>();
    for (LayerChunk segment : played) {
      allFrames.addAll(hashSourceFrames(segment));
    }
    assertThat(hashLiveFrames(150)).isEqualTo(allFrames.subList(0, 150));
    assertThat(fetchText("/live/index.m3u8").body()).containsOnlyOnce("#EXT-X-DISCONTINUITY\n");
  }

  @Test
  void ffmpegDecodesShortSegmentsThroughRenditionSwitchLossAndPause() throws Exception {
    client.selectSegmentDuration(200);
    client.playSegments(shortSegments, 0, 10);
    for (int number = 10; number < 20; number++) {
      client.playSegment(number, REDUCED, smallShortSegments.get(number));
    }
    client.playSegments(shortSegments, 20, 28);
    client.playSegment(28, KEY_ONLY, shortSegments.get(28));
    client.playSegment(29, SKIPPED, shortSegments.get(29));
    client.playSegments(shortSegments, 40, 50);
    List<String> expected = new ArrayList<>();
    for (var group :
        List.of(
            shortSegments.subList(0, 10),
            smallShortSegments.subList(10, 20),
            shortSegments.subList(20, 28))) {
      expected.addAll(hashSourceFrames(Layers.mergeChunks(group)));
    }
    expected.addAll(Collections.nCopies(10, expected.get(expected.size() - 1)));
    expected.addAll(hashSourceFrames(Layers.mergeChunks(shortSegments.subList(40, 45))));
    assertThat(hashLiveFrames(expected.size())).isEqualTo(expected);
  }

  @Test
  void listsShortSegmentsAsPartsAndBlocksForTheHintedOne() throws Exception {
    client.selectSegmentDuration(200);
    client.playSegments(shortSegments, 7, 22);
    assertThat(fetchText("/api/state").body()).contains("\"unplayable\":false");
    String playlist = fetchText("/live/index.m3u8").body();
    assertThat(playlist)
        .contains("PART-HOLD-BACK=0.600", "#EXT-X-PART-INF:PART-TARGET=0.200")
        .containsOnlyOnce("#EXTINF:2.000,full main");
    assertThat(playlist.lines().filter(line -> line.startsWith("#EXT-X-PART:DURATION=0.200")))
        .hasSize(12)
        .filteredOn(line -> line.endsWith("INDEPENDENT=YES"))
        .hasSize(2);
    String hint = playlist.replaceAll("(?s).*PRELOAD-HINT:TYPE=PART,URI=\"(.*)\"\n", "$1");
    var part = HTTP.sendAsync(createRequest("/live/" + hint).build(), BodyHandlers.ofByteArray());
    String reloadPath = "/live/index.m3u8?_HLS_part=2&_HLS_msn=" + (fetchFirstSequence() + 1);
    var reload = HTTP.sendAsync(createRequest(reloadPath).build(), BodyHandlers.ofString());
    assertThatThrownBy(() -> CompletableFuture.anyOf(part, reload).get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    client.playSegments(shortSegments, 22, 23);
    assertThat(part.get().body()).isEqualTo(ScriptedClient.joinChunk(shortSegments.get(22)));
    assertThat(reload.get().body()).contains("#EXT-X-PART:DURATION=0.200,URI=\"" + hint);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 2000})
  void keepsPartTargetAndPartsAfterSwitchToAnotherSegmentDuration(int segmentMs) throws Exception {
    List<LayerChunk> goalSegments = TestMedia.encodeSegments(directory, 320, 1, segmentMs);
    client.playSegments(shortSegments, 0, 14);
    List<String> earlierParts = listPartTags(fetchText("/live/index.m3u8").body());
    client.subscribeStream(ScriptedClient.GOAL_STREAM);
    client.playSegments(goalSegments, 0, goalSegments.size());

    String playlist = fetchText("/live/index.m3u8").body();
    assertThat(playlist).contains("PART-TARGET=0.200", "#EXT-X-PRELOAD-HINT");
    assertThat(listPartTags(playlist))
        .hasSize(24)
        .startsWith(earlierParts.toArray(String[]::new))
        .allMatch(tag -> tag.contains("DURATION=0.200"));
    Files.write(directory.resolve("parts.mp4"), fetchLiveBytes("init|parts"));
    List<String> expected =
        new ArrayList<>(hashSourceFrames(Layers.mergeChunks(shortSegments.subList(0, 10))));
    expected.addAll(hashSourceFrames(Layers.mergeChunks(shortSegments.subList(10, 14))));
    expected.addAll(hashSourceFrames(Layers.mergeChunks(goalSegments)));
    assertThat(hashFrames("-i parts.mp4")).isEqualTo(expected);
  }

  @Test
  void dropsVideoOfStoppedCameraThatViewerHasLeft() throws Exception {
    client.playSegments(segments, 0, 2);
    client.subscribeStream(ScriptedClient.GOAL_STREAM);
    client.playSegments(segments, 0, 1);
    client.publishStreams(
        2000,
        client.createEntry(ScriptedClient.MAIN_STREAM_ID, ScriptedClient.MAIN_STREAM, true),
        client.createEntry(ScriptedClient.GOAL_STREAM_ID, ScriptedClient.GOAL_STREAM, false));
    assertThat(fetchText("/live/index.m3u8").body())
        .containsOnlyOnce("#EXTINF")
        .contains("full goal");
  }

  @ParameterizedTest
  @CsvSource({
    "_HLS_part=0, 0, 400",
    "_HLS_msn=%d, 3, 400",
    "_HLS_msn=%d&_HLS_part=15, 1, 400",
    "_HLS_msn=x, 0, 400",
    "_HLS_msn=%d, 2, 503"
  })
  void refusesReloadThatCannotBeAnswered(String query, int sequenceOffset, int expectedStatus)
      throws Exception {
    client.playSegment(0, FULL, segments.get(0));
    String path = "/live/index.m3u8?" + query.formatted(fetchFirstSequence() + sequenceOffset);
    assertThat(fetchText(path).statusCode()).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=4-7, 206, ftyp",
    "bytes=4-, 206, ftyp",
    "bytes=-9999999, 206, ftyp",
    "bytes=9999999-, 416, selects none",
    "'bytes=0-1,4-7', 200, ftyp"
  })
  void servesByteRange(String range, int expectedStatus, String expectedText) throws Exception {
    client.playSegment(0, FULL, segments.get(0));
    var response =
        HTTP.send(
            createRequest("/live/init/1.mp4").header("Range", range).build(),
            BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains(expectedText);
    if (range.equals("bytes=4-7")) {
      assertThat(response.body()).isEqualTo("ftyp");
      assertThat(response.headers().firstValue("Content-Range").orElseThrow())
          .matches("bytes 4-7/\\d+");
    }
  }

  @Test
  void ffmpegPlaysRecentSeconds() throws Exception {
    client.selectSegmentDuration(200);
    client.playSegments(shortSegments, 0, 25);
    assertThat(hashFrames("-i " + getUrl("/live/recent.m3u8"))).hasSize(150);
  }

  @Test
  void redirectKeepsThePrefixOfAProxy() throws Exception {
    client.playSegments(segments, 0, 1);
    assertThat(fetchRecentPath("/phones/7")).matches("/phones/7/recent/[^/]+/index.m3u8");
  }

  @Test
  void replaysStartAtTimeZero() throws Exception {
    client.playSegments(segments, 3, 5);
    var clip = client.publishClip(1, "goal", "Goal", false);
    var request = startClipRequest("/clips/goal/index.m3u8");
    client.deliverClipSegment(clip, 0, segments.get(3));
    client.deliverClipSegment(clip, 1, segments.get(4));
    request.get();

    for (String path : List.of("/clips/goal/index.m3u8", fetchRecentPath(""))) {
      List<String> packets =
          TestMedia.runFfmpeg(directory, "-copyts -i " + getUrl(path) + " -c copy -f framecrc -");
      for (String track : List.of("0,", "1,")) {
        assertThat(packets.stream().filter(line -> line.startsWith(track)).findFirst())
            .hasValueSatisfying(line -> assertThat(line).matches(track + " +0,.*"));
      }
    }
  }

  @Test
  void segmentAfterDiscontinuityDecodesWithoutItsMap() throws Exception {
    client.playSegment(3, FULL, segments.get(3));
    client.playSegment(4, FULL, restartedSegments.get(0));

    String url = getUrl("/live/segments/" + (fetchFirstSequence() + 1) + ".m4s");
    assertThat(hashFrames("-i " + url)).isEqualTo(hashSourceFrames(restartedSegments.get(0)));
  }

  @Test
  void reloadReturnsAFillerWhileTheCameraPauses() throws Exception {
    client.playSegments(segments, 0, 1);
    long fillerSequence = fetchFirstSequence() + 1;
    client.hlsTimeMs = 5000;

    assertThat(fetchText("/live/index.m3u8?_HLS_msn=" + fillerSequence).body())
        .containsSubsequence("full main", "paused main");
    client.playSegments(segments, 3, 5);
    List<String> expected = new ArrayList<>(hashSourceFrames(segments.get(0)));
    expected.addAll(Collections.nCopies(10, expected.get(0)));
    expected.addAll(hashSourceFrames(segments.get(3)));
    assertThat(hashLiveFrames(expected.size())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000, 4000, 200", "1000, 2000, 404", "2100, 4000, 404"})
  void thumbnailIsAKeyFrameWithinTheClipIfItsInPointWasMissed(
      int inMs, int outMs, int expectedStatus) throws Exception {
    client.playSegments(segments, 1, 3);
    client.publishTrimmedClip(2000, 3, inMs, outMs);
    assertThat(fetchText("/clips/goal/thumbnail.mp4").statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void lateJoinerReceivesSourceBytes() throws Exception {
    client.playSegment(2, SKIPPED, segments.get(2));
    client.playSegment(3, FULL, segments.get(3));
    assertThat(fetchLiveBytes("init|segments"))
        .isEqualTo(ScriptedClient.joinChunk(segments.get(3)));
  }

  @Test
  void reloadBlocksUntilRequestedSegmentExists() throws Exception {
    client.playSegment(0, FULL, segments.get(0));
    long sequence = fetchFirstSequence();
    var response =
        HTTP.sendAsync(
            createRequest("/live/index.m3u8?_HLS_msn=" + (sequence + 1)).build(),
            BodyHandlers.ofString());
    assertThatThrownBy(() -> response.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    client.playSegment(1, FULL, segments.get(1));
    assertThat(response.get().body()).contains("segments/" + (sequence + 1) + ".m4s\n");
  }

  @Test
  void clipIsRequestedOnceAndDisappearsWhenWithdrawn() throws Exception {
    var clip = client.publishClip(1, "goal", "Goal", false);
    var segment = startClipRequest("/clips/goal/segments/1.m4s");
    client.deliverClipSegment(clip, 0, segments.get(2));
    assertThat(segment.get().statusCode()).isEqualTo(200);
    assertThat(fetchText("/clips/goal/index.m3u8").body()).doesNotContain("ENDLIST");
    client.deliverClipSegment(clip, 1, segments.get(3));
    assertThat(hashFrames("-i " + getUrl("/clips/goal/index.m3u8")))
        .hasSize(120)
        .containsSequence(hashSourceFrames(segments.get(3)));
    assertThat(client.requestedClips).containsExactly("goal");

    client.publishClip(2, "goal", "Goal", true);
    client.publishClip(1, "goal", "Goal", false);
    for (String resource : List.of("index.m3u8", "segments/1.m4s", "thumbnail.mp4")) {
      assertThat(fetchText("/clips/goal/" + resource).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void unconfirmedClipIsNotServedFromItsDownload() throws Exception {
    var clip = client.publishClip(1, "goal", "Goal", false);
    var segment = startClipRequest("/clips/goal/segments/1.m4s");
    client.deliverClipSegment(clip, 0, segments.get(2));
    assertThat(segment.get().statusCode()).isEqualTo(200);

    client.reportConfirmation("goal", false);
    assertThat(fetchText("/clips/goal/segments/1.m4s").statusCode()).isEqualTo(404);
    client.reportConfirmation("goal", true);
    assertThat(fetchText("/clips/goal/thumbnail.mp4").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revokedPhoneDiscardsItsCopiesOfVideo(boolean towerConnected) throws Exception {
    client.playSegments(segments, 0, 2);
    String replayPath = fetchRecentPath("");
    String livePath = "/live/segments/" + fetchFirstSequence() + ".m4s";
    var clip = client.publishClip(1, "goal", "Goal", false);
    var segment = startClipRequest("/clips/goal/segments/1.m4s");
    for (int index = 0; index < clip.getSegmentCount(); index++) {
      client.deliverClipSegment(clip, index, segments.get(2));
    }
    assertThat(segment.get().statusCode()).isEqualTo(200);

    if (towerConnected) {
      client.reportFailure(PhoneListener.Failure.TICKET_REVOKED);
    } else {
      client.reportKeyExpiry();
    }

    for (String path : List.of(replayPath, livePath, "/clips/goal/thumbnail.mp4")) {
      assertThat(fetchText(path).statusCode()).as(path).isEqualTo(404);
    }
    var repeated = startClipRequest("/clips/goal/segments/1.m4s");
    while (client.requestedClips.size() < 2 && !repeated.isDone()) {
      Thread.onSpinWait();
    }
    assertThat(client.requestedClips).containsExactly("goal", "goal");
  }

  @Test
  void clipPlaylistStartsAtInPointAndEndsAtOutPoint() throws Exception {
    var clip =
        client.publishClip(
            1,
            "goal",
            ClipEntry.Rank.OFFICIAL,
            ScriptedClient.MAIN_STREAM_ID,
            new ClipEntry.Run(0, 2),
            600);
    var init = startClipRequest("/clips/goal/init/1.mp4");
    client.deliverClipSegment(clip, 0, segments.get(0));
    assertThat(init.get().statusCode()).isEqualTo(200);
    client.deliverClipSegment(clip, 1, segments.get(1));
    assertThat(fetchText("/clips/goal/index.m3u8").body())
        .containsSubsequence(
            "TIME-OFFSET=0.005,PRECISE=YES", "#EXTINF:1.400", "#EXTINF:1.400", "ENDLIST");
    List<String> expectedFrames =
        new ArrayList<>(hashSourceFrames(segments.get(0)).subList(18, 60));
    expectedFrames.addAll(hashSourceFrames(segments.get(1)).subList(0, 42));
    assertThat(hashFrames("-i " + getUrl("/clips/goal/index.m3u8") + " -vf fps=30"))
        .isEqualTo(expectedFrames);
  }

  @Test
  void pagesThroughClipsInOrderOfCreation() throws Exception {
    int sequence = 0;
    for (String name : List.of("first", "second", "third", "first")) {
      client.publishClip(
          ++sequence,
          name,
          ClipEntry.Rank.FAN,
          ScriptedClient.MAIN_STREAM_ID,
          new ClipEntry.Run(0, 2),
          0);
    }
    assertThat(fetchText("/api/clips?limit=2").body())
        .containsSubsequence("\"has_more\":true", "third", "\"sequence\":2")
        .doesNotContain("first");
    assertThat(fetchText("/api/clips?before=2").body())
        .contains("\"has_more\":false", "first")
        .doesNotContain("second");
    assertThat(fetchText("/api/clips?rank=best").body()).contains("rank must be");
  }

  @Test
  void refusesRecentSecondsOfStoppedCamera() throws Exception {
    client.playSegments(segments, 0, 2);
    String path = fetchRecentPath("");
    assertThat(fetchText(path).statusCode()).isEqualTo(200);
    client.publishDirectory(2000, true);
    assertThat(fetchText(path).statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "2, 7"})
  void dropsVideoOfCameraThatLeftTheDirectory(long matchId, int streamId) throws Exception {
    client.playSegments(segments, 0, 2);
    String replayPath = fetchRecentPath("");
    String livePath = "/live/segments/" + fetchFirstSequence() + ".m4s";

    client.publishDirectory(
        new Directory(
            2,
            matchId,
            2000,
            List.of(client.createEntry(streamId, ScriptedClient.MAIN_STREAM, false))));

    assertThat(fetchText(replayPath).statusCode()).isEqualTo(404);
    assertThat(fetchText(livePath).statusCode()).isEqualTo(404);
  }

  @Test
  void looksUpClipThatThePhoneDoesNotList() throws Exception {
    var response = startClipRequest("/api/clips/goal");
    client.publishClip(1, "goal", "Goal", false);

    assertThat(response.get().statusCode()).isEqualTo(200);
    assertThat(client.cancelledClips).containsExactly("goal");
  }

  @ParameterizedTest
  @CsvSource({
    "/api/state, Sec-Fetch-Site, same-origin, 200",
    "/api/state, Sec-Fetch-Site, same-site, 403",
    "/api/state, Sec-Fetch-Site, cross-site, 403",
    "/api/state, Referer, http://site.invalid/, 403",
    "/, Sec-Fetch-Site, cross-site, 200"
  })
  void letsOtherSitesOnlyLinkToThePage(String path, String header, String value, int expectedStatus)
      throws Exception {
    var response =
        HTTP.send(createRequest(path).header(header, value).build(), BodyHandlers.discarding());

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("frame-ancestors 'self'");
  }

  @Test
  void keepsTargetDurationWhenSkipFollowsShortenedSegment() throws Exception {
    client.playSegment(0, FULL, Layers.mergeChunks(shortSegments.subList(0, 4)));
    client.playSegment(1, SKIPPED, segments.get(1));

    assertThat(fetchText("/live/index.m3u8").body())
        .containsSubsequence("#EXTINF:0.800,full", "#EXTINF:2.000,skipped");
  }

  @Test
  void reportsStreamThatIsNotVideo() throws Exception {
    client.playSegment(0, FULL, Layers.createChunk(new byte[100], 10, 2000, true));
    assertThat(fetchText("/api/state").body()).contains("\"unplayable\":true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          settings|{"head_duty_allowed":true,"min_battery_level":2,"max_mobile_bytes":null}|min_battery_level
          settings|{"min_battery_level":0,"max_mobile_bytes":null}|head_duty_allowed
          subscription|{"stream":""}|stream must have
          subscription|null|JSON object
          subscription|{|invalid body
          """)
  void rejectsInvalidBody(String resource, String body, String expectedMessage) throws Exception {
    var response =
        HTTP.send(
            createRequest("/api/" + resource)
                .PUT(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "localhost,http://localhost,200",
    "localhost,http://site.invalid,403",
    "site.invalid,http://site.invalid,403"
  })
  void servesOnlyItsOwnOrigin(String host, String origin, int expectedStatus) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String request =
          "GET /api/state HTTP/1.0\r\nHost: %s\r\nOrigin: %s\r\n\r\n".formatted(host, origin);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void sharesThroughAnotherReplicaIfOneIsUnavailableOrDown() throws Exception {
    List<Javalin> replicas = List.of(startReplica(503), startReplica(201), startReplica(201));
    try {
      server.close();
      server =
          client.startServer(
              0,
              replicas.stream()
                  .map(replica -> URI.create("http://127.0.0.1:" + replica.port()))
                  .toArray(URI[]::new));
      replicas.get(1).stop();
      assertThat(postUpload("first").statusCode()).isEqualTo(503);
      HttpResponse<String> response = postUpload("second");
      assertThat(response.statusCode()).isEqualTo(201);
      assertThat(response.body()).isEqualTo("second");
    } finally {
      replicas.forEach(Javalin::stop);
    }
    assertThat(postUpload("third").statusCode()).isEqualTo(502);
  }

  @Test
  void reportsBusyPort() {
    assertThatThrownBy(() -> client.startServer(server.getPort()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + server.getPort());
  }

  @Test
  void servesTheExtendedRangeOfAnOpenClipAfterACutIsSaved() throws Exception {
    int streamId = ScriptedClient.MAIN_STREAM_ID;
    var clip =
        client.publishClip(1, "cut", ClipEntry.Rank.FAN, streamId, new ClipEntry.Run(0, 1), 0);
    var playlist =
        HTTP.sendAsync(createRequest("/clips/cut/index.m3u8").build(), BodyHandlers.ofString());
    client.firstClipRequest.get();
    client.deliverClipSegment(clip, 0, segments.get(0));
    assertThat(playlist.get().body()).containsOnlyOnce("#EXTINF");
    client.publishClip(2, "cut", ClipEntry.Rank.FAN, streamId, new ClipEntry.Run(0, 2), 0);
    client.cutResult = new CutResult(CutResult.Status.SAVED, "cut", 2);
    client.clipRequestListener =
        name -> new Thread(() -> client.deliverClipSegment(clip, 0, segments.get(0))).start();

    HTTP.send(
        createRequest("/api/cuts")
            .POST(HttpRequest.BodyPublishers.ofString("{\"stream\":\"main\"}"))
            .build(),
        BodyHandlers.ofString());

    assertThat(fetchText("/clips/cut/index.m3u8").body()).doesNotContain("#EXT-X-ENDLIST");
    assertThat(client.requestedClips).containsExactly("cut", "cut");
  }

  /** Returns once the request has ended, or has made the server ask the client for a clip. */
  private CompletableFuture<HttpResponse<Void>> startClipRequest(String path) {
    var response = HTTP.sendAsync(createRequest(path).build(), BodyHandlers.discarding());
    CompletableFuture.anyOf(response, client.firstClipRequest).join();
    return response;
  }

  /** Starts a server that echoes each upload with {@code status}. */
  private static Javalin startReplica(int status) {
    return Javalin.create(
            config ->
                config.routes.post(
                    "/api/v1/uploads", context -> context.status(status).result(context.body())))
        .start("127.0.0.1", 0);
  }

  private HttpResponse<String> postUpload(String body) throws Exception {
    return HTTP.send(
        createRequest("/api/origin/uploads")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        BodyHandlers.ofString());
  }

  /** Resolves the redirect as a player does that reaches the server under {@code proxyPrefix}. */
  private String fetchRecentPath(String proxyPrefix) throws Exception {
    String location = fetchText("/live/recent.m3u8").headers().firstValue("Location").orElseThrow();
    return URI.create(proxyPrefix + "/live/recent.m3u8").resolve(location).getPath();
  }

  private long fetchFirstSequence() throws Exception {
    return Long.parseLong(
        fetchText("/live/index.m3u8").body().replaceAll("(?s).*MEDIA-SEQUENCE:(\\d+).*", "$1"));
  }

  private static List<String> listPartTags(String playlist) {
    return playlist.lines().filter(line -> line.startsWith("#EXT-X-PART:")).toList();
  }

  /** Concatenates the resources in {@code directories} that the live playlist lists. */
  private byte[] fetchLiveBytes(String directories) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    String playlist = fetchText("/live/index.m3u8").body();
    for (MatchResult path :
        Pattern.compile("(?<!TYPE=PART,URI=\")(" + directories + ")/\\d+\\.\\w+")
            .matcher(playlist)
            .results()
            .toList()) {
      bytes.writeBytes(
          HTTP.send(createRequest("/live/" + path.group()).build(), BodyHandlers.ofByteArray())
              .body());
    }
    return bytes.toByteArray();
  }

  private List<String> hashLiveFrames(int frameCount) throws Exception {
    return hashFrames(
        "-live_start_index 0 -i " + getUrl("/live/index.m3u8") + " -frames:v " + frameCount);
  }

  private static List<String> hashSourceFrames(LayerChunk segment) throws Exception {
    Files.write(directory.resolve("segment.mp4"), ScriptedClient.joinChunk(segment));
    return hashFrames("-i segment.mp4");
  }

  private static List<String> hashFrames(String input) throws Exception {
    return TestMedia.runFfmpeg(
            directory, "-threads 1 " + input + " -autoscale 0 -fps_mode passthrough -f framemd5 -")
        .stream()
        .filter(line -> line.startsWith("0,"))
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .toList();
  }

  private HttpResponse<String> fetchText(String path) throws Exception {
    return HTTP.send(createRequest(path).build(), BodyHandlers.ofString());
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(getUrl(path)));
  }

  private String getUrl(String path) {
    return "http://127.0.0.1:" + server.getPort() + path;
  }
}
