package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.player.TestBrowser;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.dashboard.DashboardServer;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.TestPorts;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The standalone dashboard in Chromium, with a real origin and an edge with a scripted report. */
@Timeout(120)
abstract class DashboardFixture {
  static final Recording RECORDING = BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1);
  private static TestBrowser browser;

  @TempDir Path directory;
  private final List<String> pageErrors = new ArrayList<>();
  KeyDirectory keys;
  VenueFile venue;
  OriginServer origin;
  ScriptedEdge edge;
  private DashboardServer dashboard;
  Page page;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @AfterAll
  static void stopBrowser() {
    browser.close();
  }

  @BeforeEach
  void startServers() throws Exception {
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of());
    Address ephemeral = new Address(Address.LOOPBACK_HOST, 0);
    edge = new ScriptedEdge(keys);
    venue = createVenue();
    venue.writeFile(directory.resolve("venue.json"));
    origin = startOrigin(venue, keys, directory);
    dashboard = DashboardServer.start(ephemeral, venue, keys, null);
    page = browser.openPage();
    page.setViewportSize(1440, 1000);
    page.onPageError(pageErrors::add);
  }

  @AfterEach
  void stopServers() {
    page.close();
    dashboard.close();
    edge.close();
    origin.close();
    assertThat(pageErrors).isEmpty();
  }

  static OriginServer startOrigin(VenueFile venue, KeyDirectory keys, Path directory)
      throws IOException, InterruptedException {
    return OriginServer.start(
        new OriginOptions(
            venue,
            keys,
            0,
            directory.resolve("origin"),
            2000,
            StartMode.NORMAL,
            OriginOptions.Hooks.NONE));
  }

  /** Restarts the dashboard's server on the same port, with another venue file. */
  void restartDashboard(VenueFile newVenue) throws IOException {
    Address address = new Address(Address.LOOPBACK_HOST, dashboard.getPort());
    dashboard.close();
    dashboard = DashboardServer.start(address, newVenue, keys, null);
  }

  /** Publishes a recording as fast as the origin saves it, and ends the feed. */
  void publishRecording(String stream, Recording recording) throws IOException {
    try (PublisherClient publisher =
        PublisherClient.start(
            venue, keys, stream, recording.format(), directory.resolve(stream), manifest -> {})) {
      List<CaptureChunk> segments = recording.getWholeSegments();
      for (int index = 0; index < segments.size(); index++) {
        publisher.addChunk(segments.get(index), index == segments.size() - 1);
      }
      assertThat(publisher.awaitDrained(Duration.ofSeconds(60))).isTrue();
    }
  }

  JsonNode requestApi(String method, String path) throws IOException {
    return new OriginApiClient(venue, keys).sendRequest(method, path, null);
  }

  String getUrl() {
    return "http://127.0.0.1:" + dashboard.getPort() + "/";
  }

  void openHealthyDashboard() throws IOException {
    page.navigate(getUrl() + "#token=" + keys.readToken(Role.ADMIN));
    assertThat(page.locator("#health")).hasText("Healthy");
  }

  /** Returns a bowl of 4 rings and 100 arcs. */
  private VenueFile createVenue() throws IOException {
    List<VenueFile.Block> blocks = new ArrayList<>();
    for (int arc = 0; arc < 100; arc++) {
      for (int radiusM = 90; radiusM < 118; radiusM += 7) {
        blocks.add(
            new VenueFile.Block(
                radiusM * Math.cos(arc * Math.PI / 50), radiusM * Math.sin(arc * Math.PI / 50), 0));
      }
    }
    return new VenueFile(
        1,
        new VenueFile.Radio(40, 54, 15),
        new VenueFile.Tower(1, 4000, 8000),
        List.of(new VenueFile.Node("127.0.0.1", TestPorts.reservePort(), TestPorts.reservePort())),
        List.of(new VenueFile.Node("127.0.0.1", 0, edge.getPort())),
        blocks);
  }
}
