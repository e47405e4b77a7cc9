package org.gareplay.cli.demo;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.assertj.core.util.Files;
import org.gareplay.cli.Main;
import org.gareplay.player.TestBrowser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoTest {
  private static final File LOG_FILE = new File("target", "demo-test.log");

  /**
   * Marks tests that require working relaying. A head whose timer is 1.5 ms late loses its turn, so
   * {@code scripts/test} runs them after all others.
   */
  private static final String IDLE_CPUS_TAG = "idle-cpus";

  /** Counts the pictures that differ from their predecessor, at and below the top resolution. */
  private static final String COUNT_PICTURES =
      """
      () => {
        const video = document.getElementById('video');
        const canvas = new OffscreenCanvas(32, 18).getContext('2d', { willReadFrequently: true });
        let previousPixels = '';
        window.topCount = window.lowerCount = 0;
        const countPicture = (_, { width }) => {
          video.requestVideoFrameCallback(countPicture);
          canvas.drawImage(video, 0, 0, 32, 18);
          const pixels = canvas.getImageData(0, 0, 32, 18).data.join();
          if (pixels !== previousPixels) width === 960 ? topCount++ : lowerCount++;
          previousPixels = pixels;
        };
        video.requestVideoFrameCallback(countPicture);
      }
      """;

  @TempDir Path directory;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Tag(IDLE_CPUS_TAG)
  void playsVideoReplacesKilledHeadsAndLeavesNothingBehind() throws Exception {
    Process demo = startDemo(1800);
    List<ProcessHandle> children;
    try (TestBrowser browser = new TestBrowser()) {
      List<String> urls = readUrls(demo);
      assertThat(urls).hasSize(2);
      Page fanPage = browser.openPage();
      fanPage.navigate(urls.get(0));
      waitForVideo(fanPage);
      Page dashboard = browser.openPage();
      dashboard.navigate(urls.get(1));
      assertThat(dashboard.locator("#seat-map .full")).hasCount(20);
      assertThat(dashboard.locator("#seat-map .head")).hasCount(5);
      assertThat(dashboard.locator("#origins .badge.full")).hasCount(3);
      assertThat(dashboard.locator("#edges .badge.full")).hasCount(2);

      assertThat(dashboard.locator("#health")).hasText("Healthy");

      dashboard.click("text=Replay the goal");
      assertThat(dashboard.locator("#toast"))
          .hasText("The goal is published, and 10 phones request it.");
      assertThat(fanPage.locator(".replay .angle-count")).hasText("4 angles");

      dashboard.click("text=Kill heads");
      assertThat(dashboard.locator("#toast")).hasText("3 head(s) crashed, for 15 s.");
      assertThat(dashboard.locator("#seat-map .offline")).hasCount(3);
      assertThat(dashboard.locator("#seat-map:has(.offline) .head")).hasCount(5);

      dashboard.onDialog(Dialog::accept);
      dashboard.click("#rotate-key");
      assertThat(dashboard.locator("#signing-key")).hasText("Signing key 1");
      // The switch restarts the fan's phone, which the scenario subscribes to the first camera.
      assertThat(dashboard.locator("#streams b"))
          .hasText(new String[] {"Main camera", "Behind the goal", "Corner", "Wide"});
      fanPage.locator("#cameras button").last().click();
      assertThat(fanPage.locator("#cameras button").last()).hasAttribute("aria-pressed", "true");
      dashboard.click("text=Switch to flooding");
      assertThat(dashboard.locator("#airtime-demand")).hasText("–");
      assertThat(dashboard.locator("#head-count")).hasText("Heads: 1");
      assertThat(dashboard.locator("#phone-count")).hasText("20");
      // The flooding phones follow the rotation, and report what they play.
      assertThat(dashboard.locator("#stream-health li").first())
          .containsText(Pattern.compile("\\d % full"));
      assertThat(dashboard.locator("#seat-map .idle")).hasCount(0);

      dashboard.click("text=Switch to GaReplay");
      assertThat(dashboard.locator("#head-count")).hasText("Heads: 5");
      assertThat(dashboard.locator("#seat-map .full")).hasCount(20);
      // 300 frames are more than the player can have buffered before the switch.
      fanPage.evaluate(
          "() => { const video = document.querySelector('video'); window.frameCount = 0; const countFrame = () => { frameCount++; video.requestVideoFrameCallback(countFrame); }; countFrame(); }");
      fanPage.waitForCondition(
          () -> (boolean) fanPage.evaluate("frameCount > 300"),
          new Page.WaitForConditionOptions().setTimeout(90_000));

      for (int rank = 0; rank < 4; rank++) {
        Locator row = dashboard.locator("#streams li").nth(rank);
        row.locator("button:text-is('Stop')").click();
        assertThat(row).containsText("stopped");
      }
      assertThat(dashboard.locator("#problems")).containsText("no stream is live");
      assertThat(dashboard.locator("#stream-health small").first()).containsText("100 % no video");
      assertThat(dashboard.locator("#full-share")).hasText("0 %");
      children = demo.descendants().toList();

      // ProcessHandle.info() omits a command line of this length.
      children.stream()
          .filter(
              child ->
                  Files.contentOf(new File("/proc/" + child.pid() + "/cmdline"), UTF_8)
                      .contains("\0PHONE\0"))
          .forEach(ProcessHandle::destroyForcibly);
      assertThat(dashboard.locator("#problems li").first())
          .containsText("Process phone-0 ended unexpectedly: exit code 137");
      assertThat(dashboard.locator("#seat-map .offline")).hasCount(19);
      dashboard.waitForCondition(
          () -> Files.contentOf(LOG_FILE, UTF_8).contains("Process phone-0 ended unexpectedly"));
    } finally {
      demo.destroy();
      demo.waitFor();
    }
    assertThat(children).hasSize(6).noneMatch(ProcessHandle::isAlive);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void startsNextMatchAtSameUrlsAndDeletesPreviousOne() throws Exception {
    Process demo = startDemo(30);
    try (TestBrowser browser = new TestBrowser()) {
      List<String> urls = readUrls(demo);
      List<ProcessHandle> children = demo.descendants().toList();
      Page fanPage = browser.openPage();
      fanPage.navigate(urls.get(0));
      waitForVideo(fanPage);
      Object firstSource = getVideoSource(fanPage);

      assertThat(readUrls(demo)).hasSize(2).isEqualTo(urls);
      assertThat(children).hasSize(6).noneMatch(ProcessHandle::isAlive);
      assertThat(directory.toFile().list()).as("keys and current match").hasSize(2);
      fanPage.waitForCondition(() -> !getVideoSource(fanPage).equals(firstSource));
      waitForVideo(fanPage);
    } finally {
      demo.destroy();
      demo.waitFor();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Tag(IDLE_CPUS_TAG)
  void interferenceLowersResolutionWhilePictureKeepsMoving() throws Exception {
    Process demo = startDemo(1800, "--set=streams.0.segment_ms=200", "--set=layout.0.phones=40");
    try (TestBrowser browser = new TestBrowser()) {
      List<String> urls = readUrls(demo);
      Page fanPage = browser.openPage();
      fanPage.navigate(urls.get(0));
      fanPage.evaluate(COUNT_PICTURES);
      Page.WaitForConditionOptions options = new Page.WaitForConditionOptions().setTimeout(90_000);
      BooleanSupplier movesAtTop = () -> (boolean) fanPage.evaluate("topCount > 30");
      fanPage.waitForCondition(movesAtTop, options);

      Page dashboard = browser.openPage();
      dashboard.navigate(urls.get(1));
      fanPage.evaluate("lowerCount = 0");
      // The interferer stops after 15 s, so it is restarted until the effect has been seen.
      for (int pollCount = 0; (boolean) fanPage.evaluate("lowerCount < 60"); pollCount++) {
        assertThat(pollCount)
            .as("polls without moving video at a lower resolution")
            .isLessThan(240);
        if (pollCount % 30 == 0) {
          dashboard.click("text=Add interference");
        }
        fanPage.waitForTimeout(500);
      }
      fanPage.evaluate("topCount = 0");
      fanPage.waitForCondition(movesAtTop, options);
    } finally {
      demo.destroy();
      demo.waitFor();
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Tag(IDLE_CPUS_TAG)
  void fansListsFollowDuringFloodingAndAnOpenReplayContinuesAfterIt() throws Exception {
    Process demo = startDemo(1800);
    try (TestBrowser browser = new TestBrowser()) {
      List<String> urls = readUrls(demo);
      Page fanPage = browser.openPage();
      fanPage.navigate(urls.get(0));
      Page dashboard = browser.openPage();
      dashboard.navigate(urls.get(1));
      Locator cameras = dashboard.locator("#streams li");
      cameras.nth(1).getByText("Cut last 10 s").click();
      assertThat(fanPage.locator(".replay")).hasCount(1);
      dashboard.click("text=Switch to flooding");
      assertThat(dashboard.locator("#airtime-demand")).hasText("–");
      assertThat(dashboard.locator("#head-count")).hasText("Heads: 1");

      dashboard.onDialog(Dialog::accept);
      dashboard.click("#published-clips button:text-is('Withdraw')");
      assertThat(fanPage.locator(".replay")).hasCount(0);
      cameras.nth(1).locator("button:text-is('Stop')").click();
      assertThat(fanPage.locator("#cameras button")).hasCount(3);
      cameras.first().getByText("Cut last 10 s").click();
      fanPage.waitForResponse("**/clips/*/next*", () -> fanPage.click(".replay"));

      dashboard.click("text=Switch to GaReplay");
      assertThat(fanPage.locator("#video")).hasJSProperty("controls", true);
    } finally {
      demo.destroy();
      demo.waitFor();
    }
  }

  @ParameterizedTest
  @CsvSource({"--fan-port, --dashboard-port", "--dashboard-port, --fan-port"})
  void busyPortErrorNamesTheOption(String option, String otherOption) throws IOException {
    StringWriter errors = new StringWriter();
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              Main.createCommandLine()
                  .setErr(new PrintWriter(errors))
                  .execute("demo", option + "=" + busy.getLocalPort(), otherOption + "=0"))
          .isEqualTo(2);
      assertThat(errors.toString())
          .contains("cannot listen on 127.0.0.1:" + busy.getLocalPort(), option)
          .hasLineCount(1);
    }
  }

  /** Reads the next URLs of the fan page and the dashboard. */
  private static List<String> readUrls(Process demo) {
    return demo.inputReader()
        .lines()
        .filter(line -> line.contains("http://"))
        .limit(2)
        .map(line -> line.substring(line.indexOf("http://")))
        .toList();
  }

  private static Object getVideoSource(Page fanPage) {
    return fanPage.locator("video").first().evaluate("video => video.currentSrc");
  }

  private static void waitForVideo(Page fanPage) {
    fanPage.waitForCondition(
        () ->
            (boolean)
                fanPage
                    .locator("video")
                    .first()
                    .evaluate("video => video.getVideoPlaybackQuality().totalVideoFrames > 30"),
        new Page.WaitForConditionOptions().setTimeout(90_000));
  }

  private Process startDemo(int matchDurationS, String... extraArguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "demo",
            "--fan-port=0",
            "--match-s=" + matchDurationS,
            "--dashboard-port=0",
            "--set=layout.0.phones=20");
    builder.command().addAll(List.of(extraArguments));
    return builder.redirectError(LOG_FILE).start();
  }
}
