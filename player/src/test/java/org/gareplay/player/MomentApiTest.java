package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.player.ScriptedClient.GOAL_STREAM;
import static org.gareplay.player.ScriptedClient.GOAL_STREAM_ID;
import static org.gareplay.player.ScriptedClient.MAIN_STREAM;
import static org.gareplay.player.ScriptedClient.MAIN_STREAM_ID;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MomentApiTest {
  private final ScriptedClient client = new ScriptedClient();
  private FanServer server;

  @BeforeEach
  void publishMoment() throws IOException {
    server = client.startServer(0);
    client.publishMoment(1, "goal", 700, false);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void shouldListOneRowWithTheAlignedAngles() throws IOException {
    JsonNode clips = fetchJson("/api/clips").path("clips");

    assertThat(clips).hasSize(1);
    JsonNode angles = clips.at("/0/moment/angles");
    assertThat(angles.findValuesAsText("name")).containsExactly("goal", "goal~1");
    assertThat(angles.findValuesAsText("stream")).containsExactly(MAIN_STREAM, GOAL_STREAM);
    assertThat(angles.findValuesAsText("start_ms")).containsExactly("0", "700");
    assertThat(fetchJson("/api/clips/goal~1").path("duration_ms").asInt()).isEqualTo(3300);
  }

  @Test
  void shouldKeepTheOtherAnglesWhileTheFirstCameraIsStopped() throws IOException {
    client.publishStreams(
        2000,
        client.createEntry(MAIN_STREAM_ID, MAIN_STREAM, true),
        client.createEntry(GOAL_STREAM_ID, GOAL_STREAM, false));

    JsonNode row = fetchJson("/api/clips").at("/clips/0");
    assertThat(row.path("name").asText()).isEqualTo("goal~1");
    assertThat(row.at("/moment/name").asText()).isEqualTo("goal");
    assertThat(row.at("/moment/angles").findValuesAsText("name")).containsExactly("goal~1");
    assertThat(fetchAvailability("goal")).isEqualTo("camera_stopped");
  }

  @Test
  void shouldApplyConfirmationAndWithdrawalToEveryAngle() throws IOException {
    client.reportConfirmation("goal", false);
    assertThat(fetchAvailability("goal~1")).isEqualTo("unknown");

    client.publishMoment(2, "goal", 700, true);
    assertThat(fetchAvailability("goal~1")).isEqualTo("withdrawn");
    assertThat(fetchJson("/api/clips").path("clips")).isEmpty();
  }

  private String fetchAvailability(String name) throws IOException {
    return fetchJson("/clips/" + name + "/status").path("availability").asText();
  }

  private JsonNode fetchJson(String path) throws IOException {
    return new ObjectMapper()
        .readTree(URI.create("http://127.0.0.1:" + server.getPort() + path).toURL());
  }
}
