package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.gareplay.protocol.record.KeyRotation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFailureTest {
  @Test
  void shouldAnswerARunningRequestWhenTheReplicaFails(@TempDir Path directory) throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      int leaderId = origins.servers[0].getReplica().getStatus().replica().leaderId();
      origins.publicationListener =
          (id, record) -> {
            if (record.getBody() instanceof KeyRotation) {
              throw new UncheckedIOException(new IOException("Input/output error"));
            }
          };

      HttpResponse<byte[]> response =
          origins.sendRequest(leaderId, origins.adminToken, "POST keys/rotate");

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).asString(StandardCharsets.UTF_8).contains("has stopped");
      assertThat(response.headers().firstValue("Retry-After")).isEmpty();
    }
  }
}
