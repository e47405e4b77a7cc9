package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.BuiltInCamera;
import org.junit.jupiter.api.Test;

class ReplayEditorTest extends DashboardFixture {
  private static final StreamFormat FORMAT = new StreamFormat(200, 2000, List.of(800));

  /** Returns the pixels of the frame that a paused video shows. */
  private static final String READ_FRAME =
      """
      video => {
        const canvas = new OffscreenCanvas(64, 36).getContext('2d');
        canvas.drawImage(video, 0, 0, 64, 36);
        return canvas.getImageData(0, 0, 64, 36).data.join();
      }
      """;

  @Test
  void publishesTheFramesBetweenTheInAndOutPoints() throws IOException {
    openEditor(75);
    assertThat(page.locator("#window-range")).hasText("0:15.00 to 1:15.00");
    assertThat(page.locator("#in-time")).hasText("1:05.00");
    page.getByLabel("Out point", new Page.GetByLabelOptions().setExact(true)).fill("34280");
    page.getByLabel("In point", new Page.GetByLabelOptions().setExact(true)).fill("32520");
    page.getByLabel("In point 0.2 s later").click();
    assertThat(page.locator("#in-time")).hasText("0:32.72");
    assertThat(page.locator("#selection-length")).hasText("1.56 s");
    Locator video = page.locator("#editor video");
    Object firstFrame = readFrame(video);

    page.click("#play-selection");
    assertThat(page.locator("#toggle-playback")).hasText("Pause");
    assertThat(page.locator("#toggle-playback")).hasText("Play");
    assertThat(readFrame(video)).isNotEqualTo(firstFrame);
    page.keyboard().press("o");
    assertThat(page.locator("#out-time")).hasText("0:34.28");

    page.fill("#replay-title", "Goal <1:0>");
    page.check("#pin-replay");
    page.screenshot(
        new Page.ScreenshotOptions().setPath(Path.of("target/screenshots/replay-editor.png")));
    page.click("#publish-replay");
    assertThat(page.locator("#toast")).hasText("The replay is published.");
    assertThat(page.locator("#published-clips b")).hasText("Goal <1:0>");
    assertThat(page.locator("#published-clips small")).containsText("pinned");
    JsonNode clip = requestApi("GET", "clips").path("clips").get(0);
    assertThat(clip.path("duration_ms").asInt()).isEqualTo(1560);

    Locator preview = page.locator("#preview video");
    preview.evaluate("video => video.autoplay = false");
    preview.evaluate(
        "video => { video.onloadedmetadata = () => video.opacityBeforeSeek = getComputedStyle(video).opacity; }");
    page.getByLabel("Preview").click();
    assertThat(readFrame(preview)).as("first frame of the replay").isEqualTo(firstFrame);
    assertThat(preview.evaluate("video => video.opacityBeforeSeek")).isEqualTo("0");
    assertThat(preview).hasCSS("opacity", "1");
    assertThat(((Number) preview.evaluate("video => 1000 * video.duration")).intValue())
        .isCloseTo(clip.path("out_ms").asInt(), within(40));
    preview.evaluate(
        "video => new Promise((resolve) => { video.onseeked = () => resolve(); video.currentTime = 0; })");
    assertThat(readFrame(preview)).as("frame after a restart").isEqualTo(firstFrame);
  }

  @Test
  void keepsMarkedPointsAcrossAVisitToAnEarlierMinute() throws IOException {
    openEditor(100);
    page.getByLabel("In point 0.2 s later").click();
    page.click("#window-earlier");
    assertThat(page.locator("#in-time")).hasText("1:00.00");
    page.click("#window-later");
    assertThat(page.locator("#in-time")).hasText("1:30.20");
  }

  @Test
  void keepsMarkedPointsIfTheMatchEndsBetweenSeconds() throws IOException {
    publishRecording("main", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, FORMAT, 462));
    openHealthyDashboard();
    page.click("text=Edit replay");
    assertThat(page.locator("#publish-replay")).isEnabled();
    page.getByLabel("In point 0.2 s later").click();
    page.click("#window-earlier");
    assertThat(page.locator("#window-range")).hasText("0:02.40 to 1:02.40");
    page.click("#window-later");
    assertThat(page.locator("#in-time")).hasText("1:22.60");

    page.press("#window-end", "Home");
    assertThat(page.locator("#in-time")).hasText("0:50.00");
    page.press("#window-end", "End");
    assertThat(page.locator("#in-time")).hasText("1:22.60");
  }

  @Test
  void publishesEqualPointsAsANewReplayAlsoAfterAWithdrawal() throws IOException {
    openEditor(12);
    publishReplay("first");
    page.click("text=Edit replay");
    publishReplay("second");
    page.onDialog(Dialog::accept);
    page.click("#published-clips li:has-text('first') button:text-is('Withdraw')");
    page.click("text=Edit replay");
    publishReplay("third");
    page.mouse().move(0, 0);
    assertThat(page.locator("#published-clips b")).hasText(new String[] {"third", "second"});
  }

  @Test
  void offersACameraThatHasLeftTheDirectory() throws IOException {
    openEditor(12);
    page.click("#close-editor");
    // The origin archives an ended camera only after minutes, so its answer is rewritten.
    String list =
        "{\"streams\":[],\"archived\":" + requestApi("GET", "streams").path("streams") + "}";
    page.route(
        "**/api/origin/streams", route -> route.fulfill(new Route.FulfillOptions().setBody(list)));
    assertThat(page.locator("#streams small")).containsText("Not listed for fans");
    assertThat(page.getByLabel("Rank main higher")).isDisabled();
    page.click("text=Edit replay");
    publishReplay("archived");
  }

  @Test
  void dragsAHandleAndMovesToAnEarlierMinute() throws IOException {
    openEditor(100);
    page.click("#window-earlier");
    assertThat(page.locator("#window-range")).hasText("0:10.00 to 1:10.00");
    assertThat(page.locator("#publish-replay")).isEnabled();
    assertThat(page.locator("#in-time")).hasText("1:00.00");

    BoundingBox strip = page.locator("#timeline").boundingBox();
    double y = strip.y + strip.height / 2;
    page.mouse().move(strip.x + strip.width * 50 / 60 - 7, y);
    page.mouse().down();
    page.mouse().move(strip.x + strip.width / 2 - 7, y);
    page.mouse().up();
    assertThat(Integer.parseInt(page.inputValue("#in-point"))).isCloseTo(40_000, within(200));

    page.mouse().click(strip.x + strip.width * 3 / 4, y);
    page.click("#mark-out");
    assertThat(Integer.parseInt(page.inputValue("#out-point"))).isCloseTo(55_000, within(200));
  }

  @Test
  void pinnedReplayStaysAboveNewerOnesAndCanBeRenamed() throws IOException {
    openEditor(12);
    page.fill("#replay-title", "first");
    page.click("#publish-replay");
    page.click("#published-clips button:text-is('Pin')");
    assertThat(page.locator("#published-clips small")).containsText("pinned");
    page.click("text=Edit replay");
    page.getByLabel("Out point 0.2 s earlier").click();
    page.fill("#replay-title", "second");
    page.click("#publish-replay");
    page.mouse().move(0, 0);
    assertThat(page.locator("#published-clips b")).hasText(new String[] {"first", "second"});

    page.click("#published-clips li:has-text('first') button:text-is('Rename')");
    page.fill("#new-title", "renamed");
    page.press("#new-title", "Enter");
    page.click("#published-clips li:has-text('renamed') button:text-is('Unpin')");
    page.mouse().move(0, 0);
    assertThat(page.locator("#published-clips b")).hasText(new String[] {"second", "renamed"});
  }

  @Test
  void loadsEachSideOfAChangeOfFormat() throws IOException {
    publishRecording("main", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 5));
    openEditor(12);
    assertThat(page.locator("#window-range")).hasText("0:10.00 to 0:22.00");
    page.click("#window-earlier");
    assertThat(page.locator("#window-range")).hasText("0:00.00 to 0:10.00");
    assertThat(page.locator("#publish-replay")).isEnabled();
  }

  private void openEditor(int durationS) throws IOException {
    publishRecording(
        "main", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, FORMAT, 5 * durationS));
    openHealthyDashboard();
    page.click("text=Edit replay");
    assertThat(page.locator("#publish-replay")).isEnabled();
  }

  private void publishReplay(String title) {
    page.fill("#replay-title", title);
    page.click("#publish-replay");
    assertThat(page.locator("#published-clips")).containsText(title);
  }

  private Object readFrame(Locator video) {
    page.waitForCondition(
        () -> (boolean) video.evaluate("video => video.readyState >= 2 && !video.seeking"));
    return video.evaluate(READ_FRAME);
  }
}
