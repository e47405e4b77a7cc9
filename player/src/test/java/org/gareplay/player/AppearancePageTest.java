package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.options.BoundingBox;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;

class AppearancePageTest extends PageFixture {
  @Test
  void showsTheClubsNameColoursAndLogo() throws IOException {
    Files.writeString(
        directory.resolve("branding.json"),
        """
        {"name": "<b>Rovers</b> $&", "logo": "crest.png", "background_color": "#ffffff",
         "accent_color": "#102080", "translations": {"en": "en.json"}}
        """);
    Files.writeString(directory.resolve("en.json"), "{\"Replays\": \"<i>Highlights\"}");
    ImageIO.write(
        new BufferedImage(30, 20, BufferedImage.TYPE_INT_RGB),
        "png",
        directory.resolve("crest.png").toFile());
    server.setBranding(Branding.loadBranding(directory));
    page.reload();

    assertThat(page).hasTitle("<b>Rovers</b> $&");
    assertThat(page.locator("h1")).hasText("<b>Rovers</b> $&");
    assertThat(page.locator("header img")).hasJSProperty("naturalWidth", 30);
    assertThat(page.locator("main h2")).hasText("<i>Highlights");
    assertThat(page.locator("body")).hasCSS("color", "rgb(0, 0, 0)");
    assertThat(page.locator("#last-ten")).hasCSS("background-color", "rgb(16, 32, 128)");
    assertThat(page.locator("#last-ten")).hasCSS("color", "rgb(255, 255, 255)");
    assertThat(page.locator("#notice")).hasCSS("color", "rgb(255, 255, 255)");
  }

  @Test
  void speaksTheBrowsersLanguage() {
    page.setExtraHTTPHeaders(Map.of("Accept-Language", "de-AT,en;q=0.5"));
    page.setViewportSize(320, 568);
    client.publishMoment(1, "{count}", 0, false);
    page.reload();

    assertThat(page.locator("html")).hasAttribute("lang", "de");
    assertThat(page.locator("#notice")).hasText("Warten auf main…");
    assertThat(page.locator("#open-settings")).hasAttribute("aria-label", "Einstellungen");
    assertThat(page.locator("[data-rank=official] .more")).hasText("Ältere anzeigen");
    assertThat(page.locator(".angle-count")).hasText("2 Perspektiven");
    assertEquals(320, page.evaluate("document.documentElement.scrollWidth"));
  }

  @Test
  void givesEveryButtonATouchTargetOf48Pixels() {
    client.publishMoment(1, "goal", 0, false);
    page.setViewportSize(780, 390); // In portrait, a replay hides the cameras.
    page.click(".replay");
    assertThat(page.locator("#angles")).isVisible();

    assertEquals(
        List.of(),
        page.evaluate(
            """
            () => {
              document.querySelectorAll('[hidden]').forEach((element) => (element.hidden = false));
              document.querySelectorAll('dialog').forEach((dialog) => dialog.show());
              return [...document.querySelectorAll('button')]
                .filter(({ offsetWidth, offsetHeight }) => Math.min(offsetWidth, offsetHeight) < 48)
                .map(({ outerHTML }) => outerHTML);
            }
            """));
  }

  @Test
  void showsMessagesInFullScreen() throws IOException {
    page.clock().install();
    page.click("#fullscreen");
    assertThat(page.locator(":fullscreen")).hasCount(1);
    page.clock().pauseAt(System.currentTimeMillis() + 60_000);
    page.evaluate("async () => (await import('/common.js')).showToast('Message')");

    BoundingBox toast = page.locator("#toast").boundingBox();
    BufferedImage screen = ImageIO.read(new ByteArrayInputStream(page.screenshot()));
    assertEquals(-1, screen.getRGB((int) (toast.x + toast.width / 2), (int) toast.y + 4), "white");
  }
}
