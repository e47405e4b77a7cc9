package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.gareplay.player.ScriptedClient.MAIN_STREAM_ID;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.LocatorAssertions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.ClipEntry.Rank;
import org.gareplay.protocol.record.ClipEntry.Run;
import org.gareplay.protocol.tower.CutResult;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayPageTest extends PageFixture {
  private static final String PLAYED_DECISECONDS =
      "[video.played.start(0), video.played.end(0)].map((timeS) => Math.round(10 * timeS))";

  /** Collects the colours of the frames that any video element presents, by element. */
  private static final String RECORD_COLOURS =
      """
      () => {
        window.colours = { player: new Set(), thumbnail: new Set() };
        const canvas = new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true });
        window.readColour = (video) => {
          canvas.drawImage(video, 0, 0, 1, 1);
          const [red, green] = canvas.getImageData(0, 0, 1, 1).data;
          return red > 40 ? 'red' : green > 40 ? 'green' : 'black';
        };
        const recordFrames = (video) => video.requestVideoFrameCallback(() => {
          colours[video.id ? 'player' : 'thumbnail'].add(readColour(video));
          recordFrames(video);
        });
        document.addEventListener('loadstart', ({ target }) => recordFrames(target), true);
      }
      """;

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
    assertThat(page.locator("#toast")).hasText("The venue has stopped this replay’s camera.");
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
    page.click("[data-rank=official] .more");
    assertThat(page.locator(".replay .title").last()).hasText("Clip 4973");
    assertThat(page.locator(".replay")).hasCount(28);
  }

  @Test
  void listsPinnedThenOfficialThenFansReplays() {
    Run run = new Run(0, 2);
    client.publishClip(1, "old goal", Rank.OFFICIAL, MAIN_STREAM_ID, run, 0);
    client.publishClip(2, "save", Rank.OFFICIAL, MAIN_STREAM_ID, run, 0);
    client.publishClip(3, "new goal", Rank.OFFICIAL, MAIN_STREAM_ID, run, 0);
    client.publishClip(4, "cut", Rank.FAN, MAIN_STREAM_ID, run, 0);
    assertThat(page.locator(".replay .title"))
        .hasText(new String[] {"new goal", "save", "old goal", "cut"});
    client.publishClip(5, "old goal", Rank.PINNED, MAIN_STREAM_ID, run, 0);
    client.publishClip(6, "save", Rank.OFFICIAL, MAIN_STREAM_ID, run, 0);
    assertThat(page.locator("#replays h3:visible, .replay .title"))
        .hasText(
            new String[] {
              "Pinned", "old goal", "Official", "new goal", "save", "From fans", "cut"
            });
  }

  @Test
  void playsBetweenInAndOutPointsAndOffersAgainAndSlowAtTheEnd() {
    var clip = client.publishClip(1, "goal", Rank.OFFICIAL, MAIN_STREAM_ID, new Run(0, 2), 1400);
    assertThat(page.locator(".replay time")).hasText("0:01");
    playClip(clip, segments);
    waitForVideo("video.ended");
    assertThat(page.locator("#watch-again")).isInViewport();
    assertEquals(List.of(0, 12), evaluateOnVideo(PLAYED_DECISECONDS));

    page.click("#slow-motion");
    waitForVideo("!video.paused && video.playbackRate === 0.25 && video.currentTime < 1.1");
    page.click("#slow-motion");
    waitForVideo("video.ended");
    evaluateOnVideo("video.addEventListener('playing', () => (window.replayed = true))");
    page.click("#watch-again");
    waitForVideo("window.replayed === true && video.ended");
    assertEquals(List.of(0, 12), evaluateOnVideo(PLAYED_DECISECONDS));
  }

  @Test
  void finishesMergedCutThatGrowsAndThenPlaysItsNewRange() {
    var clip = client.publishClip(1, "cut", Rank.FAN, MAIN_STREAM_ID, new Run(0, 2), 0);
    page.click(".replay");
    page.waitForCondition(() -> client.requestedClips.contains("cut"));
    client.deliverClipSegment(clip, 0, segments.get(0));
    var grown = client.publishClip(2, "cut", Rank.FAN, MAIN_STREAM_ID, new Run(0, 3), 0);
    client.deliverClipSegment(grown, 1, segments.get(1));
    waitForVideo("video.buffered.length === 1 && video.buffered.end(0) > 3.9");
    assertThat(page.locator(".replay time")).hasText("0:06");

    page.click("#back-to-live");
    playClip(grown, segments);
    waitForVideo("video.buffered.length === 1 && video.buffered.end(0) > 5.9");
  }

  @ParameterizedTest
  @CsvSource({
    "RATE_LIMITED, Not saved to Replays",
    "UNCONFIRMED, Saving to Replays was not confirmed"
  })
  void replaysLastSecondsEvenIfOriginRefusesCut(CutResult.Status status, String expectedPrefix) {
    client.cutResult = new CutResult(status, "<b>reason");
    client.playSegment(0, FULL, segments.get(0));
    page.click("#last-ten");
    assertThat(page.locator("#mode")).hasText("Replay");
    assertThat(page.locator("#toast")).hasText(expectedPrefix + ": <b>reason");
    assertThatList(client.cuts).containsExactly("main 0");
    waitForVideo("video.controls && video.currentTime > 0.2");
    assertThat(page.locator("#replay-title")).hasText("Last 2 s on this phone");
  }

  @Test
  void playsTheSavedCutJustAfterCameraSwitch() {
    acceptCuts();
    client.playSegments(segments, 0, 4);
    waitForVideo("video.videoWidth === 320");
    selectGoalCamera();
    assertThat(page.locator("#last-ten")).isDisabled();
    client.playSegment(7, FULL, smallSegments.get(0));
    page.click("#last-ten");
    page.waitForCondition(() -> !client.cuts.isEmpty());
    assertThatList(client.cuts).containsExactly(ScriptedClient.GOAL_STREAM + " 7");

    // Another fan's cut has made the clip begin 6 s earlier.
    var cut =
        client.publishClip(1, "cut", Rank.FAN, ScriptedClient.GOAL_STREAM_ID, new Run(0, 8), 0);
    assertThat(page.locator("#toast")).hasText("Saved to Replays");
    deliverClip(cut, segments);
    waitForVideo("video.played.length > 0");
    assertEquals(
        List.of(6, 16), evaluateOnVideo("[video.played.start(0), video.duration].map(Math.round)"));
    assertThat(page.locator("#replay-title")).hasText("Last 10 seconds");
  }

  @Test
  void playsThePhonesOwnCopyIfTheCutDoesNotDownload() {
    acceptCuts();
    page.clock().install();
    client.publishClip(1, "cut", Rank.FAN, MAIN_STREAM_ID, new Run(0, 8), 0);
    client.playSegment(7, FULL, smallSegments.get(0));
    page.click("#last-ten");
    page.waitForCondition(() -> client.requestedClips.contains("cut"));
    page.clock().fastForward(5000);

    assertThat(page.locator("#replay-title")).hasText("Last 2 s on this phone");
    waitForVideo("video.videoWidth === 160 && video.currentTime > 0.2");
    page.waitForCondition(() -> client.cancelledClips.contains("cut"));
  }

  @Test
  void replaysOnlyTheCurrentCameraAfterSwitchIfOriginFails() {
    client.playSegments(segments, 0, 4);
    waitForVideo("video.videoWidth === 320");
    selectGoalCamera();
    client.playSegment(0, FULL, smallSegments.get(0));
    assertEquals(List.of(160, 2), replayLastSeconds(""));
  }

  @ParameterizedTest
  @CsvSource({
    "true, The venue has stopped this replay’s camera.",
    "false, The venue withdrew this replay."
  })
  void endsLastSecondsWhenCameraIsStoppedOrCutIsWithdrawn(boolean stopped, String expectedToast) {
    acceptCuts();
    client.playSegments(segments, 0, 1);
    waitForVideo("video.videoWidth === 320");
    client.playSegments(segments, 1, 7);
    waitForVideo("video.currentTime > 12");
    client.publishClip(1, "cut", "Cut", false);
    assertEquals(List.of(320, 10), replayLastSeconds(""));
    assertThat(page.locator("#toast")).hasText("Saved to Replays");
    client.publishDirectory(2000, stopped);
    client.publishClip(2, "cut", "Cut", !stopped);
    assertThat(page.locator("#toast")).hasText(expectedToast);
    assertThat(page.locator("#replay-bar")).isHidden();
    assertThat(page.locator("#video")).hasJSProperty("controls", false);
  }

  @Test
  void showsAndSavesTenSecondsThatEndWithTheSegmentOnScreen() {
    acceptCuts();
    client.playSegment(0, FULL, segments.get(0));
    waitForVideo("video.videoWidth === 320");
    client.playSegments(segments, 1, 10);
    waitForVideo("video.buffered.end(0) > 19.9");
    client.publishClip(1, "cut", "Cut", false);
    // The fan sees second 15 of 20, so the replay has the groups of pictures from 6 s to 16 s.
    assertEquals(List.of(320, 10), replayLastSeconds("video.currentTime = 15;"));
    assertThat(page.locator("#toast")).hasText("Saved to Replays");
    assertThatList(client.cuts).containsExactly("main 7");
    assertThatList(client.requestedClips).isEmpty();
  }

  @Test
  void marksASeekToMissingVideoAsLoading() {
    var clip = client.publishClip(1, "goal", "Goal", false);
    page.click(".replay");
    page.waitForCondition(() -> client.requestedClips.contains("goal"));
    client.deliverClipSegment(clip, 0, segments.get(0));
    waitForVideo("video.currentTime > 0");
    evaluateOnVideo("video.pause()");
    assertThat(page.locator("#notice")).isHidden();
    evaluateOnVideo("video.currentTime = 3");
    assertThat(page.locator("#notice")).hasText("Loading the replay…");
    client.deliverClipSegment(clip, 1, segments.get(1));
    assertThat(page.locator("#notice")).isHidden();
  }

  @Test
  void followsTheTitleOfAnOpenReplay() {
    client.publishClip(1, "goal", "Goal", false);
    page.click(".replay");
    assertThat(page.locator("#replay-title")).hasText("Goal");
    client.publishClip(2, "goal", "Own goal", false);
    assertThat(page.locator("#replay-title")).hasText("Own goal");
  }

  @Test
  void leavesConnectionsForVideoWhileThumbnailsAndCutsHang() {
    List<Route> unanswered = new ArrayList<>();
    page.route("**/api/origin/**", unanswered::add);
    page.route("**/api/cuts", unanswered::add);
    page.setViewportSize(420, 2000);
    for (int sequence = 1; sequence <= 6; sequence++) {
      client.publishClip(sequence, "clip-" + sequence, "Goal", false);
    }
    page.evaluate("document.getElementById('all-thumbnails').checked = true");
    assertThat(page.locator(".thumbnail img")).hasCount(6);
    client.playSegment(0, FULL, segments.get(0));
    for (int tapIndex = 0; tapIndex < 3; tapIndex++) {
      page.click("#last-ten");
      assertThat(page.locator("#replay-title")).hasText("Last 2 s on this phone");
      page.click("#back-to-live");
    }

    assertThatList(unanswered.stream().map(route -> route.request().method()).toList())
        .containsExactlyInAnyOrder("GET", "POST");
    for (int index = 0; index < 6 + 3; index++) {
      int requestIndex = index;
      page.waitForCondition(() -> unanswered.size() > requestIndex);
      unanswered.get(index).abort();
    }
  }

  @Test
  void playsThePhonesOwnCopyWhileTheOriginHangs() {
    page.route("**/api/cuts", unanswered -> {});
    client.playSegment(0, FULL, segments.get(0));
    page.click("#last-ten");
    assertThat(page.locator("#replay-title")).hasText("Last 2 s on this phone");
    waitForVideo("video.controls && video.currentTime > 0.2");
  }

  @ParameterizedTest
  @CsvSource({"2000, false, 1900", "200, false, 1900", "200, true, 1900", "200, false, 1880"})
  void presentsNoFrameOutsideInAndOutPoints(int segmentMs, boolean watchedLive, int inMs)
      throws Exception {
    List<LayerChunk> source =
        TestMedia.encodeSource(
            directory,
            "color=red:s=320x180:r=30,drawbox=c=green:t=fill:enable='between(n,%d,122)'"
                .formatted(inMs * 30 / 1000),
            320,
            3,
            segmentMs);
    if (watchedLive) {
      client.selectSegmentDuration(segmentMs);
      client.playSegments(source, 0, source.size());
      selectGoalCamera();
    }
    page.evaluate(RECORD_COLOURS);
    ClipEntry clip = client.publishTrimmedClip(segmentMs, source.size(), inMs, 4100);
    BooleanSupplier hasThumbnail =
        () ->
            (boolean)
                page.evaluate(
                    "[...document.querySelectorAll('.thumbnail video')].map(readColour).includes('green')");
    if (watchedLive) {
      page.waitForCondition(hasThumbnail);
    }
    playClip(clip, source);
    waitForVideo("video.ended");
    double expectedDurationS = 4.1 - Math.floorDiv(inMs * 30, 1000) / 30.0;
    assertEquals(
        expectedDurationS, ((Number) evaluateOnVideo("video.duration")).doubleValue(), 0.05);
    assertEquals(true, evaluateOnVideo("video.buffered.start(0) < 0.005"));
    evaluateOnVideo("video.play()");
    waitForVideo("video.ended");
    evaluateOnVideo("video.currentTime = 0");
    waitForVideo("!video.seeking && readColour(video) === 'green'");
    page.waitForCondition(hasThumbnail);
    assertEquals(
        List.of(true, false, false),
        page.evaluate(
            "[colours.player.has('green'), colours.player.has('red'), colours.thumbnail.has('red')]"));
  }

  @ParameterizedTest
  @CsvSource({"390, 780", "780, 390", "568, 320", "1280, 720"})
  void keepsPictureAndControlsInViewAndReturnsToLiveOnBrowserBack(int width, int height) {
    page.setViewportSize(width, height);
    for (int sequence = 1; sequence <= 20; sequence++) {
      client.publishClip(sequence, "clip-" + sequence, "Clip " + sequence, false);
    }
    page.click("[data-rank=official] .more");
    assertThat(page.locator(".replay")).hasCount(20);
    page.locator(".replay").last().click();
    page.evaluate("scrollTo(0, document.body.scrollHeight)");
    assertWhollyInViewport("#video", "#back-to-live", "#watch-again", "#slow-motion");
    page.click("#back-to-live");
    assertWhollyInViewport("#video");

    page.locator(".replay").last().click();
    assertThat(page.locator("#mode")).hasText("Replay");
    page.waitForCondition(() -> (Boolean) page.evaluate("history.state?.replay === true"));
    page.goBack();
    assertThat(page.locator("#mode")).hasText("Live");
    assertWhollyInViewport("#video");
    assertEquals(width, page.evaluate("document.documentElement.scrollWidth"));
  }

  @ParameterizedTest
  @CsvSource({
    "revocation, The venue has revoked your ticket. Please contact the ticket office.",
    "key expiry, This replay is not available right now.",
    "catalogue gap, This replay is not available right now."
  })
  void discardsADownloadedReplayThatThePhoneMayNoLongerPlay(String cause, String expectedToast) {
    playClip(client.publishClip(1, "goal", "Goal", false), segments);
    waitForVideo("video.buffered.length === 1 && video.buffered.end(0) > 3.9");

    switch (cause) {
      case "revocation" -> client.reportFailure(PhoneListener.Failure.TICKET_REVOKED);
      case "key expiry" -> client.reportKeyExpiry();
      default -> client.reportConfirmation("goal", false);
    }

    assertThat(page.locator("#toast")).hasText(expectedToast);
    assertThat(page.locator("#replay-bar")).isHidden();
    waitForVideo("video.buffered.length === 0");
  }

  @Test
  void playsBehindAnAccessTokenOnlyFromTheUrlThatHasIt() throws Exception {
    client.accessToken = new AccessToken();
    restartPhone();
    String baseUrl = "http://127.0.0.1:" + server.getPort();
    assertEquals(403, page.navigate(baseUrl + new AccessToken().getPagePath()).status());

    page.navigate(baseUrl + client.accessToken.getPagePath());

    playClip(client.publishClip(1, "goal", "Goal", false), segments);
    waitForVideo("video.currentTime > 0.2");
  }

  private void assertWhollyInViewport(String... selectors) {
    for (String selector : selectors) {
      assertThat(page.locator(selector))
          .isInViewport(new LocatorAssertions.IsInViewportOptions().setRatio(0.99));
    }
  }

  private void acceptCuts() {
    client.cutResult = new CutResult(CutResult.Status.SAVED, "cut", 1);
  }

  private void playClip(ClipEntry clip, List<LayerChunk> source) {
    client.requestedClips.clear();
    page.click(".replay");
    deliverClip(clip, source);
  }

  private void deliverClip(ClipEntry clip, List<LayerChunk> source) {
    page.waitForCondition(() -> client.requestedClips.contains(clip.name()));
    for (int index = 0; index < clip.getSegmentCount(); index++) {
      client.deliverClipSegment(clip, index, source.get(index));
    }
  }

  /** Runs {@code statement}, taps the button, and returns the replay's width and seconds. */
  private Object replayLastSeconds(String statement) {
    assertThat(page.locator("#last-ten")).isEnabled();
    return evaluateOnVideo(
        """
        new Promise((resolve) => {
          %s
          document.getElementById('last-ten').click();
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
