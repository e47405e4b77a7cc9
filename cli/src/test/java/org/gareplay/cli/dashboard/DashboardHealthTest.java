package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.cli.dashboard.ScriptedEdge.BLOCK_COUNT;
import static org.gareplay.cli.dashboard.ScriptedEdge.FRESH_SEGMENT;
import static org.gareplay.cli.dashboard.ScriptedEdge.createStream;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gareplay.cli.Main;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;

/** The page, {@code status} and the metrics must agree on what fans receive. */
class DashboardHealthTest extends DashboardFixture {
  /** What viewers reported before a fault; it must not hide that fault. */
  private static final Map<Outcome, Long> EARLIER_OUTCOMES = Map.of(Outcome.FULL, 1000L);

  @Test
  void showsLoadAndWarnsOfOverloadAndOfALostEdge() throws IOException {
    edge.overloadedBlockCount = 24;
    edge.streams =
        List.of(
            createStream("main", 37_600, Outcome.FULL),
            createStream("goal", 2400, Outcome.KEY_ONLY));
    page.navigate(getUrl() + "#token=" + keys.readToken(Role.ADMIN));
    assertThat(page.locator("#problems"))
        .containsText(
            "the channel limits the quality in 24 block(s): full quality needs up to 130 %");
    assertThat(page.locator("#problems")).containsText("24 block(s) lack moving video");
    assertThat(page.locator("#tower-load")).hasText("320 Mbit/s");
    assertThat(page.locator("#tower-capacity")).hasText("Busiest sector: 8 % of 4.0 Gbit/s");
    assertThat(page.locator("#unicast-load")).containsText("160.0 Gbit/s");
    assertThat(page.locator("#full-share")).hasText("94 %");
    assertThat(page.locator("#capacity-total")).hasText("5.0 Mbit/s");
    assertThat(page.locator("#capacity-legend span"))
        .hasText(new String[] {"live 3.2", "Replays 1.6", "Free 0.2"});
    assertThat(page.locator("#seat-map .key_only")).hasCount(24);
    assertThat(page.locator("#seat-map .head-mark")).hasCount(5 * BLOCK_COUNT);
    assertThat(page.url()).doesNotContain("token");
    page.screenshot(
        new Page.ScreenshotOptions().setPath(Path.of("target/screenshots/dashboard-arena.png")));

    edge.close();
    assertProblem("Down", "edge 0: unreachable");
    assertThat(page.locator("#problems li").first())
        .hasText("sector 0: no edge delivers video to the phones");
    assertThat(page.locator("#problems li").first()).hasClass("skipped");
    assertThat(page.locator("#seat-map .offline")).hasCount(BLOCK_COUNT);
  }

  @Test
  void statusListsServersAndStreamsAndExitsWithOneOnceAServerIsLost() throws IOException {
    openHealthyDashboard();
    assertThat(runStatus(0))
        .contains(
            "leader",
            "400 blocks, 40000 phones, 2000 heads",
            "stream main: live, 40000 viewers, full quality 100.0 %");
    assertThat(runStatus(0, "--json")).contains("\"state\" : \"HEALTHY\"", "\"problems\" : [ ]");
    assertThat(readMetric("gareplay_problems")).isZero();

    origin.close();
    assertProblem("Down", "origin 0: unreachable");
  }

  @Test
  void reportsThatAllStreamsAreStopped() throws IOException {
    openHealthyDashboard();
    edge.streams =
        List.of(
            new EdgeStatus.Stream("main", true, FRESH_SEGMENT, 40_000, 0, EARLIER_OUTCOMES, 0, 0));
    assertProblem("Down", "no stream is live");
    assertThat(page.locator("#full-share")).hasText("0 %");
  }

  @Test
  void reportsViewersWhoWaitOnAStoppedStreamBesideALiveOne() throws IOException {
    openHealthyDashboard();
    edge.streams =
        List.of(
            new EdgeStatus.Stream("main", true, FRESH_SEGMENT, 32, 0, EARLIER_OUTCOMES, 0, 0),
            createStream("goal", 8, Outcome.FULL));
    assertProblem("Down", "stream main: it is stopped, and 32 viewer(s) wait");
    assertThat(page.locator("#full-share")).hasText("20 %");
  }

  @Test
  void showsTheMeanPlayedBitrate() throws IOException {
    edge.streams =
        List.of(
            createStream("main", 30_000, Outcome.FULL),
            createStream("goal", 10_000, Outcome.REDUCED));
    openHealthyDashboard();
    assertThat(page.locator("#played-bitrate")).hasText("3.4 Mbit/s");
    assertThat(page.locator("#stream-health small"))
        .containsText(new String[] {"4.0 Mbit/s", "1.6 Mbit/s"});
  }

  @Test
  void blamesASlowTowerAndNotTheChannel() throws IOException {
    openHealthyDashboard();
    edge.towerDemand = 1.9;
    edge.overloadedBlockCount = 1;
    assertProblem(
        "Degraded", "the tower limits the quality in 400 block(s): full quality needs up to 190 %");
    assertThat(page.locator("#problems")).not().containsText("channel");

    // The tower's queue also inflates the channel's demand, here to 130 %.
    edge.towerDemand = 1.1;
    assertProblem(
        "Degraded", "the tower limits the quality in 400 block(s): full quality needs up to 110 %");
    assertThat(page.locator("#problems")).not().containsText("channel");
  }

  @Test
  void showsALostMajorityAboveItsSymptoms() throws IOException {
    openHealthyDashboard();
    edge.streams =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    new EdgeStatus.Stream(
                        "camera-" + index,
                        false,
                        new EdgeStatus.LatestSegment(9000, 200, false),
                        100,
                        0,
                        Map.of(),
                        0,
                        0))
            .toList();
    origin.close();
    assertThat(page.locator("#problems")).containsText("camera-11");
    assertProblem(
        "Down", "the origin has lost its majority: 0 of 1 replicas answer, and it needs 1");
    assertThat(page.locator("#problems li").first()).containsText("lost its majority");
    assertThat(page.locator("#problems li").first()).isInViewport();
  }

  @Test
  void isConnectingWhileAnEdgeReturns() throws IOException {
    openHealthyDashboard();
    edge.sampleCount = 1;
    edge.blockCount = 0;
    edge.streams = List.of();
    assertThat(page.locator("#health")).hasText("Connecting");

    // The phones have enrolled, but have not reported an outcome yet.
    edge.streams =
        List.of(new EdgeStatus.Stream("main", false, FRESH_SEGMENT, 40, 0, Map.of(), 0, 0));
    edge.sampleCount = 15;
    assertThat(page.locator("#stream-health small")).hasText("40 viewers");
    assertThat(runStatus(0, "--json")).contains("\"state\" : \"CONNECTING\"");
  }

  @Test
  void followsTheCapacityAndTheVenueAcrossRestarts() throws IOException {
    openHealthyDashboard();
    edge.sectorMbps = 640;
    assertThat(page.locator("#tower-capacity")).hasText("Busiest sector: 50 % of 640 Mbit/s");

    restartDashboard(
        new VenueFile(
            venue.version(),
            new VenueFile.Radio(80, 54, 15),
            venue.tower(),
            venue.origins(),
            venue.edges(),
            venue.blocks().subList(0, 7)));
    assertThat(page.locator("#channel")).containsText("80 MHz");
    assertThat(page.locator("#seat-map .full")).hasCount(7);
  }

  @Test
  void reportsADeadCameraBesideAWorkingOne() throws IOException {
    openHealthyDashboard();
    var latest = new EdgeStatus.LatestSegment(6000, 2000, false);
    edge.streams =
        List.of(
            new EdgeStatus.Stream("main", false, latest, 30_000, 0, EARLIER_OUTCOMES, 0, 0),
            createStream("goal", 10_000, Outcome.FULL));
    assertProblem("Down", "stream main: no video from the camera for 6 s");
    assertThat(page.locator("#full-share")).hasText("25 %");
    assertThat(page.locator("#stream-health .badge")).hasText(new String[] {"silent", "live"});
  }

  @Test
  void reportsASmallStreamThatNobodyCanPlay() throws IOException {
    openHealthyDashboard();
    edge.streams =
        List.of(
            createStream("main", 39_990, Outcome.FULL), createStream("goal", 10, Outcome.SKIPPED));
    assertProblem("Degraded", "stream goal: 0.0 % of playback is moving video");
  }

  @Test
  void reportsViewersWhoPlayNothingAndSkipNothing() throws IOException {
    openHealthyDashboard();
    edge.streams =
        List.of(
            new EdgeStatus.Stream(
                "main", false, FRESH_SEGMENT, 40_000, 30_000, EARLIER_OUTCOMES, 0, 0));
    assertProblem("Down", "stream main: 30000 viewer(s) report no playback");
    assertThat(page.locator("#full-share")).hasText("25 %");
  }

  @Test
  void countsALowerRenditionAsMovingVideo() throws IOException {
    edge.streams = List.of(createStream("main", 40_000, Outcome.REDUCED));
    openHealthyDashboard();
    assertThat(page.locator("#outcome-detail")).hasText("100 % reduced");
    assertThat(runStatus(0))
        .contains("full quality 0.0 %, moving video 100.0 %, played 1.6 Mbit/s");
  }

  @Test
  void reportsASaturatedTower() throws IOException {
    openHealthyDashboard();
    edge.towerMbps = 3900;
    assertProblem("Degraded", "sector 0: the tower is saturated, at 3900 of 4000 Mbit/s");
  }

  @Test
  void reportsASectorThatLostItsPhones() throws IOException {
    edge.earlierPhoneCount = 40_000;
    openHealthyDashboard();
    edge.blockCount = 1;
    assertProblem("Down", "sector 0: 100 phone(s) remain of 40000");
  }

  @Test
  void reportsClockSkew() throws IOException {
    openHealthyDashboard();
    edge.clockSkewMs = -3000;
    assertProblem(
        "Degraded", "edge 0: the wall clock differs from the median origin's by -3.0 s; check NTP");
    assertThat(page.locator("#edges")).containsText("Edge 0 · 40,000 phones");
  }

  @Test
  void reportsAHungEdge() throws IOException {
    openHealthyDashboard();
    edge.hung = true;
    assertProblem("Down", "edge 0: no answer within 3 s");
    assertThat(page.locator("#full-share")).hasText("–");
  }

  @Test
  void removesTheFiguresWhileItsOwnServerHangs() throws IOException {
    openHealthyDashboard();
    page.route("**/api/state", unanswered -> {});
    assertThat(page.locator("#problems")).hasText("no current data: no answer within 3 s");
    assertThat(page.locator("#health")).hasText("No data");
    assertThat(page.locator("#full-share")).hasText("–");
    assertThat(page.locator("#seat-map circle, #stream-health li")).hasCount(0);
    assertThat(page.locator("#capacity-bar span, #capacity-legend span")).hasCount(0);

    page.unrouteAll();
    assertThat(page.locator("#full-share")).hasText("100 %");
  }

  @Test
  void acceptsStoppedAndEndedSideStreamsAndIsIdleWithoutViewers() throws IOException {
    var lastSegment = new EdgeStatus.LatestSegment(60_000, 2000, true);
    edge.streams =
        List.of(
            createStream("main", 40_000, Outcome.FULL),
            new EdgeStatus.Stream("goal", true, FRESH_SEGMENT, 0, 0, Map.of(), 0, 0),
            new EdgeStatus.Stream("fan-1", false, lastSegment, 0, 0, Map.of(), 0, 0));
    openHealthyDashboard();

    edge.blockCount = 0;
    edge.streams = List.of();
    assertThat(page.locator("#health")).hasText("Idle");
    assertThat(runStatus(0)).doesNotContain("problem");
  }

  @Test
  void marksFiguresAsPartialUntilAResumedCamerasViewersReport() throws IOException {
    openHealthyDashboard();
    edge.streams =
        List.of(
            new EdgeStatus.Stream("main", false, FRESH_SEGMENT, 19, 0, Map.of(), 0, 0),
            createStream("goal", 5, Outcome.FULL));
    assertThat(page.locator("#outcome-detail")).hasText("Partial: 5 of 24 viewers");
    assertThat(page.locator("#health")).hasText("Connecting");
  }

  @Test
  void warnsOfABlockOnlyOnTheReportsOfSeveralPhones() throws IOException {
    edge.viewerCounts = Map.of(Outcome.FULL, 4.0, Outcome.SKIPPED, 1.0);
    openHealthyDashboard();
    assertThat(runStatus(0))
        .doesNotContain("problem")
        .contains("notice: 400 block(s) lack moving video");
    assertThat(page.locator("#problems")).containsText("within the limit without one phone");
    assertThat(readMetric("gareplay_notices")).isOne();
    assertThat(readMetric("gareplay_problems")).isZero();
    edge.viewerCounts = Map.of(Outcome.FULL, 3.0, Outcome.SKIPPED, 2.0);
    assertProblem("Degraded", "400 block(s) lack moving video");
  }

  private void assertProblem(String badge, String problem) {
    assertThat(page.locator("#problems")).containsText(problem);
    assertThat(page.locator("#health")).hasText(badge);
    assertThat(runStatus(1)).contains("problem: " + problem);
    assertThat(readMetric("gareplay_problems")).isPositive();
  }

  private double readMetric(String name) {
    String metrics = page.request().get(getUrl() + "metrics").text();
    return Double.parseDouble(metrics.replaceAll("(?s).*\n" + name + " (\\S+).*", "$1"));
  }

  private String runStatus(int expectedExitCode, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "status", "--venue=" + directory.resolve("venue.json"), "--keys=" + keys.path()));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
