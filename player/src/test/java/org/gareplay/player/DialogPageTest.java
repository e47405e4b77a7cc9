package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;

import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import com.microsoft.playwright.options.FilePayload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.server.ingest.UploadNormaliser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the page's two dialogs: sharing and settings. */
class DialogPageTest extends PageFixture {
  /** The first byte of a WebM stream. A first slice may have no more. */
  private static final String WEBM_MAGIC = "1a";

  private volatile String feedState = "pending";

  @Test
  void sharesRecordingAndReportsRejectionAfterReload() {
    originRoutes.post(
        "/api/v1/uploads",
        context -> {
          originRequests.add(
              context.queryParam("title") + " " + context.bodyInputStream().readAllBytes().length);
          context.json(Map.of("name", "upload-1", "state", "pending"));
        });
    page.click("#open-share");
    page.fill("#share-title", "Tor & Jubel ⚽");
    chooseRecording();
    assertThat(page.locator("#share-status")).containsText("after the venue approves it");
    assertThatList(originRequests).contains("Tor & Jubel ⚽ 3000000");

    page.click("#share >> text=Close");
    page.click("#open-share");
    assertThat(page.locator("#share-status")).isHidden();
    assertThat(page.locator("#share-title")).isEmpty();

    originRoutes.get(
        "/api/v1/clips/upload-1", context -> context.json(Map.of("state", "withdrawn")));
    page.reload();
    assertThat(page.locator("#notices p")).hasText("The venue did not approve “Tor & Jubel ⚽”.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          201 | published | The venue approved “Fan video”.
          201 | withdrawn | The venue approved “Fan video”, and later withdrew it.
          422 | none      | “Fan video” was not shared: the file has no video
          502 | none      | It is not known whether “Fan video” arrived: the file has no video. If it did, it appears under Replays after the venue approves it.
          503 | none      | It is not known whether “Fan video” arrived: the file has no video. If it did, it appears under Replays after the venue approves it.
          """)
  void reportsResultAfterReloadDuringUpload(int status, String state, String expectedNotice) {
    CountDownLatch received = new CountDownLatch(1);
    CountDownLatch reloaded = new CountDownLatch(1);
    originRoutes.post(
        "/api/v1/uploads",
        context -> {
          context.bodyInputStream().readAllBytes();
          received.countDown();
          reloaded.await();
          context
              .status(status)
              .json(
                  Map.of("name", "upload-1", "state", "pending", "error", "the file has no video"));
        });
    originRoutes.get(
        "/api/v1/clips/upload-1",
        context -> context.json(Map.of("state", state, "approved", true)));
    page.clock().install();
    page.click("#open-share");
    chooseRecording();
    page.waitForCondition(() -> received.getCount() == 0);
    page.waitForResponse("**/api/uploads/*", page::reload);
    reloaded.countDown();
    page.waitForCondition(
        () -> {
          page.clock().fastForward(5000);
          return page.locator("#notices p").allTextContents().contains(expectedNotice);
        });
    assertThat(page.locator("#notices p")).hasCount(1);
  }

  @Test
  void reportsUploadThatFailsAfterSheetIsClosed() {
    CountDownLatch sheetClosed = new CountDownLatch(1);
    originRoutes.post(
        "/api/v1/uploads",
        context -> {
          context.bodyInputStream().readAllBytes();
          sheetClosed.await();
          context.status(422).json(Map.of("error", "the file has no video"));
        });
    page.click("#open-share");
    chooseRecording();
    page.click("#share >> text=Close");
    sheetClosed.countDown();
    assertThat(page.locator("#notices p"))
        .hasText("“Fan video” was not shared: the file has no video");
    page.click("text=Dismiss");
    assertThat(page.locator("#notices p")).hasCount(0);
  }

  @Test
  void saysHowLongToWaitIfOriginRefusesUnreadUpload() {
    originRoutes.post(
        "/api/v1/uploads",
        context -> context.status(429).header("Retry-After", "75").json(Map.of("error", "limit")));
    page.click("#open-share");
    chooseRecording();
    assertThat(page.locator("#share-status")).containsText("limit. Try again in 75 s.");
  }

  @Test
  void refusesOversizedFileWithoutSendingIt() throws IOException {
    Path path = directory.resolve("large.mp4");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(UploadNormaliser.MAX_UPLOAD_BYTES + 1);
    }
    page.click("#open-share");
    page.setInputFiles("#share-file", path);
    assertThat(page.locator("#share-status")).containsText("it has 257 MiB, and the limit is 256");
    assertThatList(originRequests).isEmpty();
  }

  @Test
  void tellsSharerWhetherOtherFansCanSeeTheCamera() {
    originRoutes.post("/api/v1/feeds", context -> context.json(Map.of("name", "fan-1")));
    originRoutes.post(
        "/api/v1/feeds/fan-1/data",
        context -> context.json(Map.of("name", "fan-1", "state", feedState)));
    originRoutes.delete("/api/v1/feeds/fan-1", context -> context.status(204));
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");
    feedState = "published";
    assertThat(page.locator("#feed-state")).hasText("Not on air");
    client.publishStreams(2000, client.createEntry(9, "fan-1", false));
    assertThat(page.locator("#feed-state")).hasText("Live in the arena");
    client.publishStreams(2000, client.createEntry(9, "fan-1", true));
    assertThat(page.locator("#feed-state")).containsText("Stopped by the venue");

    page.click("#stop-feed");
    page.waitForCondition(() -> originRequests.contains("DELETE /api/v1/feeds/fan-1"));
  }

  @Test
  void repeatsFailedSliceAndResumesCameraWhenItsReplicaIsLost() {
    List<Integer> statuses = List.of(503, 200, 503, 412, 503, 200, 200, 410);
    List<String> requests = new CopyOnWriteArrayList<>();
    originRoutes.post("/api/v1/feeds", context -> context.json(Map.of("name", "fan-1")));
    originRoutes.post(
        "/api/v1/feeds/fan-1/{action}",
        context -> {
          String header = HexFormat.of().formatHex(context.bodyAsBytes());
          boolean startsRecording =
              "0".equals(context.queryParam("offset")) && header.startsWith(WEBM_MAGIC);
          context
              .status(statuses.get(requests.size()))
              .json(Map.of("error", "an operator ended it"));
          requests.add(startsRecording ? "start" : context.pathParam("action"));
        });
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#notices p")).hasText("Your live video ended: an operator ended it");
    assertThat(page.locator("#feed")).isHidden();
    assertThatList(requests)
        .containsExactly("start", "start", "data", "data", "resume", "resume", "start", "data");
    assertThatList(originRequests).containsOnlyOnce("POST /api/v1/feeds");
  }

  @Test
  void closesSettingsOnFirstTapAndRestoresThemAfterPhoneRestart() throws IOException {
    page.click("#open-settings");
    page.fill("#min-battery", "40");
    page.uncheck("#head-duty");
    page.click("#settings >> text=Close");
    page.click("#open-settings");
    page.fill("#max-data", "250");
    // The touch moves the focus, which saves the field and reports the result before the release.
    BoundingBox close = page.locator("#settings >> text=Close").boundingBox();
    Mouse mouse = page.mouse();
    mouse.move(close.x + close.width / 2, close.y + close.height - 4);
    mouse.down();
    assertThat(page.locator("#settings-status")).hasText("Saved");
    mouse.up();
    assertThat(page.locator("#settings")).isHidden();
    DutyLimits expected = new DutyLimits(false, 0.4, 250_000_000);
    page.waitForCondition(() -> client.limits.equals(expected));

    restartPhone();
    page.waitForCondition(() -> client.limits.equals(expected));
    assertThat(page.locator("#open-share")).isDisabled();
  }

  @Test
  void reportsInvalidSettingAndSavesTheOthers() {
    page.click("#open-settings");
    page.fill("#min-battery", "150");
    page.uncheck("#head-duty");
    String message = "Not saved: Battery reserve must be a whole number from 0 to 100.";
    assertThat(page.locator("#settings-status")).hasText(message);
    page.click("#settings >> text=Close");
    assertThat(page.locator("#notices p")).hasText(message);
    DutyLimits expected =
        new DutyLimits(false, DutyLimits.DEFAULT.minBatteryLevel(), Long.MAX_VALUE);
    page.waitForCondition(() -> client.limits.equals(expected));
  }

  @Test
  void showsDecisionInOpenSheetAndUntilItIsDismissed() {
    originRoutes.post(
        "/api/v1/uploads",
        context -> {
          context.bodyInputStream().readAllBytes();
          context.json(Map.of("name", "upload-1", "state", "pending"));
        });
    originRoutes.get(
        "/api/v1/clips/upload-1", context -> context.json(Map.of("state", "withdrawn")));
    page.click("#open-share");
    chooseRecording();
    String decision = "The venue did not approve “Fan video”.";
    assertThat(page.locator("#share")).containsText(decision);
    assertThat(page.locator("#share")).not().containsText("after the venue approves it");

    page.reload();
    assertThat(page.locator("#notices p")).hasText(decision);
    page.click("text=Dismiss");
    page.reload();
    assertThat(page.locator("#notice")).hasText("Waiting for main…");
    assertThat(page.locator("#notices p")).hasCount(0);
  }

  @Test
  void keepsTitleThatIsTypedDuringUpload() {
    CountDownLatch typed = new CountDownLatch(1);
    originRoutes.post(
        "/api/v1/uploads",
        context -> {
          context.bodyInputStream().readAllBytes();
          typed.await();
          context.json(Map.of("name", "upload-1", "state", "published"));
        });
    page.click("#open-share");
    page.fill("#share-title", "First");
    chooseRecording();
    page.fill("#share-title", "Second");
    typed.countDown();
    assertThat(page.locator("#share-status")).containsText("“First” was shared");
    assertThat(page.locator("#share-title")).hasValue("Second");
  }

  @Test
  void showsTheAppliedSettingsAfterFailedSaveAndAfterReload() {
    page.click("#open-settings");
    page.uncheck("#head-duty");
    assertThat(page.locator("#settings-status")).hasText("Saved");
    page.route("**/api/settings", Route::abort);
    page.click("#head-duty");
    assertThat(page.locator("#settings-status")).containsText("Not applied");
    assertThat(page.locator("#head-duty")).not().isChecked();

    page.unrouteAll();
    page.waitForResponse("**/api/settings", page::reload);
    page.click("#open-settings");
    assertThat(page.locator("#settings")).isVisible();
    assertThat(page.locator("#head-duty")).not().isChecked();
  }

  @Test
  void doesNotCallATypedNumberSaved() {
    page.click("#open-settings");
    page.uncheck("#head-duty");
    assertThat(page.locator("#settings-status")).hasText("Saved");
    page.locator("#max-data").pressSequentially("25");
    assertThat(page.locator("#settings-status")).isEmpty();
  }

  @Test
  void refusesACameraTitleThatWouldBeCut() {
    page.click("#open-share");
    page.fill("#share-title", "ж".repeat(25));
    page.click("#start-feed");
    assertThat(page.locator("#share-status")).containsText("the title is 1 character(s) too long");
    assertThat(page.locator("#share-title")).hasValue("ж".repeat(25));
    assertThatList(originRequests).isEmpty();
  }

  @Test
  void removesTheEndOfThePreviousCameraWhenTheNextOneStarts() {
    AtomicInteger feedCount = new AtomicInteger();
    originRoutes.post(
        "/api/v1/feeds",
        context -> context.json(Map.of("name", "fan-" + feedCount.incrementAndGet())));
    originRoutes.post(
        "/api/v1/feeds/fan-1/data",
        context -> context.status(410).json(Map.of("error", "rejected")));
    originRoutes.post(
        "/api/v1/feeds/fan-2/data",
        context -> context.json(Map.of("name", "fan-2", "state", "pending")));
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#notices p")).hasText("Your live video ended: rejected");
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");
    assertThat(page.locator("#notices p")).hasCount(0);
  }

  private void chooseRecording() {
    page.setInputFiles(
        "#share-file", new FilePayload("goal.mp4", "video/mp4", new byte[3_000_000]));
  }
}
