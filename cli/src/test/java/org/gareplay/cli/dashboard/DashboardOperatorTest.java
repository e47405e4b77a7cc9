package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.RequestOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.api.TimedRecordings;
import org.gareplay.server.publisher.PublisherClient;
import org.junit.jupiter.api.Test;

/** Accounts, moments, and the order and names of cameras. */
class DashboardOperatorTest extends DashboardFixture {
  @Test
  void signsInWithAnAccountUntilItIsRemoved() throws IOException {
    openHealthyDashboard();
    publishRecording("main", RECORDING);
    page.getByLabel("Operator's name").fill("anna");
    page.getByLabel("Role").selectOption("viewer");
    page.click("#add-operator button");
    assertThat(page.locator("#new-token")).isVisible();
    String token = page.inputValue("#new-token-value");
    page.click("#close-new-token");
    assertThat(page.locator("#audit b")).hasText("admin.token: add operator anna");

    page.click("#sign-out");
    page.fill("#token", token);
    page.click("#sign-in button");
    assertThat(page.locator("#operator")).hasText("anna · viewer");
    assertThat(page.locator("#streams b")).hasText("main");
    assertThat(page.locator("main button:visible")).hasText(new String[] {"HTML", "JSON", "CSV"});
    assertThat(page.locator("#health")).hasText("Healthy");
    RequestOptions options = RequestOptions.create().setHeader("Authorization", "Bearer " + token);
    assertThat(page.request().post(getUrl() + "api/origin/keys/rotate", options).status())
        .isEqualTo(403);

    requestApi("DELETE", "operators/anna");
    assertThat(page.request().get(getUrl() + "api/state", options).status()).isEqualTo(401);
    assertThat(page.locator("#sign-in")).isVisible();
  }

  @Test
  void closesTheEditorOfARemovedAccount() throws IOException {
    openHealthyDashboard();
    publishRecording("main", RECORDING);
    page.navigate(getUrl() + "#token=" + addOperator("boris", "editor"));
    assertThat(page.locator("#operator")).hasText("boris · editor");
    page.click("text=Edit replay");
    assertThat(page.locator("#editor")).isVisible();

    requestApi("DELETE", "operators/boris");

    assertThat(page.locator("#sign-in")).isVisible();
    assertThat(page.locator("#editor")).isHidden();
  }

  @Test
  void keepsShowingHealthToAnAccountWhileTheOriginIsDown() throws IOException {
    openHealthyDashboard();
    page.navigate(getUrl() + "#token=" + addOperator("anna", "viewer"));
    assertThat(page.locator("#operator")).hasText("anna · viewer");
    origin.close();

    assertThat(page.locator("#health")).hasText("Down");
  }

  @Test
  void cutsAMomentAsAnEditorAndAsksBeforeWithdrawingIt() throws IOException {
    openHealthyDashboard();
    page.navigate(getUrl() + "#token=" + addOperator("boris", "editor"));
    assertThat(page.locator("#operator")).hasText("boris · editor");
    try (PublisherClient publisher = startLiveCamera("main")) {
      page.getByLabel("The moment's title").fill("<b>1:0</b>");
      page.waitForRequest("**/moments", () -> page.click("#cut-moment button"));
      page.waitForCondition(
          () -> {
            publisher.addChunk(RECORDING.getWholeSegments().get(0), false);
            page.waitForTimeout(1000);
            return page.locator("#published-clips b").count() > 0;
          });
    }
    assertThat(page.locator("#published-clips b")).hasText("<b>1:0</b>");
    assertThat(page.locator("#published-clips small")).containsText("moment · 1 angle");

    List<String> questions = new ArrayList<>();
    page.onDialog(
        dialog -> {
          questions.add(dialog.message());
          answerDialog(dialog, questions.size() > 1);
        });
    page.click("#published-clips button:text-is('Withdraw')");
    assertThat(questions).singleElement().asString().contains("<b>1:0</b>", "cannot be undone");
    assertThat(requestApi("GET", "clips").at("/clips/0/state").asText()).isEqualTo("published");
    page.click("#published-clips button:text-is('Withdraw')");
    assertThat(page.locator("#published-clips li")).hasCount(0);
    assertThat(requestApi("GET", "audit?limit=2").findValuesAsText("operator"))
        .containsExactly("boris", "boris");
  }

  @Test
  void previewChangesTheAngleAndNeverShowsAFrameBeforeTheInPoint() throws IOException {
    openHealthyDashboard();
    Instant at = TimedRecordings.publishTwoCameras(venue, keys, directory);
    int inMs =
        new OriginApiClient(venue, keys)
            .sendRequest(
                "POST", "moments", Map.of("at", at.toString(), "before_s", 0.2, "after_s", 0.6))
            .at("/moment/angles/1/in_ms")
            .asInt();
    page.getByLabel("Preview").click();
    page.click("#preview-angles button:text-is('goal')");
    Locator video = page.locator("#preview video");
    assertThat(page.locator("#preview-status")).isEmpty();
    page.waitForCondition(
        () -> (boolean) video.evaluate("video => video.paused && video.played.length > 0"));

    Number earliestSeconds =
        (Number)
            video.evaluate(
                """
                async (video) => {
                  const times = [];
                  const recordFrame = (now, { mediaTime }) => {
                    if (video.style.opacity !== '0') times.push(mediaTime);
                    video.requestVideoFrameCallback(recordFrame);
                  };
                  video.requestVideoFrameCallback(recordFrame);
                  video.addEventListener('seeking', () => times.push(video.currentTime), { capture: true });
                  await video.play();
                  await new Promise((resolve) => video.addEventListener('ended', resolve));
                  return Math.min(...times);
                }
                """);
    assertThat(1000 * earliestSeconds.doubleValue()).isBetween(inMs - 34.0, inMs + 600.0);
  }

  @Test
  @SuppressWarnings("try") // The camera is live while its publisher is open.
  void listsALiveCameraAboveEndedOnesAndNamesItByItsTitleInProblems() throws IOException {
    openHealthyDashboard();
    publishRecording("ended", RECORDING);
    try (PublisherClient publisher = startLiveCamera("fan-0abc")) {
      new OriginApiClient(venue, keys)
          .sendRequest("PUT", "streams/fan-0abc/title", Map.of("title", "North $& stand"));
      edge.streams = List.of(ScriptedEdge.createStream("fan-0abc", 100, Outcome.SKIPPED));

      assertThat(page.locator("#streams b")).hasText(new String[] {"North $& stand", "ended"});
      assertThat(page.locator("#problems")).containsText("stream North $& stand: ");
    }
  }

  private static void answerDialog(Dialog dialog, boolean accepted) {
    if (accepted) {
      dialog.accept();
    } else {
      dialog.dismiss();
    }
  }

  private String addOperator(String name, String role) throws IOException {
    return new OriginApiClient(venue, keys)
        .sendRequest("POST", "operators", Map.of("name", name, "role", role))
        .path("token")
        .asText();
  }

  /** Returns a publisher that has saved one segment, and has not ended its feed. */
  private PublisherClient startLiveCamera(String stream) throws IOException {
    PublisherClient publisher =
        PublisherClient.start(
            venue, keys, stream, RECORDING.format(), directory.resolve(stream), manifest -> {});
    CaptureChunk segment = RECORDING.getWholeSegments().get(0);
    publisher.addChunk(segment, false);
    assertThat(publisher.awaitDrained(Duration.ofSeconds(60))).isTrue();
    return publisher;
  }
}
