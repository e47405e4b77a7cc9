package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FeedTimeoutTest {
  @TempDir Path directory;

  @Test
  @Timeout(120)
  void shouldNameTheApprovalTimeoutToACameraThatKeepsSending() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String name = startFeed(origins, fan, Duration.ofMinutes(4));

      HttpResponse<byte[]> response;
      do {
        response = origins.sendRequest(0, fan, "POST feeds/" + name + "/data?offset=0");
      } while (response.statusCode() == 200);
      assertThat(response.statusCode()).isEqualTo(410);
      assertThat(response.body()).asString().contains("not approved within 3 minutes");
    }
  }

  @Test
  @Timeout(120)
  void shouldNotTimeOutAnApprovedCameraBetweenSegments() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String clip = "clips/" + startFeed(origins, origins.issueTicket(1), Duration.ofSeconds(167));
      origins.requestAsOperator(0, "POST " + clip + "/approve");
      waitUntil(
          () -> origins.requestAsOperator(0, "GET " + clip).path("state").asText().equals("ended"));
      assertThat(origins.requestAsOperator(0, "GET " + clip).path("end_reason").asText())
          .contains("sent no video");
    }
  }

  @Test
  @Timeout(60)
  void shouldEndACameraThatSendsOnlySound() throws Exception {
    String command =
        "ffmpeg -v quiet -f lavfi -i color=s=64x36:d=1 -f lavfi -i sine=d=30 -c:v libx264 -tune zerolatency -c:a aac -f matroska -";
    byte[] recording =
        new ProcessBuilder(command.split(" ")).start().getInputStream().readAllBytes();
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String route = "POST feeds/" + startFeed(origins, fan, Duration.ZERO) + "/data?offset=";

      HttpResponse<byte[]> response = origins.sendRequest(0, fan, route + 0, recording);
      while (response.statusCode() == 200) {
        response = origins.sendRequest(0, fan, route + recording.length);
      }

      assertThat(response.statusCode()).isEqualTo(410);
      assertThat(response.body()).asString().contains("sent no video for 15 s");
    }
  }

  private static String startFeed(LoopbackOrigins origins, String fan, Duration age)
      throws Exception {
    String name = "fan-00123456789";
    long createdAtMs = System.currentTimeMillis() - age.toMillis();
    Clip clip =
        new Clip(
                name,
                "North stand",
                Clip.Kind.FAN_FEED,
                Clip.State.PENDING,
                1,
                createdAtMs,
                Clip.Content.NONE)
            .withFeed(new Clip.Feed(0, ""));
    origins.servers[0].getReplica().executeCommand(new Command.AddClip(clip));
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    return name;
  }
}
