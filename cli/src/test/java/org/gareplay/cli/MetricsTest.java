package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.gareplay.server.edge.EdgeServer;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules of {@code promtool check metrics} that a new meter can break. */
class MetricsTest {
  @TempDir Path directory;

  @Test
  void shouldDescribeEveryMetricAndFollowTheNamingRules() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    VenueFile venue = VenueFile.readFile(directory.resolve("venue.json"));
    try (OriginServer origin = deployment.startOrigin(directory.resolve("data"));
        EdgeServer edge = EdgeServer.start(new EdgeServer.Options(venue, keys, 0))) {
      for (int port : new int[] {origin.getHttpPort(), edge.getHttpPort()}) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("https://localhost:" + port + "/metrics")).build();
        String metrics =
            keys.createHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();

        assertThat(metrics).contains("\nprocess_cpu_seconds_total ", "\nsystem_cpus ");
        assertThat(metrics.lines())
            .noneMatch(line -> line.matches("# HELP \\w+\\s*"))
            .noneMatch(line -> line.matches("# TYPE \\w+_(ns|us|ms|kb|mb)[ _].*"))
            .noneMatch(line -> line.matches("# TYPE \\w+_(count|sum|bucket|total) gauge"));
      }
    }
  }
}
