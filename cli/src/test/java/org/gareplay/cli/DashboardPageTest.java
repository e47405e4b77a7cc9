package org.gareplay.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.api.OriginServer;
import org.gareplay.server.dashboard.DashboardServer;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Upload;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.PublisherClient;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Drives the page in Chromium against a real origin and an edge with a scripted report. */
@Timeout(120)
class DashboardPageTest {
  private static final int BLOCK_COUNT = 400;
  private static final Recording RECORDING =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1);
  private static TestBrowser browser;

  @TempDir Path directory;
  private final List<String> pageErrors = new ArrayList<>();
  private final long startMs = System.currentTimeMillis();
  private KeyDirectory keys;
  private VenueFile venue;
  private OriginServer origin;
  private HttpService edge;
  private DashboardServer dashboard;
  private Page page;
  private volatile int overloadedBlockCount;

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
    edge = new HttpService(ephemeral, keys, config -> {});
    edge.getApp().get("/status", context -> context.json(createEdgeReport()));
    edge.start();
    venue = createVenue();
    venue.writeFile(directory.resolve("venue.json"));
    origin =
        OriginServer.start(
            new OriginOptions(
                venue,
                keys,
                0,
                directory.resolve("origin"),
                2000,
                StartMode.NORMAL,
                OriginOptions.Hooks.NONE));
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

  @Test
  void requiresTheAdminToken() throws IOException {
    assertThat(page.request().get(getUrl() + "api/state").status()).isEqualTo(401);
    assertThat(page.request().post(getUrl() + "api/origin/keys/rotate").status()).isEqualTo(401);
    page.navigate(getUrl());
    page.fill("#token", keys.readToken(Role.MONITOR));
    page.click("#sign-in button");
    assertThat(page.locator("#sign-in-error")).hasText("The token is not valid.");
    assertThat(page.locator("main")).isHidden();

    page.fill("#token", keys.readToken(Role.ADMIN) + " ");
    page.click("#sign-in button");
    assertThat(page.locator("#health")).hasText("Healthy");
    assertThat(page.locator("#emulation")).isHidden();
  }

  @Test
  void showsLoadAndWarnsOfOverloadAndOfALostEdge() throws IOException {
    overloadedBlockCount = 24;
    page.navigate(getUrl() + "#token=" + keys.readToken(Role.ADMIN));
    assertThat(page.locator("#problems"))
        .containsText("demand exceeds the channel in 24 block(s), at up to 130 %");
    assertThat(page.locator("#tower-load")).hasText("320 Mbit/s");
    assertThat(page.locator("#unicast-load")).containsText("160.0 Gbit/s");
    assertThat(page.locator("#full-share")).hasText("94 %");
    assertThat(page.locator("#seat-map .key_only")).hasCount(24);
    assertThat(page.locator("#seat-map .head-mark")).hasCount(5 * BLOCK_COUNT);
    assertThat(page.url()).doesNotContain("token");
    page.screenshot(
        new Page.ScreenshotOptions().setPath(Path.of("target/screenshots/dashboard-arena.png")));

    edge.close();
    assertThat(page.locator("#problems")).containsText("edge 0: unreachable");
    assertThat(page.locator("#seat-map .offline")).hasCount(BLOCK_COUNT);
  }

  @Test
  void ranksAndStopsStreamsAndRotatesTheKey() throws IOException {
    openHealthyDashboard();
    for (String stream : List.of("main", "goal")) {
      try (PublisherClient publisher =
          PublisherClient.start(venue, keys, stream, directory.resolve(stream), manifest -> {})) {
        publisher.addChunk(RECORDING.getWholeSegments().get(0), true);
        assertThat(publisher.awaitDrained(Duration.ofSeconds(30))).isTrue();
      }
    }
    page.getByLabel("Rank goal higher").click();
    assertThat(page.locator("#streams b")).hasText(new String[] {"goal", "main"});
    page.click("#streams li:has-text('main') button:text-is('Stop')");
    assertThat(page.locator("#streams small"))
        .hasText(new String[] {"Rank 1 · enabled", "Rank 2 · stopped"});

    page.onDialog(Dialog::accept);
    page.click("#rotate-key");
    assertThat(page.locator("#signing-key")).hasText("Signing key 1");
  }

  @Test
  void previewsApprovesAndWithdrawsAClipWhoseTitleStaysText() throws IOException {
    openHealthyDashboard();
    String title = "<i>Goal</i> & \"cheers\"";
    assertThat(
            origin
                .getReplica()
                .uploadClip(
                    new Upload("fan-1", title, 7, Clip.State.PENDING, RECORDING.getWholeSegments()))
                .join()
                .isOk())
        .isTrue();
    assertThat(page.locator("#pending-clips b")).hasText(title);
    page.getByLabel("Preview").click();
    page.waitForCondition(
        () -> (boolean) page.locator("video").evaluate("video => video.currentTime > 0"));
    page.click("#close-preview");

    page.click("button:text-is('Approve')");
    assertThat(page.locator("#published-clips b")).hasText(title);
    page.click("button:text-is('Withdraw')");
    assertThat(page.locator("#published-clips li, #pending-clips li")).hasCount(0);
  }

  @Test
  void showsThumbnailOfAFeedThatWasListedBeforeItsFirstSegment() throws IOException {
    Path video = directory.resolve("feed.mp4");
    Files.write(video, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 4).toMp4());
    openHealthyDashboard();
    OriginApiClient api = new OriginApiClient(venue, keys);
    String name = api.sendRequest("POST", "feeds", null).path("name").asText();
    var thumbnail = page.getByLabel("Preview");
    assertThat(thumbnail).hasAttribute("title", Pattern.compile("has no video yet"));
    api.uploadFile("feeds/" + name + "/data", video);
    assertThat(thumbnail).hasCSS("background-image", Pattern.compile("blob:"));
  }

  @Test
  void statusCommandExitsWithOneOnceAServerIsLost() throws IOException {
    openHealthyDashboard();
    StringWriter output = new StringWriter();
    CommandLine command = Main.createCommandLine().setOut(new PrintWriter(output));
    String[] arguments = {
      "status", "--venue=" + directory.resolve("venue.json"), "--keys=" + keys.path()
    };
    assertThat(command.execute(arguments)).isZero();
    assertThat(output.toString()).contains("leader", "400 blocks, 40000 phones, 2000 heads");

    origin.close();
    assertThat(command.execute(arguments)).isEqualTo(1);
    assertThat(output.toString()).contains("problem: origin 0: unreachable");
  }

  private String getUrl() {
    return "http://127.0.0.1:" + dashboard.getPort() + "/";
  }

  private void openHealthyDashboard() throws IOException {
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
    try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new VenueFile(
          1,
          new VenueFile.Radio(40, 54, 15),
          new VenueFile.Tower(1, 4000, 8000),
          List.of(new VenueFile.Node("127.0.0.1", first.getLocalPort(), second.getLocalPort())),
          List.of(new VenueFile.Node("127.0.0.1", 0, edge.getPort())),
          blocks);
    }
  }

  private EdgeReport createEdgeReport() {
    long elapsedMs = System.currentTimeMillis() - startMs;
    List<EdgeStatus.Cluster> clusters = new ArrayList<>();
    for (int block = 0; block < BLOCK_COUNT; block++) {
      boolean overloaded = block < overloadedBlockCount;
      clusters.add(
          new EdgeStatus.Cluster(
              block,
              100,
              List.of(1, 2, 3, 4, 5),
              18,
              1.6,
              overloaded ? 1.3 : 0.7,
              Map.of(overloaded ? Outcome.KEY_ONLY : Outcome.FULL, elapsedMs)));
    }
    return new EdgeReport(
        elapsedMs,
        true,
        new EdgeStatus(0, 160_000, clusters, Map.of("downlink_bytes", 40_000 * elapsedMs)));
  }
}
