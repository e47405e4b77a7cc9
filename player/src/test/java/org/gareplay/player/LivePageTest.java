package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.gareplay.protocol.phone.Outcome.KEY_ONLY;
import static org.gareplay.protocol.phone.Outcome.REDUCED;
import static org.gareplay.protocol.phone.Outcome.SKIPPED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener.Failure;
import org.gareplay.protocol.record.Directory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("try") // A TestCamera runs for the length of its block.
class LivePageTest extends PageFixture {
  /** Logs each change of resolution, and each failure or reload of the element. */
  private static final String RECORD_PLAYBACK =
      """
      () => {
        const video = document.getElementById('video');
        window.events = [];
        video.addEventListener('resize', () => events.push(`${video.videoWidth}`));
        for (const type of ['emptied', 'error']) {
          video.addEventListener(type, () => events.length > 0 && events.push(type));
        }
      }
      """;

  private static List<LayerChunk> segments;
  private static List<LayerChunk> smallSegments;
  private static List<LayerChunk> shortSegments;
  private static List<LayerChunk> smallShortSegments;

  @BeforeAll
  static void encodeSegments() throws Exception {
    segments = TestMedia.encodeSegments(directory, 320, 8, 2000);
    smallSegments = TestMedia.encodeSegments(directory, 160, 2, 2000);
    shortSegments = TestMedia.encodeSegments(directory, 320, 20, 200);
    smallShortSegments = TestMedia.encodeSegments(directory, 160, 4, 200);
  }

  @Test
  void lateJoinerPlaysAndMarksEveryOutcomeAndCameraRestart() {
    page.evaluate(RECORD_PLAYBACK);
    client.playSegment(1, FULL, segments.get(1));
    waitForVideo("video.currentTime > 0.2");
    client.playSegment(2, KEY_ONLY, segments.get(2));
    assertThat(page.locator("#quality")).hasText("Weak signal: stills only");
    client.playSegment(3, SKIPPED, segments.get(3));
    assertThat(page.locator("#quality")).hasText("No signal: video skipped");
    client.playSegment(9, FULL, smallSegments.get(0));
    waitForVideo("video.videoWidth === 160 && video.currentTime > 6.2");
    assertThat(page.locator("#quality")).isHidden();
    assertEquals(List.of("320", "160"), page.evaluate("events"));
    assertEquals(1, evaluateOnVideo("video.buffered.length"));
  }

  @Test
  void playsShortSegmentsThroughRenditionSwitchesAndLosses() {
    client.selectSegmentDuration(200);
    page.evaluate(RECORD_PLAYBACK);
    try (TestCamera camera = new TestCamera(200, 0, 200, this::playShortSegment)) {
      waitForVideo("video.currentTime > 8.5");
    }
    assertEquals(List.of("320", "160", "320"), page.evaluate("events"));
    assertEquals(1, evaluateOnVideo("video.buffered.length"));
  }

  @Test
  void holdsLateSegmentWithoutEmptyingBufferAndReturnsToLiveEdge() {
    client.selectSegmentDuration(200);
    client.playSegments(shortSegments, 0, 5);
    waitForVideo("video.playbackRate === 0 && video.currentTime > 0.5");
    assertThat(page.locator("#notice")).hasText("Waiting for main…");

    client.playSegments(shortSegments, 5, 120);
    waitForVideo("video.currentTime > 23 && video.buffered.start(0) > 5");
    assertEquals(true, evaluateOnVideo("video.played.end(0) < 20"), "the backlog is not played");

    // This backlog is longer than the phone's window, so the page has to cross a gap.
    client.playSegments(shortSegments, 0, 200);
    waitForVideo("video.currentTime > 63");
  }

  /** Gives the delay of each of 250 parts of 200 ms, and the final allowance for it. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one late part      | number === 245 ? 900 : 0                       | 0
          current incident   | number >= 240 ? 600 : 0                        | 600
          past incident      | number >= 100 && number < 200 ? 600 : 0        | 0
          recurring waits    | [50, 100].includes(number) ? 300 : 0           | 300
          start-up backlog   | Math.max(0, 4000 - 50 * number)                | 0
          pause at part 240  | number >= 240 ? 10_000 : 0                     | 10000
          """)
  void sizesBufferFromWaits(String name, String delayMs, int expectedMs) {
    String estimateDelayMs =
        """
        async () => {
          const edge = new (await import('/live-edge.js')).LiveEdge();
          let arrivalMs = 0;
          for (let number = 0; number < 250; number++) {
            const delayMs = %s;
            const resumed = number === 240 && delayMs > 5000;
            arrivalMs = Math.max(arrivalMs, 200 * number + delayMs);
            edge.addArrival({ start_ms: 200 * number, duration_ms: 200, resumed }, arrivalMs);
          }
          return 10 * Math.round(-edge.getExpectedEndMs(0) / 10);
        }
        """;
    assertEquals(expectedMs, page.evaluate(estimateDelayMs.formatted(delayMs)), name);
  }

  @Test
  void switchesCameraAndClearsStoppedStream() {
    client.playSegment(0, KEY_ONLY, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    selectGoalCamera();
    assertThat(page.locator("#cameras [aria-pressed=true]")).hasText(ScriptedClient.GOAL_STREAM);
    client.playSegments(smallSegments, 0, 2);
    waitForVideo("video.videoWidth === 160");
    assertThat(page.locator("#notice")).isHidden();
    assertThat(page.locator("#mode")).isVisible();

    client.publishDirectory(2000, true);
    assertThat(page.locator("#notice")).hasText("The venue has stopped all cameras.");
    assertThat(page.locator("#mode")).isHidden();
    waitForVideo("video.videoWidth === 0");

    client.publishStreams(
        2000, client.createEntry(ScriptedClient.GOAL_STREAM_ID, ScriptedClient.GOAL_STREAM, true));
    assertThat(page.locator("#notice")).hasText("The venue has stopped this camera.");
  }

  @Test
  void returnsToMainCameraWhenWatchedOneIsRemoved() {
    selectGoalCamera();
    client.publishStreams(2000, client.createEntry(1, ScriptedClient.MAIN_STREAM, false));
    assertThat(page.locator("#cameras [aria-pressed=true]")).hasText(ScriptedClient.MAIN_STREAM);
  }

  @Test
  void showsTitlesAndPlaysMainCameraWhileChosenOneHasEnded() {
    var main = client.createEntry(1, ScriptedClient.MAIN_STREAM, false).withTitle("Main camera");
    var fan = client.createEntry(2, "fan-01b8f2f91c5", false).withTitle("<i>North</i> stand");
    client.publishStreams(2000, main, fan);
    assertThat(page.locator("#cameras button")).hasText(new String[] {main.title(), fan.title()});
    selectGoalCamera();
    assertThat(page.locator("#notice")).hasText("Waiting for <i>North</i> stand…");

    client.publishStreams(2000, main, fan.withEnded(true));
    assertThat(page.locator("#toast")).hasText("“<i>North</i> stand” has ended.");
    assertThat(page.locator("#cameras button")).hasText(new String[] {main.title()});
    assertEquals(main.name(), client.stream);
    client.playSegment(0, FULL, segments.get(0));
    waitForVideo("video.videoWidth === 320");

    client.publishStreams(2000, main, fan);
    assertThat(page.locator("#cameras [aria-pressed=true]")).hasText(fan.title());
  }

  @ParameterizedTest
  @CsvSource({
    "TICKET_REVOKED, revoked your ticket",
    "TICKET_REJECTED, not valid for this match",
    "UNSUPPORTED_VERSION, Please update this app"
  })
  void explainsRefusedTicketUntilAnEdgeAcceptsIt(Failure failure, String expectedText) {
    client.playSegments(segments, 0, 2);
    waitForVideo("video.videoWidth === 320");
    client.reportFailure(failure);
    assertThat(page.locator("#notice")).containsText(expectedText);
    assertThat(page.locator("#mode")).isHidden();
    assertThat(page.locator("#last-ten")).isDisabled();
    assertThat(page.locator("#open-share")).isDisabled();

    client.enrolled = true;
    assertThat(page.locator("#open-share")).isEnabled();
    assertThat(page.locator("#notice")).not().containsText(expectedText);
  }

  @Test
  void resendsSubscriptionToRestartedPhoneUntilItSucceeds() throws IOException {
    selectGoalCamera();
    page.route("**/api/subscription", route -> route.abort(), new Page.RouteOptions().setTimes(2));
    restartPhone();
    page.waitForCondition(() -> client.stream.equals(ScriptedClient.GOAL_STREAM));
    client.playSegment(0, FULL, smallSegments.get(0));
    waitForVideo("video.videoWidth === 160");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void playsNativelyWithoutMediaSourceExtensions(int segmentMs) {
    client.selectSegmentDuration(segmentMs);
    List<LayerChunk> source = segmentMs == 200 ? shortSegments : segments;
    int joinNumber = 12_000 / segmentMs;
    client.playSegments(source, 0, joinNumber);
    page.addInitScript("delete window.MediaSource; delete window.ManagedMediaSource");
    page.reload();
    try (TestCamera camera =
        new TestCamera(
            segmentMs,
            joinNumber,
            source.size(),
            number -> client.playSegment(number, FULL, source.get(number)))) {
      waitForVideo("video.currentSrc.includes('/live/index.m3u8') && video.videoWidth === 320");
      assertThat(page.locator("#notice")).isHidden();
      page.click("#last-ten");
      waitForVideo("video.currentSrc.includes('/recent/') && video.currentTime > 0.2");
      assertThat(page.locator("#notice")).isHidden();
    }
  }

  @Test
  void playsWithManagedMediaSourceAlone() {
    page.addInitScript("window.ManagedMediaSource = MediaSource; delete window.MediaSource");
    page.reload();
    client.playSegment(0, FULL, segments.get(0));
    waitForVideo("video.src.startsWith('blob:') && video.disableRemotePlayback");
    assertThat(page.locator("#notice")).isHidden();
  }

  @Test
  void hlsJsPlaysPartsThroughRenditionSwitchesAndLosses() {
    startHlsJs();
    try (TestCamera camera = new TestCamera(200, 10, 200, this::playShortSegment)) {
      waitForVideo("video.currentTime > 8.5 && partCount > 10");
    }
    assertThatList((List<?>) page.evaluate("events")).isEqualTo(List.of("320", "160", "320"));
  }

  @Test
  void hlsJsLoadsPartsAfterSwitchToLongSegments() {
    startHlsJs();
    client.playSegments(shortSegments, 10, 14);
    waitForVideo("video.buffered.end(0) > 2.7");
    page.evaluate("partCount = 0");
    client.subscribeStream(ScriptedClient.GOAL_STREAM);
    client.playSegments(smallSegments, 0, 1);
    waitForVideo("video.videoWidth === 160 && video.buffered.end(0) > 4.7 && partCount >= 10");
    assertThatList((List<?>) page.evaluate("events")).isEqualTo(List.of("320", "160"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"absent", "ended", "stopped"})
  void watchesMainCameraWhileAnotherOneIsStopped(String warmUpState) {
    selectGoalCamera();
    Directory.Entry[] entries = {
      client
          .createEntry(77, "warm-up", warmUpState.equals("stopped"))
          .withEnded(warmUpState.equals("ended")),
      client.createEntry(ScriptedClient.MAIN_STREAM_ID, ScriptedClient.MAIN_STREAM, false),
      client.createEntry(ScriptedClient.GOAL_STREAM_ID, ScriptedClient.GOAL_STREAM, true)
    };
    client.publishStreams(
        2000, Arrays.copyOfRange(entries, warmUpState.equals("absent") ? 1 : 0, entries.length));
    assertThat(page.locator("#toast")).containsText("The venue has stopped");
    assertThat(page.locator("#cameras button")).hasAttribute("aria-pressed", "true");
    client.publishDirectory(2000, false);
    page.waitForCondition(() -> client.stream.equals(ScriptedClient.GOAL_STREAM));
  }

  @Test
  void watchesAnotherCameraWhileTheFirstOneIsStopped() {
    client.publishStreams(
        2000,
        client.createEntry(ScriptedClient.MAIN_STREAM_ID, ScriptedClient.MAIN_STREAM, true),
        client.createEntry(ScriptedClient.GOAL_STREAM_ID, ScriptedClient.GOAL_STREAM, false));
    assertThat(page.locator("#toast")).hasText("The venue has stopped “main”.");
    assertEquals(ScriptedClient.GOAL_STREAM, client.stream);
    client.publishDirectory(2000, false);
    page.waitForCondition(() -> client.stream.equals(ScriptedClient.MAIN_STREAM));
  }

  @Test
  void onlyHoldsAndSeeksInApplesBrowsers() {
    page.addInitScript(
        """
        Object.defineProperty(navigator, 'vendor', { value: 'Apple Computer, Inc.' });
        window.rates = new Set();
        addEventListener('ratechange', ({ target }) => rates.add(target.playbackRate), true);
        """);
    page.reload();
    client.selectSegmentDuration(200);
    client.playSegments(shortSegments, 0, 5);
    waitForVideo("video.playbackRate === 0 && video.currentTime > 0.5");
    client.playSegments(shortSegments, 5, 30);
    waitForVideo("video.currentTime > 5.5");
    assertEquals(List.of(0, 1), page.evaluate("[...rates].sort()"));
  }

  /** Replaces the page's player, and plays one group of pictures. Needs {@code npm ci}. */
  private void startHlsJs() {
    client.selectSegmentDuration(200);
    page.route(
        "**/hls.js",
        route ->
            route.fulfill(
                new Route.FulfillOptions()
                    .setPath(Path.of("../node_modules/hls.js/dist/hls.min.js"))));
    page.route("**/fan.js", route -> route.abort());
    page.reload();
    page.addScriptTag(new Page.AddScriptTagOptions().setUrl("/hls.js"));
    page.evaluate(RECORD_PLAYBACK);
    page.evaluate(
        """
        () => {
          const hls = new Hls({ enableWorker: false });
          window.partCount = 0;
          hls.on(Hls.Events.FRAG_LOADED, (_, { part }) => part && partCount++);
          hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
            if (fatal || !details.startsWith('buffer')) events.push(details);
          });
          hls.loadSource('/live/index.m3u8');
          hls.attachMedia(document.getElementById('video'));
        }
        """);
    client.playSegments(shortSegments, 0, 10);
    waitForVideo("video.videoWidth === 320");
  }

  /** Plays a reduced group of pictures, one with a late loss, and one that is skipped whole. */
  private void playShortSegment(int number) {
    Outcome outcome =
        switch (number / 10) {
          case 1 -> REDUCED;
          case 2 -> number < 24 ? FULL : number < 27 ? KEY_ONLY : SKIPPED;
          case 3 -> SKIPPED;
          default -> FULL;
        };
    client.playSegment(
        number, outcome, (outcome == REDUCED ? smallShortSegments : shortSegments).get(number));
  }
}
