package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.cli.Main;
import org.gareplay.client.ClientBuilder;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.Radio;
import org.gareplay.client.VenueProfile;
import org.gareplay.emulator.demo.DemoCamera;
import org.gareplay.media.StreamFormat;
import org.gareplay.player.FanServer;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.edge.EdgeServer;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.ResourceStack;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The {@code dashboard} command on a real origin and edge, with a fan in two of three blocks. The
 * host name makes every link use TLS.
 */
class StandaloneDashboardTest {
  private static final String HOST = "localhost";

  /** The fans sit out of each other's range, so each is the head of its own block. */
  private record IsolatedRadio(RadioProfile profile) implements Radio {
    @Override
    public RadioProfile getProfile() {
      return profile;
    }

    @Override
    public void start(Receiver receiver) {}

    @Override
    public void sendFrame(byte[] frame, Rate rate, int powerDbm) {}

    @Override
    public int getQueuedFrameCount() {
      return 0;
    }

    @Override
    public void close() {}
  }

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final List<String> pageErrors = new ArrayList<>();
  private KeyDirectory keys;
  private TestBrowser browser;
  private EdgeServer edge;

  @AfterEach
  void stopVenue() {
    resources.close();
    assertThat(pageErrors).isEmpty();
  }

  @Test
  @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void operatorsActionsReachBothFans() throws Exception {
    startVenue();
    List<Page> fans = List.of(startFan(0), startFan(2));
    Page dashboard = startDashboard();
    assertThat(dashboard.locator("#phone-count")).hasText("2");
    assertThat(dashboard.locator("#seat-map .full")).hasCount(2);
    assertThat(dashboard.locator("#seat-map .offline")).hasText("Block 1: no phones");
    assertThat(dashboard.locator("#health")).hasText("Healthy");
    assertThat(dashboard.locator("#played-bitrate")).hasText("0.8 Mbit/s");

    dashboard.click("#streams button:text-is('Rename')");
    dashboard.fill("#new-title", "Halfway line");
    dashboard.press("#new-title", "Enter");
    dashboard.click("text=Edit replay");
    assertThat(dashboard.locator("#publish-replay")).isEnabled();
    int keyFrameMs = (Integer.parseInt(dashboard.inputValue("#out-point")) / 2000 - 1) * 2000;
    dashboard.fill("#in-point", Integer.toString(keyFrameMs + 800));
    dashboard.fill("#out-point", Integer.toString(keyFrameMs + 1600));
    dashboard.fill("#replay-title", "Opening goal");
    dashboard.click("#publish-replay");
    for (Page fan : fans) {
      assertThat(fan.locator("#cameras")).containsText("Halfway line");
      assertThat(fan.locator("#replays")).containsText("Opening goal");
      fan.click(".replay");
    }
    dashboard.click("#published-clips button:text-is('Rename')");
    dashboard.fill("#new-title", "Opening goal by 9");
    dashboard.press("#new-title", "Enter");
    for (Page fan : fans) {
      assertThat(fan.locator("#replay-title")).hasText("Opening goal by 9");
      assertThat(fan.locator("#video")).hasJSProperty("ended", true);
      assertThat(((Number) fan.locator("#video").evaluate("video => video.duration")).doubleValue())
          .isBetween(0.75, 0.85);
    }

    dashboard.click("#streams button:text-is('Stop')");
    assertThat(dashboard.locator("#problems"))
        .containsText("stream Halfway line: it is stopped, and 2 viewer(s) wait");
    assertThat(dashboard.locator("#health")).hasText("Down");
    fans.forEach(fan -> assertThat(fan.locator("#replays")).not().containsText("Opening goal"));
    dashboard.click("#streams button:text-is('Resume')");
    fans.forEach(fan -> assertThat(fan.locator("#replays")).containsText("Opening goal"));

    fans.get(0).click("#last-ten");
    assertThat(fans.get(0).locator("#toast")).hasText("Saved to Replays");
    assertThat(fans.get(1).locator("#replays")).containsText("Halfway line at");

    dashboard.onDialog(Dialog::accept);
    dashboard.getByLabel("Ticket token").fill(issueToken(2));
    dashboard.click("#revoke-token button");
    assertThat(fans.get(1).locator("body")).containsText("revoked");
    assertThat(dashboard.locator("#phone-count")).hasText("1");
    assertThat(fans.get(0).locator("body")).not().containsText("revoked");

    assertReportSurvivesEdgeRestart(dashboard);
  }

  private void assertReportSurvivesEdgeRestart(Page dashboard) throws IOException {
    edge.close();
    assertThat(runReport("unreachable")).isEqualTo(2);
    assertThat(directory.resolve("unreachable")).doesNotExist();

    startEdge(VenueFile.readFile(directory.resolve("venue.json")));
    // The code is 1 if a viewer has reported since the restart, which makes that a gap.
    assertThat(runReport("report")).isBetween(0, 1);
    assertThat(directory.resolve("report/match-report.html"))
        .content()
        .contains("<td>Halfway line</td>", "<td>North</td>", "<td>Sector 0</td>");
    assertThat(dashboard.waitForDownload(() -> dashboard.click("#match-report >> text=CSV")).path())
        .content(StandardCharsets.UTF_8)
        .contains("\"main\",\"Halfway line\",\"North\"");
  }

  private int runReport(String outputName) {
    return Main.createCommandLine()
        .execute(
            "report", "--out=" + directory.resolve(outputName), getVenueOption(), getKeysOption());
  }

  private void startEdge(VenueFile venue) throws IOException {
    edge =
        resources.addResource(
            EdgeServer.start(new EdgeServer.Options(venue, keys, 0), directory.resolve("edge")));
  }

  private void startVenue() throws Exception {
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of(HOST));
    VenueFile venue = createVenue();
    venue.writeFile(directory.resolve("venue.json"));
    resources.addResource(DashboardFixture.startOrigin(venue, keys, directory));
    startEdge(venue);
    BuiltInCamera camera =
        new BuiltInCamera(BuiltInCamera.View.MAIN, new StreamFormat(200, 2000, List.of(800)));
    DemoCamera publisher =
        resources.addResource(
            new DemoCamera(venue, keys, "main", camera, directory.resolve("spool")));
    publisher.startCapture();
    publisher.awaitFirstSegment();
    browser = resources.addResource(new TestBrowser());
  }

  private static VenueFile createVenue() throws IOException {
    try (ResourceStack sockets = new ResourceStack()) {
      int[] ports = new int[4];
      for (int index = 0; index < ports.length; index++) {
        ports[index] =
            sockets
                .addResource(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                .getLocalPort();
      }
      return new VenueFile(
          1,
          new VenueFile.Radio(20, 54, 15),
          new VenueFile.Tower(1, 100, 25),
          List.of(new VenueFile.Node(HOST, ports[0], ports[1])),
          List.of(new VenueFile.Node(HOST, ports[2], ports[3])),
          List.of(
              new VenueFile.Block(0, 0, 0, "North"),
              new VenueFile.Block(200, 0, 0),
              new VenueFile.Block(400, 0, 0)));
    }
  }

  private String issueToken(int block) throws IOException {
    return Ticket.issueTicket(keys.readTicketSecret(), 100 + block, block).toToken();
  }

  private Page startFan(int block) throws IOException {
    StringWriter profileText = new StringWriter();
    Main.createCommandLine()
        .setOut(new PrintWriter(profileText))
        .execute("profile", getVenueOption(), getKeysOption());
    VenueProfile profile = VenueProfile.parseProfile(profileText.toString());
    String token = issueToken(block);
    GaReplayClient client =
        resources.addResource(
            new ClientBuilder(profile, token, directory.resolve("cache-" + block))
                .startClient(new IsolatedRadio(profile.radio())));
    FanServer server =
        resources.addResource(
            FanServer.start(
                client,
                new FanServer.Options(
                    Address.LOOPBACK_HOST,
                    0,
                    profile.originApis(),
                    token,
                    "main",
                    DutyLimits.DEFAULT,
                    profile.createTlsContext())));
    client.subscribeStream("main");
    Page page = browser.openPage();
    page.onPageError(pageErrors::add);
    page.navigate("http://127.0.0.1:" + server.getPort() + "/");
    return page;
  }

  /** Chromium does not know the test's authority, so Java checks the certificate instead. */
  private Page startDashboard() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "dashboard",
                "--host=" + HOST,
                "--port=0",
                getVenueOption(),
                getKeysOption())
            .redirectError(Path.of("target", "standalone-dashboard-test.log").toFile())
            .start();
    resources.addResource(() -> process.destroyForcibly().waitFor());
    String url = process.inputReader().readLine().replace("Dashboard: ", "");
    assertThat(url).startsWith("https://localhost:");
    assertThat(
            keys.createHttpClient()
                .send(
                    HttpRequest.newBuilder(URI.create(url)).build(),
                    HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(200);

    Page page =
        browser
            .openPage()
            .context()
            .browser()
            .newPage(new Browser.NewPageOptions().setIgnoreHTTPSErrors(true));
    page.onPageError(pageErrors::add);
    page.navigate(url);
    page.fill("#token", keys.readToken(Role.ADMIN));
    page.click("#sign-in button");
    return page;
  }

  private String getVenueOption() {
    return "--venue=" + directory.resolve("venue.json");
  }

  private String getKeysOption() {
    return "--keys=" + keys.path();
  }
}
