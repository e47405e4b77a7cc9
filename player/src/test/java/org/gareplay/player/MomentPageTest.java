package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.gareplay.player.ScriptedClient.GOAL_STREAM;
import static org.gareplay.player.ScriptedClient.GOAL_STREAM_ID;
import static org.gareplay.player.ScriptedClient.MAIN_STREAM;
import static org.gareplay.player.ScriptedClient.MAIN_STREAM_ID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.assertions.LocatorAssertions.IsHiddenOptions;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.ClipEntry;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The main camera is 320 pixels wide, and the goal camera 160. */
class MomentPageTest extends PageFixture {
  private static final double FRAME_S = 1 / 30.0;

  /** Taps an angle, and records the time of the first frame that the page then uncovers. */
  private static final String CHANGE_ANGLE =
      """
      {
        const positionS = video.currentTime;
        document.querySelectorAll('#angles button')[%d].click();
        const heldPicture = document.getElementById('held-picture');
        window.uncoveredAtS = null;
        new MutationObserver(() => heldPicture.hidden && (window.uncoveredAtS ??= video.currentTime))
          .observe(heldPicture, { attributes: true });
        return positionS;
      }
      """;

  private static List<LayerChunk> mainSegments;
  private static List<LayerChunk> goalSegments;

  @BeforeAll
  static void encodeSegments() throws Exception {
    mainSegments = TestMedia.encodeSegments(directory, 320, 2, 2000);
    goalSegments = TestMedia.encodeSegments(directory, 160, 2, 2000);
  }

  @Test
  void changesAngleAtTheSameInstantAndRate() {
    ClipEntry moment = client.publishMoment(1, "goal", 700, false);
    page.click(".replay");
    deliverAngle(moment, 0, mainSegments);
    assertThat(page.locator("#angles button")).hasText(new String[] {MAIN_STREAM, GOAL_STREAM});
    waitForVideo("video.currentTime > 0");
    page.click("#slow-motion");
    evaluateOnVideo("video.currentTime = 2.9");
    waitForVideo("!video.seeking");

    double positionS = changeAngle(1);
    assertThat(page.locator("#held-picture")).isVisible();
    assertThat(page.locator("#notice")).hasText("Loading the replay…");
    deliverAngle(moment, 1, goalSegments);
    assertEquals(positionS - 0.7, awaitUncoveredTimeS(), FRAME_S);
    waitForVideo("video.videoWidth === 160 && video.playbackRate === 0.25");
    waitForVideo("video.currentTime > uncoveredAtS + 0.05");
    assertThat(page.locator("#angles [aria-pressed=true]")).hasText(GOAL_STREAM);

    evaluateOnVideo("{ video.pause(); video.currentTime = 1 }");
    changeAngle(0);
    assertEquals(1.7, awaitUncoveredTimeS(), FRAME_S);
    assertEquals(List.of(320, true), evaluateOnVideo("[video.videoWidth, video.paused]"));

    page.click("#back-to-live");
    client.playSegments(goalSegments, 0, 1);
    waitForVideo("video.videoWidth === 160 && video.currentTime > 0.2");
  }

  @Test
  void keepsTheInstantWhenTheFanReturnsFromAnAngleThatDoesNotArrive() {
    ClipEntry moment = client.publishMoment(1, "goal", 700, false);
    page.click(".replay");
    deliverAngle(moment, 0, mainSegments);
    waitForVideo("video.currentTime > 1");
    double positionS = changeAngle(1);
    page.waitForCondition(() -> client.requestedClips.contains("goal~1"));

    changeAngle(0);
    assertEquals(positionS, awaitUncoveredTimeS(), FRAME_S);
    waitForVideo("video.ended");
    assertThatList(client.cancelledClips).containsExactly("goal~1");

    changeAngle(1);
    client.publishMoment(2, "goal", 700, true);
    assertThat(page.locator("#toast")).hasText("The venue withdrew this replay.");
    assertThat(page.locator("#held-picture")).isHidden();
    assertThat(page.locator("#angles")).isHidden();
  }

  @Test
  void showsOneTileWithTheWatchedCameraAndDropsAStoppedAngle() {
    selectGoalCamera();
    client.playSegment(1, Outcome.FULL, goalSegments.get(1));
    client.publishMoment(1, "goal", 0, false);
    assertThat(page.locator(".replay .angle-count")).hasText(new String[] {"2 angles"});
    assertThat(page.locator(".thumbnail video")).hasJSProperty("videoWidth", 160);
    page.click(".replay");
    assertThat(page.locator("#angles [aria-pressed=true]")).hasText(GOAL_STREAM);

    client.publishStreams(
        2000,
        client.createEntry(MAIN_STREAM_ID, MAIN_STREAM, true),
        client.createEntry(GOAL_STREAM_ID, GOAL_STREAM, false));
    assertThat(page.locator("#angles")).isHidden();
    assertThat(page.locator("#mode")).hasText("Replay");
  }

  @Test
  void offersOnlyNewMomentsUntilTheyAreOpenedDismissedWithdrawnOrOld() {
    page.clock().install();
    client.publishMoment(1, "backlog", 0, false);
    assertThat(page.locator(".replay")).hasCount(1);
    client.playSegments(mainSegments, 0, 1);
    assertThat(page.locator("#last-ten")).isEnabled();
    client.publishClip(2, "clip", "Clip", false);
    assertThat(page.locator(".replay")).hasCount(2);
    assertNoOffer();

    offerMoment(3, "<b>opened");
    page.click("#watch-offer");
    assertThat(page.locator("#replay-title")).hasText("<b>opened");
    page.click("#back-to-live");
    assertNoOffer();

    offerMoment(4, "dismissed");
    page.click("#dismiss-offer");
    assertNoOffer();

    offerMoment(5, "withdrawn");
    client.publishMoment(6, "withdrawn", 0, true);
    assertThat(page.locator(".replay")).hasCount(4);
    assertNoOffer();

    offerMoment(7, "old");
    page.clock().fastForward(30_000);
    assertNoOffer();
  }

  @Test
  void opensAWholeAngleAndContinuesInAnotherWhenItsCameraIsStopped() {
    selectGoalCamera();
    client.playSegment(1, Outcome.FULL, goalSegments.get(1));
    ClipEntry moment = client.publishMoment(1, "goal", 2000, false);
    page.click(".replay");
    assertThat(page.locator("#angles [aria-pressed=true]")).hasText(MAIN_STREAM);

    client.publishStreams(
        2000,
        client.createEntry(MAIN_STREAM_ID, MAIN_STREAM, true),
        client.createEntry(GOAL_STREAM_ID, GOAL_STREAM, false));

    deliverAngle(moment, 1, goalSegments);
    waitForVideo("video.videoWidth === 160 && video.currentTime > 0.2");
    assertThat(page.locator("#mode")).hasText("Replay");
  }

  @Test
  void staysInAMomentAfterASecondTapAndOffersTheNextAtItsEnd() {
    client.playSegments(mainSegments, 0, 1);
    assertThat(page.locator("#last-ten")).isEnabled();
    ClipEntry moment = client.publishMoment(1, "first", 0, false);
    assertThat(page.locator("#offer")).isVisible();

    page.dblclick("#watch-offer");
    assertThat(page.locator("#replay-title")).hasText("first");

    deliverAngle(moment, 0, mainSegments);
    waitForVideo("video.buffered.length > 0 && video.buffered.end(0) > 3.9");
    evaluateOnVideo("{ video.currentTime = 3.8; video.play() }");
    waitForVideo("video.ended");
    offerMoment(2, "second");
  }

  private void offerMoment(int sequence, String name) {
    client.publishMoment(sequence, name, 0, false);
    assertThat(page.locator("#offer-title")).hasText(name);
    assertThat(page.locator("#offer")).isVisible();
  }

  /** With the default timeout, this would pass once any offer expires. */
  private void assertNoOffer() {
    assertThat(page.locator("#offer")).isHidden(new IsHiddenOptions().setTimeout(10_000));
  }

  /** Returns the position in the previous angle. */
  private double changeAngle(int index) {
    return ((Number) evaluateOnVideo(CHANGE_ANGLE.formatted(index))).doubleValue();
  }

  private double awaitUncoveredTimeS() {
    waitForVideo("uncoveredAtS !== null");
    return ((Number) page.evaluate("uncoveredAtS")).doubleValue();
  }

  private void deliverAngle(ClipEntry moment, int angleIndex, List<LayerChunk> source) {
    ClipEntry angle = moment.listAngles().get(angleIndex);
    page.waitForCondition(() -> client.requestedClips.contains(angle.name()));
    for (int index = 0; index < angle.getSegmentCount(); index++) {
      client.deliverClipSegment(angle, index, source.get(index));
    }
  }
}
