package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.TimeoutError;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.gareplay.protocol.phone.DutyLimits;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The fan page in Chromium, on a scripted phone and an origin without routes. */
abstract class PageFixture {
  @TempDir static Path directory;
  private static TestBrowser browser;

  final ScriptedClient client = new ScriptedClient();
  final List<String> originRequests = new CopyOnWriteArrayList<>();
  private final List<String> pageErrors = new CopyOnWriteArrayList<>();
  Javalin origin;
  RoutesConfig originRoutes;
  FanServer server;
  Page page;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @AfterAll
  static void stopBrowser() {
    browser.close();
  }

  @BeforeEach
  void openPage() throws IOException {
    origin =
        Javalin.create(config -> config.startup.showJavalinBanner = false).start("127.0.0.1", 0);
    originRoutes = origin.unsafe.routes;
    originRoutes.before(
        context ->
            assertEquals("Bearer " + ScriptedClient.TICKET_TOKEN, context.header("Authorization")));
    originRoutes.after(context -> originRequests.add(context.method() + " " + context.path()));
    server = client.startServer(0, URI.create("http://127.0.0.1:" + origin.port()));
    page = browser.openPage();
    page.onPageError(pageErrors::add);
    page.navigate("http://127.0.0.1:" + server.getPort());
    assertThat(page.locator("#notice")).hasText("Waiting for main…");
  }

  @AfterEach
  void closePage() {
    page.close();
    server.close();
    origin.stop();
    assertThatList(pageErrors).isEmpty();
  }

  /** Starts a new server on the same port, with the app's default camera and limits. */
  void restartPhone() throws IOException {
    int port = server.getPort();
    server.close();
    client.stream = ScriptedClient.MAIN_STREAM;
    client.limits = DutyLimits.DEFAULT;
    server = client.startServer(port);
  }

  void selectGoalCamera() {
    page.locator("#cameras button").last().click();
    assertThat(page.locator("#cameras button").last()).hasAttribute("aria-pressed", "true");
  }

  void waitForVideo(String condition) {
    try {
      page.waitForCondition(() -> (Boolean) evaluateOnVideo(condition));
    } catch (TimeoutError e) {
      String state =
          "JSON.stringify(video, ['currentTime', 'playbackRate', 'readyState', 'videoWidth', 'src'])"
              + " + ' after the events ' + window.events";
      throw new AssertionError("expected " + condition + ", but was " + evaluateOnVideo(state), e);
    }
  }

  Object evaluateOnVideo(String expression) {
    return page.locator("#video").evaluate("video => " + expression);
  }
}
