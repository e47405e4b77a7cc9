package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MomentFailoverTest {
  @TempDir Path directory;

  @Test
  void shouldAskAnotherReplicaForTheSameInstantAfterACrash() throws Exception {
    CompletableFuture<Instant> crashedAt = new CompletableFuture<>();
    HttpServer crashing =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    crashing.createContext(
        "/api/v1/status",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"problem\":null}".getBytes(StandardCharsets.UTF_8));
          }
        });
    crashing.createContext(
        "/api/v1/moments",
        exchange ->
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
                .execute(
                    () -> {
                      crashedAt.complete(Instant.now());
                      crashing.stop(0);
                    }));
    crashing.start();
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      VenueFile real = origins.venue;
      VenueFile.Node first =
          new VenueFile.Node(Address.LOOPBACK_HOST, 1, crashing.getAddress().getPort());
      OriginApiClient client =
          new OriginApiClient(
              new VenueFile(
                  1,
                  real.radio(),
                  real.tower(),
                  List.of(first, real.origins().get(1), real.origins().get(2)),
                  real.edges(),
                  real.blocks()),
              origins.keys);

      String error =
          catchThrowable(
                  () ->
                      client.sendIdempotentRequest(
                          "POST", "moments", Map.of("idempotency_key", "1"), Duration.ofMinutes(1)))
              .getMessage();

      assertThat(error).startsWith("no camera has video at ");
      assertThat(Instant.parse(error.split(" ", -1)[5])).isBefore(crashedAt.join());
    } finally {
      crashing.stop(0);
    }
  }
}
