package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SettingsPageTest extends PageFixture {
  @Test
  void loadsThumbnailsOnlyWithinTheDataLimit() {
    String picture = "<svg xmlns='http://www.w3.org/2000/svg' width='16' height='9'/>";
    originRoutes.get(
        "/api/v1/clips/{name}/thumbnail",
        context -> context.contentType("image/svg+xml").result(picture + " ".repeat(6000)));
    client.mobileBytes = 990_000;
    page.setViewportSize(420, 2000);
    page.click("#open-settings");
    page.fill("#max-data", "1");
    page.locator("#max-data").blur();
    assertThat(page.locator("#settings-status")).hasText("Saved");
    for (int sequence = 1; sequence <= 4; sequence++) {
      client.publishClip(sequence, "clip-" + sequence, "Goal", false);
    }
    page.check("#all-thumbnails");

    assertThat(page.locator(".thumbnail img[hidden]")).hasCount(2);
    assertThatList(originRequests).hasSize(2);

    page.fill("#max-data", "");
    page.locator("#max-data").blur();
    assertThat(page.locator(".thumbnail img:visible")).hasCount(4);
    assertThat(page.locator(".thumbnail img").last()).hasJSProperty("naturalWidth", 16);
  }

  @Test
  void removesNotSavedAfterASuccessfulSave() {
    page.click("#open-settings");
    page.fill("#min-battery", "150");
    page.click("#settings >> text=Close");
    assertThat(page.locator("#notices p")).containsText("Not saved");

    page.click("#open-settings");
    page.fill("#min-battery", "50");
    page.locator("#min-battery").blur();
    assertThat(page.locator("#settings-status")).hasText("Saved");
    assertEquals(0, page.locator("text=Not saved >> visible=true").count());
  }

  @Test
  void offersLeaveOnlyInAnApp() {
    page.click("#open-settings");
    assertThat(page.locator("#settings")).isVisible();
    assertThat(page.locator("#leave")).isHidden();
    AtomicBoolean left = new AtomicBoolean();
    server.setLeaveListener(() -> left.set(true));

    page.click("#leave");
    page.waitForCondition(left::get);
  }
}
