package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FeedTimeoutTest {
  @TempDir Path directory;

  @Test
  @Timeout(120)
  void shouldNameTheApprovalTimeoutToACameraThatKeepsSending() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String name = "fan-00123456789";
      long createdAtMs = System.currentTimeMillis() - Duration.ofMinutes(4).toMillis();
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
      String fan = origins.issueTicket(1);
      origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");

      HttpResponse<byte[]> response;
      do {
        response = origins.sendRequest(0, fan, "POST feeds/" + name + "/data");
      } while (response.statusCode() == 200);
      assertThat(response.statusCode()).isEqualTo(410);
      assertThat(response.body()).asString().contains("not approved within 3 minutes");
    }
  }
}
