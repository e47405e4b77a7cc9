package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.gareplay.server.dashboard.DeploymentStatus;
import org.gareplay.server.dashboard.StatusClient;
import org.gareplay.server.edge.EdgeServer;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.TestPorts;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each role, over TLS, with exactly the files that the table in docs/deployment.md lists. */
class DocumentedKeysTest {
  private static final Pattern FILE_NAME = Pattern.compile("(?<=`)[\\w/]+\\.\\w+(?=`)");

  @TempDir Path directory;

  @Test
  void shouldRunEveryRoleWithItsDocumentedKeys() throws Exception {
    KeyGenerator.generateKeys(directory.resolve("all"), List.of("localhost"));
    VenueFile venue = createVenue();
    OriginOptions options =
        new OriginOptions(
            venue,
            copyKeys("Origin"),
            0,
            directory.resolve("data"),
            500,
            StartMode.NORMAL,
            OriginOptions.Hooks.NONE);
    try (OriginServer origin = OriginServer.start(options);
        EdgeServer edge = EdgeServer.start(new EdgeServer.Options(venue, copyKeys("Edge"), 0))) {
      assertThat(
              LoopbackOrigins.publishRecording(
                  venue,
                  copyKeys("Publisher"),
                  "live",
                  directory.resolve("spool"),
                  BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1)))
          .hasSize(1);
      assertThat(origin.getReplica().isLeader()).isTrue();
      waitUntil(() -> edge.getReport().originConnected());

      StatusClient client = new StatusClient(venue, copyKeys("Dashboard"));
      waitUntil(
          () -> {
            DeploymentStatus status = client.fetchStatus();
            return status.origins().get(0).report() != null
                && status.edges().get(0).report() != null;
          });
    }
  }

  private KeyDirectory copyKeys(String role) throws IOException {
    List<String> rows =
        Files.readAllLines(Path.of("../docs/deployment.md")).stream()
            .dropWhile(line -> !line.startsWith("| File | Purpose |"))
            .takeWhile(line -> line.startsWith("|"))
            .toList();
    int column = rows.get(0).substring(0, rows.get(0).indexOf(role)).split("\\|", -1).length - 1;
    Path target = directory.resolve(role);
    Files.createDirectories(target.resolve("tls"));
    for (String row : rows) {
      String[] cells = row.split("\\|", -1);
      if (cells[column].strip().equals("yes")) {
        for (MatchResult match : FILE_NAME.matcher(cells[1]).results().toList()) {
          String name = match.group().replace("HOST", "localhost");
          Files.copy(directory.resolve("all").resolve(name), target.resolve(name));
        }
      }
    }
    return new KeyDirectory(target);
  }

  private static VenueFile createVenue() throws IOException {

    return new VenueFile(
        1,
        new VenueFile.Radio(20, 54, 15),
        new VenueFile.Tower(1, 100, 25),
        List.of(new VenueFile.Node("localhost", TestPorts.reservePort(), TestPorts.reservePort())),
        List.of(new VenueFile.Node("localhost", 0, TestPorts.reservePort())),
        List.of(new VenueFile.Block(0, 0, 0)));
  }
}
