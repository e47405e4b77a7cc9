package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.gareplay.media.LayerChunk;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayPageTest extends PageFixture {
  private static List<LayerChunk> segments;
  private static List<LayerChunk> smallSegments;

  @BeforeAll
  static void encodeSegments() throws Exception {
    segments = TestMedia.encodeSegments(directory, 320, 10, 2000);
    smallSegments = TestMedia.encodeSegments(directory, 160, 2, 2000);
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
    page.click("#slow-motion");
    assertThat(page.locator("#video")).hasJSProperty("playbackRate", 0.25);
    client.deliverClipSegment(clip, 1, smallSegments.get(1));
    waitForVideo("video.duration < 4.1 && video.buffered.end(0) > 3.9");
    assertThat(page.locator("#replay-title")).hasText(title);
    evaluateOnVideo("{ video.pause(); video.currentTime = 3 }");
    page.click("#watch-again");
    waitForVideo("!video.paused && video.currentTime < 3");

    client.publishClip(2, "goal", title, true);
    assertThat(page.locator("#toast")).hasText("The venue withdrew this replay.");
    assertThat(page.locator(".replay")).hasCount(0);
  }

  @Test
  void cancelsReplayThatFanLeavesAndPlaysItLaterFromStart() {
    var first = client.publishClip(1, "first", "First", false);
    client.publishClip(2, "second", "Second", false);
    // The phone would cancel an idle download by itself, so the page's requests are awaited.
    page.click("text=First");
    page.waitForCondition(() -> client.requestedClips.contains("first"));
    client.deliverClipSegment(first, 0, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    page.waitForResponse("**/clips/first", () -> page.click(".replay >> text=Second"));
    assertThatList(client.cancelledClips).containsExactly("first");
    page.waitForCondition(() -> client.requestedClips.contains("second"));
    page.waitForResponse("**/clips/second", () -> page.click("#back-to-live"));
    assertThatList(client.cancelledClips).containsExactly("first", "second");

    page.click(".replay >> text=First");
    page.waitForCondition(() -> client.requestedClips.lastIndexOf("first") > 0);
    client.deliverClipSegment(first, 0, smallSegments.get(0));
    waitForVideo("video.videoWidth === 160");
  }

  @Test
  void listsClipsOfStoppedCameraOnlyAfterItResumes() {
    client.publishClip(1, "goal", "Goal", false);
    page.click(".replay");
    page.waitForCondition(() -> client.requestedClips.contains("goal"));
    client.publishDirectory(2000, true);
    assertThat(page.locator(".replay")).hasCount(0);
    assertThat(page.locator("#mode")).hasText("Live");

    client.publishDirectory(2000, false);
    assertThat(page.locator(".replay")).hasCount(1);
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
    originRoutes.post(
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
  void replaysOnlyTheCurrentCameraAfterSwitch() {
    client.playSegments(segments, 0, 4);
    waitForVideo("video.videoWidth === 320");
    page.getByText(ScriptedClient.GOAL_STREAM).click();
    assertThat(page.locator("#last-ten")).isDisabled();
    client.playSegment(0, FULL, smallSegments.get(0));
    assertEquals(List.of(160, 2), replayLastSeconds(""));
  }

  @Test
  void replaysTenSecondsBeforeThePictureOnScreen() {
    client.playSegment(0, FULL, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    client.playSegments(segments, 1, 10);
    waitForVideo("video.buffered.end(0) > 19.9");
    // The fan sees second 15 of 20, so the replay has the groups of pictures from 4 s to 16 s.
    assertEquals(List.of(320, 12), replayLastSeconds("video.currentTime = 15;"));
  }

  @ParameterizedTest
  @CsvSource({"390, 780", "780, 390"})
  void keepsBackToLiveInViewAndReturnsToLiveOnBrowserBack(int width, int height) {
    page.setViewportSize(width, height);
    for (int sequence = 1; sequence <= 20; sequence++) {
      client.publishClip(sequence, "clip-" + sequence, "Clip " + sequence, false);
    }
    assertThat(page.locator(".replay")).hasCount(20);
    page.locator(".replay").last().click();
    page.evaluate("scrollTo(0, document.body.scrollHeight)");
    assertThat(page.locator("#back-to-live")).isInViewport();
    page.click("#back-to-live");

    page.locator(".replay").first().click();
    assertThat(page.locator("#mode")).hasText("Replay");
    page.waitForCondition(() -> (Boolean) page.evaluate("history.state?.replay === true"));
    page.goBack();
    assertThat(page.locator("#mode")).hasText("Live");
  }

  /** Runs {@code statement}, taps the button, and returns the replay's width and seconds. */
  private Object replayLastSeconds(String statement) {
    assertThat(page.locator("#last-ten")).isEnabled();
    return evaluateOnVideo(
        """
        new Promise((resolve) => {
          %s
          document.getElementById('last-ten').click();
          video.onended = null;
          const timer = setInterval(() => {
            if (video.videoWidth === 0 || !Number.isFinite(video.duration)) return;
            clearInterval(timer);
            resolve([video.videoWidth, Math.round(video.duration)]);
          }, 10);
        })
        """
            .formatted(statement));
  }
}
