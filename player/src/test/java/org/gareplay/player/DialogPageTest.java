package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;

import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.assertj.core.api.Assertions;
import org.gareplay.protocol.phone.DutyLimits;
import org.junit.jupiter.api.Test;

/** Covers the page's two dialogs: a live camera and the settings. */
class DialogPageTest extends PageFixture {
  /** The first byte of a WebM stream. A first slice may have no more. */
  private static final String WEBM_MAGIC = "1a";

  private volatile String feedState = "pending";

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
    assertThat(page.locator("#notices p")).hasText("Your live video ended: the venue ended it.");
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
        context ->
            context
                .status(410)
                .json(
                    Map.of(
                        "error",
                        "the camera sent no video for 15 s; its last video was not saved")));
    originRoutes.post(
        "/api/v1/feeds/fan-2/data",
        context -> context.json(Map.of("name", "fan-2", "state", "pending")));
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#notices p"))
        .hasText(
            "Your live video ended: your picture did not reach the venue. A part of it was not saved.");
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");
    assertThat(page.locator("#notices p")).hasCount(0);
  }

  @Test
  void endsTheCameraAsSoonAsItsPageIsLeft() {
    originRoutes.post("/api/v1/feeds", context -> context.json(Map.of("name", "fan-1")));
    originRoutes.post(
        "/api/v1/feeds/fan-1/data",
        context -> context.json(Map.of("name", "fan-1", "state", "pending")));
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");
    String url = page.url();

    page.navigate("about:blank");
    page.waitForCondition(() -> originRequests.contains("DELETE /api/v1/feeds/fan-1"));

    page.navigate(url);
    assertThat(page.locator("#notices p"))
        .hasText("Your live video ended because the page was reloaded.");
  }

  @Test
  void keepsTheCameraWhenItsTabIsDuplicated() {
    AtomicInteger sliceCount = new AtomicInteger();
    startCamera(
        () -> {
          sliceCount.incrementAndGet();
          return 200;
        });
    assertThat(page.locator("#feed-state")).hasText("Waiting for approval");

    // Like a duplicate, an opened window gets a copy of the session storage.
    Page duplicate = page.waitForPopup(() -> page.evaluate("void window.open(location.href)"));
    duplicate.waitForLoadState();
    int expectedCount = sliceCount.get() + 2;
    page.waitForCondition(() -> sliceCount.get() >= expectedCount);

    assertThatList(originRequests).doesNotContain("DELETE /api/v1/feeds/fan-1");
    assertThat(duplicate.locator("#notices p")).hasCount(0);
  }

  @Test
  void sendsTheQueuedSlicesAfterAStopAndNamesTheirLoss() {
    AtomicInteger attemptCount = new AtomicInteger();
    AtomicInteger lastFailingAttempt = new AtomicInteger(Integer.MAX_VALUE);
    startCamera(() -> attemptCount.incrementAndGet() > lastFailingAttempt.get() ? 412 : 503);
    page.waitForCondition(() -> attemptCount.get() > 0);

    page.click("#stop-feed");
    lastFailingAttempt.set(attemptCount.get() + 2);

    assertThat(page.locator("#notices p"))
        .hasText("Your live video ended: you stopped it. A part of it was not saved.");
    Assertions.assertThat(attemptCount).hasValueGreaterThan(lastFailingAttempt.get());
  }

  private void startCamera(IntSupplier sliceStatus) {
    originRoutes.post("/api/v1/feeds", context -> context.json(Map.of("name", "fan-1")));
    originRoutes.post(
        "/api/v1/feeds/fan-1/data",
        context ->
            context
                .status(sliceStatus.getAsInt())
                .json(Map.of("name", "fan-1", "state", "pending")));
    originRoutes.delete("/api/v1/feeds/fan-1", context -> context.status(204));
    page.click("#open-share");
    page.click("#start-feed");
  }

  @Test
  void hidesTheOriginsOwnErrorFromAFanWhoCannotGoLive() {
    originRoutes.post(
        "/api/v1/feeds",
        context -> context.status(503).json(Map.of("error", "replica 2 knows no leader")));
    page.click("#open-share");
    page.click("#start-feed");
    assertThat(page.locator("#share-status"))
        .hasText("Cannot go live: the venue is busy or cannot be reached.");
  }
}
