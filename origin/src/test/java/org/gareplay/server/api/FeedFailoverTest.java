package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.LoopbackOrigins.parseSuccess;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.gareplay.server.fancamera.FanFeed;
import org.gareplay.server.fancamera.FeedRoutes;
import org.gareplay.server.ingest.BuiltInCamera;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedFailoverTest {
  private static final byte[] VIDEO =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 3).toMp4();

  @TempDir Path directory;

  @Test
  void shouldKeepAnApprovedCameraThroughTheLossOfItsHostAndItsReplaysAfterItsEnd()
      throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String name =
          origins.requestJson(0, fan, "POST feeds?title=North+stand", "").path("name").asText();
      String feed = "feeds/" + name;
      origins.requestAsOperator(1, "POST clips/" + name + "/approve");
      parseSuccess(origins.sendRequest(1, fan, "POST " + feed + "/data?offset=0", VIDEO));
      waitUntil(() -> getStream(origins).path("segment_count").asInt() > 0);
      assertThat(
              origins
                  .sendRequest(2, origins.adminToken, "GET clips/" + name + "/preview")
                  .headers()
                  .firstValue(FeedRoutes.AGE_HEADER))
          .isPresent();

      origins.servers[0].close();
      waitUntil(() -> origins.sendRequest(1, fan, "POST " + feed + "/data").statusCode() == 412);
      JsonNode before = getStream(origins);
      assertThat(
              origins
                  .sendRequest(1, origins.issueTicket(2), "POST " + feed + "/resume")
                  .statusCode())
          .isEqualTo(403);
      assertThat(origins.requestJson(1, fan, "POST " + feed + "/resume", "").path("state").asText())
          .isEqualTo("published");
      parseSuccess(origins.sendRequest(1, fan, "POST " + feed + "/data?offset=0", VIDEO));
      waitUntil(
          () ->
              getStream(origins).path("segment_count").asInt()
                  > before.path("segment_count").asInt());
      assertThat(getStream(origins).path("stream_id")).isEqualTo(before.path("stream_id"));
      assertThat(getStream(origins).path("title").asText()).isEqualTo("North stand");

      String replay =
          origins
              .requestJson(1, fan, "POST clips", "{'stream':'" + name + "','last_seconds':10}")
              .path("name")
              .asText();
      origins.requestJson(2, fan, "DELETE " + feed, "");
      waitUntil(
          () ->
              origins
                  .requestAsOperator(1, "GET clips/" + name)
                  .path("state")
                  .asText()
                  .equals("ended"));
      waitUntil(() -> getStream(origins).path("ended").asBoolean());
      assertThat(origins.requestAsOperator(1, "GET streams/" + name + "/segments").path("segments"))
          .isNotEmpty();
      assertThat(origins.requestJson(1, fan, "GET clips", "").findValuesAsText("name"))
          .containsExactly(replay);
      HttpResponse<byte[]> late = origins.sendRequest(1, fan, "POST " + feed + "/data");
      assertThat(late.statusCode()).isEqualTo(410);
      assertThat(late.body()).asString().contains(FanFeed.STOPPED_REASON);
    }
  }

  @Test
  void shouldTellAFanWhyTheCameraWasEnded() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String name = origins.requestJson(0, fan, "POST feeds", "").path("name").asText();
      origins.requestJson(0, fan, "POST feeds", "");

      HttpResponse<byte[]> response =
          origins.sendRequest(0, fan, "POST feeds/" + name + "/data?offset=0", VIDEO);
      assertThat(response.statusCode()).isEqualTo(410);
      assertThat(response.body()).asString().contains("started another camera");
    }
  }

  private static JsonNode getStream(LoopbackOrigins origins) throws Exception {
    return origins.requestAsOperator(1, "GET streams").path("streams").path(0);
  }
}
