package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.gareplay.protocol.phone.Outcome.KEY_ONLY;
import static org.gareplay.protocol.phone.Outcome.SKIPPED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.FilePayload;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.phone.DutyLimits;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FanPageTest {
  /** Logs each change of resolution or quality mark, and each stall or seek, once playback runs. */
  private static final String RECORD_PLAYBACK =
      """
      () => {
        const video = document.getElementById('video');
        window.events = [];
        const record = (event) => events.at(-1) === event || events.push(event);
        video.addEventListener('timeupdate', () => {
          if (video.currentTime < 0.5) return;
          record(`${video.videoWidth} ${document.getElementById('quality').textContent}`.trim());
        });
        for (const type of ['waiting', 'seeking', 'emptied', 'error']) {
          video.addEventListener(type, () => events.length > 0 && record(type));
        }
      }
      """;

  /** Disables new interval timers, and opens each MediaSource after its playlist has arrived. */
  private static final String DELAY_MEDIA_SOURCE =
      """
      () => {
        window.setInterval = () => 0;
        MediaSource.prototype.addEventListener = function (type, listener) {
          const delayedListener = () => setTimeout(listener, 500);
          EventTarget.prototype.addEventListener.call(this, type, delayedListener, { once: true });
        };
      }
      """;

  @TempDir static Path directory;
  private static TestBrowser browser;
  private static List<LayerChunk> segments;
  private static List<LayerChunk> smallSegments;

  private final ScriptedClient client = new ScriptedClient();
  private final List<String> originRequests = new CopyOnWriteArrayList<>();
  private final List<String> pageErrors = new CopyOnWriteArrayList<>();
  private Javalin origin;
  private FanServer server;
  private Page page;

  @BeforeAll
  static void startBrowser() throws Exception {
    segments = TestMedia.createRecording(directory, 320, 6).getWholeSegments();
    smallSegments = TestMedia.createRecording(directory, 160, 2).getWholeSegments();
    browser = new TestBrowser();
  }

  @AfterAll
  static void stopBrowser() {
    browser.close();
  }

  @BeforeEach
  void openPage() throws IOException {
    origin = Javalin.create(config -> config.showJavalinBanner = false).start("127.0.0.1", 0);
    origin.before(
        context ->
            assertEquals("Bearer " + ScriptedClient.TICKET_TOKEN, context.header("Authorization")));
    origin.after(context -> originRequests.add(context.method() + " " + context.path()));
    server = client.startServer(0, URI.create("http://127.0.0.1:" + origin.port()));
    page = browser.openPage();
    page.onPageError(pageErrors::add);
    page.navigate("http://127.0.0.1:" + server.getPort());
    assertThat(page.locator("#notice")).hasText("Waiting for main…");
  }

  @AfterEach
  void closePage() {
    page.close();
    server.close();
    origin.stop();
    assertThatList(pageErrors).isEmpty();
  }

  @Test
  void lateJoinerPlaysEveryOutcomeAndCameraRestartWithoutStall() throws InterruptedException {
    page.evaluate(RECORD_PLAYBACK);
    var outcomes = List.of(FULL, KEY_ONLY, SKIPPED, SKIPPED, FULL, FULL, FULL);
    long startNs = System.nanoTime();
    for (int index = 0; index < outcomes.size(); index++) {
      long dueMs = 2000L * index + (outcomes.get(index) == FULL ? 0 : 1000);
      TimeUnit.NANOSECONDS.sleep(startNs + dueMs * 1_000_000 - System.nanoTime());
      client.playSegment(
          index + 1,
          outcomes.get(index),
          index < 5 ? segments.get(index + 1) : smallSegments.get(index - 5));
    }
    waitForVideo("video.videoWidth === 160 && video.currentTime > 11");
    assertEquals(
        List.of(
            "320", "320 Weak signal: stills only", "320 No signal: video skipped", "320", "160"),
        page.evaluate("events"));
  }

  @Test
  void switchesCameraAndClearsStoppedStream() {
    client.playSegment(0, KEY_ONLY, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    page.getByText(ScriptedClient.GOAL_STREAM).click();
    assertThat(page.locator("#cameras [aria-pressed=true]")).hasText(ScriptedClient.GOAL_STREAM);
    client.playSegment(0, FULL, smallSegments.get(0));
    waitForVideo("video.videoWidth === 160");
    assertThat(page.locator("#notice")).isHidden();

    client.publishDirectory(2000, true);
    assertThat(page.locator("#notice")).hasText("The venue has stopped this camera.");
    waitForVideo("video.videoWidth === 0");
  }

  @Test
  void listsPlaysAndWithdrawsReplay() {
    String title = "<img src=x onerror=alert(1)> Goal!";
    client.playSegment(0, FULL, segments.get(0));
    var clip = client.publishClip(1, "goal", title, false);
    assertThat(page.locator(".replay .title")).hasText(title);
    assertThat(page.locator(".thumbnail video")).hasJSProperty("videoWidth", 320);
    page.click(".replay");
    page.waitForCondition(() -> client.requestedClips.contains("goal"));
    client.deliverClipSegment(clip, 0, smallSegments.get(0));
    waitForVideo("video.videoWidth === 160 && video.currentTime > 0.2");
    client.deliverClipSegment(clip, 1, smallSegments.get(1));
    waitForVideo("video.buffered.end(0) > 3.9");
    assertThat(page.locator("#replay-title")).hasText(title);

    client.publishClip(2, "goal", title, true);
    assertThat(page.locator("#toast")).hasText("The venue withdrew this replay.");
    assertThat(page.locator(".replay")).hasCount(0);
  }

  @Test
  void startsCachedReplayWithoutWaitingForPlayerTimer() {
    origin.post("/api/v1/clips", context -> context.json(Map.of()));
    client.playSegment(0, FULL, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    page.evaluate(DELAY_MEDIA_SOURCE);
    page.click("#last-ten");
    waitForVideo("video.controls && video.currentTime > 0.2");
  }

  @Test
  void pagesThroughLargeCatalogue() {
    for (int sequence = 1; sequence <= 5000; sequence++) {
      client.publishClip(sequence, "clip-" + sequence, "Clip " + sequence, false);
    }
    page.click("#more-replays");
    assertThat(page.locator(".replay .title").last()).hasText("Clip 4961");
    assertThat(page.locator(".replay")).hasCount(40);
  }

  @Test
  void replaysLastSecondsEvenIfOriginRefusesCut() {
    origin.post(
        "/api/v1/clips", context -> context.status(429).json(Map.of("error", context.body())));
    client.playSegment(0, FULL, segments.get(0));
    page.click("#last-ten");
    assertThat(page.locator("#mode")).hasText("Replay");
    assertThat(page.locator("#toast"))
        .hasText("Not saved to Replays: {\"stream\":\"main\",\"last_seconds\":10}");
    waitForVideo("video.controls && video.currentTime > 0.2");
    assertThat(page.locator("#mode")).hasText("Live");
  }

  @Test
  void sharesRecordingAndLiveCamera() {
    origin.post(
        "/api/v1/uploads",
        context -> {
          originRequests.add(
              context.queryParam("title") + " " + context.bodyInputStream().readAllBytes().length);
          context.json(Map.of("state", "pending"));
        });
    origin.post("/api/v1/feeds", context -> context.json(Map.of("name", "fan-1")));
    origin.post("/api/v1/feeds/fan-1/data", context -> context.json(Map.of("state", "pending")));
    origin.delete("/api/v1/feeds/fan-1", context -> context.status(204));
    page.click("#open-share");
    page.fill("#share-title", "Tor & Jubel ⚽");
    page.setInputFiles(
        "#share-file", new FilePayload("goal.mp4", "video/mp4", new byte[3_000_000]));
    assertThat(page.locator("#share-status")).containsText("after the venue approves it");
    assertThatList(originRequests).contains("Tor & Jubel ⚽ 3000000");

    page.click("#start-feed");
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");
    page.click("#stop-feed");
    page.waitForCondition(() -> originRequests.contains("DELETE /api/v1/feeds/fan-1"));
  }

  @Test
  void appliesSettingsAndRestoresThemAfterPhoneRestart() throws IOException {
    page.click("#open-settings");
    page.uncheck("#head-duty");
    page.fill("#min-battery", "40");
    page.fill("#max-data", "250");
    page.locator("#max-data").blur();
    DutyLimits expected = new DutyLimits(false, 0.4, 250_000_000);
    page.waitForCondition(() -> client.limits.equals(expected));

    int port = server.getPort();
    server.close();
    client.limits = DutyLimits.DEFAULT;
    server = client.startServer(port);
    page.waitForCondition(() -> client.limits.equals(expected));
    assertThat(page.locator("#open-share")).isDisabled();
  }

  private void waitForVideo(String condition) {
    page.waitForCondition(() -> (Boolean) page.locator("#video").evaluate("video => " + condition));
  }
}
