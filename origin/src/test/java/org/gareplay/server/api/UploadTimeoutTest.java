package org.gareplay.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UploadTimeoutTest {
  @TempDir Path directory;

  @Test
  @Timeout(120)
  void shouldNameTheCauseToAnUploadThatStalls() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory);
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort())) {
      String request =
          "POST /api/v1/uploads HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\nConnection: close\r\n\r\nvideo"
              .formatted(origins.issueTicket(1));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 408")
          .contains("{\"error\":");
    }
  }
}
