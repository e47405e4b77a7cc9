package org.gareplay.player;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The {@code chromium} on PATH, with a phone's screen and a simulated camera. */
public final class TestBrowser implements AutoCloseable {
  private final Playwright playwright =
      Playwright.create(
          new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
  private final Browser browser =
      playwright
          .chromium()
          .launch(
              new BrowserType.LaunchOptions()
                  .setExecutablePath(findChromium())
                  .setArgs(
                      List.of(
                          "--disable-gpu",
                          "--use-fake-device-for-media-stream",
                          "--use-fake-ui-for-media-stream")));

  public Page openPage() {
    PlaywrightAssertions.setDefaultAssertionTimeout(30_000);
    return browser.newPage(
        new Browser.NewPageOptions().setViewportSize(390, 780).setIsMobile(true).setHasTouch(true));
  }

  private static Path findChromium() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(directory -> Path.of(directory, "chromium"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("chromium is not on PATH"));
  }

  @Override
  public void close() {
    playwright.close();
  }
}
