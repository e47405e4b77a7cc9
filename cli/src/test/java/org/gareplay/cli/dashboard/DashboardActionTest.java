package org.gareplay.cli.dashboard;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.transport.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each action of the operator must apply to the item that the operator saw, and to no other. */
class DashboardActionTest extends DashboardFixture {
  @Test
  void requiresTheAdminTokenUntilSignOut() throws IOException {
    assertThat(page.request().get(getUrl() + "api/state").status()).isEqualTo(401);
    assertThat(page.request().post(getUrl() + "api/origin/keys/rotate").status()).isEqualTo(401);
    page.navigate(getUrl());
    page.fill("#token", keys.readToken(Role.MONITOR));
    page.click("#sign-in button");
    assertThat(page.locator("#sign-in-error")).hasText("The token is not valid.");
    assertThat(page.locator("main")).isHidden();

    page.fill("#token", keys.readToken(Role.ADMIN) + " ");
    page.click("#sign-in button");
    assertThat(page.locator("#health")).hasText("Healthy");
    assertThat(page.locator("#emulation")).isHidden();

    page.click("#sign-out");
    assertThat(page.locator("#sign-in")).isVisible();
    assertThat(page.evaluate("sessionStorage.length")).isEqualTo(0);
  }

  @Test
  void ranksAndStopsStreamsAndRotatesTheKey() throws IOException {
    openHealthyDashboard();
    publishRecording("main", RECORDING);
    publishRecording("goal", RECORDING);
    page.getByLabel("Rank goal higher").click();
    assertThat(page.locator("#streams b")).hasText(new String[] {"goal", "main"});
    page.click("#streams li:has-text('main') button:text-is('Stop')");
    assertThat(page.locator("#streams small"))
        .hasText(new String[] {"Rank 1 · ended", "Rank 2 · stopped · ended"});

    page.onDialog(Dialog::accept);
    page.click("#rotate-key");
    assertThat(page.locator("#signing-key")).hasText("Signing key 1");
  }

  @Test
  void previewsApprovesAndWithdrawsAClipWhoseTitleStaysText() throws IOException {
    openHealthyDashboard();
    String title = "<i>Goal</i> & \"cheers\"";
    uploadClip("fan-1", title, Clip.State.PENDING);
    assertThat(page.locator("#pending-clips b")).hasText(title);
    page.getByLabel("Preview").click();
    page.waitForCondition(
        () -> (boolean) page.locator("#preview video").evaluate("video => video.currentTime > 0"));
    assertThat(page.locator("#preview b")).hasText(title);
    assertThat(page.locator("#preview small")).hasText("upload · 2 s · phone 7");

    page.click("#preview button:text-is('Approve')");
    assertThat(page.locator("#preview")).isHidden();
    assertThat(page.locator("#published-clips b")).hasText(title);
    page.onDialog(Dialog::accept);
    page.click("#published-clips button:text-is('Withdraw')");
    assertThat(page.locator("#published-clips li, #pending-clips li")).hasCount(0);
  }

  @Test
  void staleRejectDoesNotWithdrawAClipThatAnotherModeratorApproved() throws IOException {
    openHealthyDashboard();
    uploadClip("fan-1", "Goal", Clip.State.PENDING);
    page.getByLabel("Preview").click();
    requestApi("POST", "clips/fan-1/approve");

    page.click("#preview button:text-is('Reject')");

    assertThat(page.locator("#toast")).containsText("approved meanwhile");
    assertThat(listClipNames("published")).containsExactly("fan-1");
  }

  @Test
  void showsThumbnailOfAFeedThatWasListedBeforeItsFirstSegment() throws IOException {
    Path video = directory.resolve("feed.mp4");
    Files.write(video, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 4).toMp4());
    openHealthyDashboard();
    OriginApiClient api = new OriginApiClient(venue, keys);
    String name = api.sendRequest("POST", "feeds", null).path("name").asText();
    var thumbnail = page.getByLabel("Preview");
    assertThat(thumbnail).hasAttribute("title", Pattern.compile("has no video yet"));
    api.uploadFile("feeds/" + name + "/data?offset=0", video);
    assertThat(thumbnail.locator("img")).not().hasJSProperty("naturalWidth", 0);
  }

  @Test
  void loadsOneThumbnailAtATime() throws IOException {
    List<Route> unanswered = new ArrayList<>();
    page.route("**/thumbnail", unanswered::add);
    openWithClips(Clip.State.PUBLISHED);
    page.waitForCondition(() -> !unanswered.isEmpty());
    page.waitForResponse("**/api/origin/clips?*", () -> {});
    assertThat(unanswered).hasSize(1);

    unanswered.get(0).abort();
    page.waitForCondition(() -> unanswered.size() == 2);
  }

  @Test
  void resumeDoesNotReviveAWithdrawnCamera() throws IOException {
    String name = startApprovedCamera();

    page.onDialog(Dialog::accept);
    page.click("#published-clips button:text-is('Withdraw')");
    assertThat(page.locator("#streams b")).hasCount(0);
    assertThatThrownBy(() -> requestApi("POST", "streams/" + name + "/resume"))
        .hasMessageContaining("does not exist");
  }

  @Test
  void showsEveryWaitingUploadWithTheOldestFirst() throws IOException {
    openHealthyDashboard();
    IntStream.range(0, 25)
        .forEach(index -> uploadClip("upload-" + index, "upload " + index, Clip.State.PENDING));
    assertThat(page.locator("#waiting-count")).hasText("25 waiting for approval");
    assertThat(page.locator("#pending-clips b"))
        .hasText(
            IntStream.range(0, 25).mapToObj(index -> "upload " + index).toArray(String[]::new));
  }

  @Test
  void doesNotCallAReplayOfAStoppedCameraPublished() throws IOException {
    openHealthyDashboard();
    publishRecording("main", RECORDING);
    page.click("#streams button:text-is('Stop')");
    assertThat(page.locator("#streams small")).containsText("stopped");
    page.click("text=Cut last 10 s");
    assertThat(page.locator("#toast"))
        .hasText("The replay is saved. Fans do not see it until its camera is resumed.");
    assertThat(page.locator("#published-clips small")).containsText("hidden");

    page.click("#streams button:text-is('Show its replays')");
    assertThat(page.locator("#published-clips small")).not().containsText("hidden");
  }

  @Test
  void previewFollowsAFanCameraAndBlocksApprovalOnceItStalls() throws IOException {
    byte[] video = BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 4).toMp4();
    openHealthyDashboard();
    String name = requestApi("POST", "feeds").path("name").asText();
    page.getByLabel("Preview").click();
    Locator approveButton = page.locator("#preview button:text-is('Approve')");
    assertThat(page.locator("#preview-status")).containsText("has no video yet");
    assertThat(approveButton).isDisabled();

    new OriginApiClient(venue, keys)
        .uploadFile(
            "feeds/" + name + "/data?offset=0", Files.write(directory.resolve("feed.mp4"), video));
    assertThat(page.locator("#preview-status")).containsText("Live");
    assertThat(approveButton).isEnabled();
    assertThat(page.locator("#preview-status")).containsText("the camera has sent no video for");
    assertThat(approveButton).isDisabled();
  }

  @Test
  void renamesACameraAndKeepsARefusedTitleInTheDialog() throws IOException {
    openHealthyDashboard();
    publishRecording("main", RECORDING);
    page.click("#streams button:text-is('Rename')");
    page.fill("#new-title", "x".repeat(200));
    page.press("#new-title", "Enter");
    assertThat(page.locator("#toast")).containsText("title");
    assertThat(page.locator("#new-title")).hasValue("x".repeat(200));

    String title = "<b>Tribüne</b> & goal";
    page.fill("#new-title", title);
    page.press("#new-title", "Enter");
    assertThat(page.locator("#rename")).isHidden();
    assertThat(page.locator("#streams b")).hasText(title);
    assertThat(page.locator("#stream-health b")).hasText(title);
    assertThat(requestApi("GET", "streams").findValuesAsText("title")).containsExactly(title);
  }

  @Test
  void revokesTheTicketOfASeatAndExplainsAnInvalidToken() throws IOException {
    openHealthyDashboard();
    page.onDialog(Dialog::accept);
    page.getByLabel("Ticket token").fill("no ticket");
    page.click("#revoke-token button");
    assertThat(page.locator("#toast")).containsText("Nothing was revoked");
    assertThat(requestApi("GET", "tickets").path("revocation_count").asInt()).isZero();

    revokeSeat();
    assertThat(page.locator("#toast")).containsText("No ticket is known for this seat");
    SeatName name = new SeatName("north", "", "", "", "aa", "12");
    origin
        .getReplica()
        .executeCommand(
            new Command.RegisterSeats(List.of(new IssuedSeat(new Seat(3, 0, 5), name))));

    revokeSeat();
    assertThat(page.locator("#toast")).containsText("The ticket is revoked. If a phone holds it");
    assertThat(requestApi("GET", "tickets").path("revocation_count").asInt()).isPositive();

    revokeSeat();
    assertThat(page.locator("#toast")).containsText("Already revoked");
  }

  /** A click count of 1 is a second click too slow for the system to call it a double click. */
  @ParameterizedTest
  @CsvSource({
    "PENDING, Approve, b, 1",
    "PENDING, Approve, b, 2",
    "PUBLISHED, Withdraw, a, 1",
    "PUBLISHED, Withdraw, a, 2"
  })
  void secondClickDoesNotApplyToTheNextClip(
      Clip.State state, String label, String nextTitle, int clickCount) throws IOException {
    openWithClips(state);
    page.onDialog(Dialog::accept);
    clickTwice(
        "#" + state.name().toLowerCase(Locale.ROOT) + "-clips", label, nextTitle, clickCount);
    assertThat(listClipNames("published")).containsExactly("a");
  }

  @Test
  void uploadThatArrivesJustBeforeTheClickIsNotApproved() throws IOException {
    openWithClips(Clip.State.PENDING);
    page.locator("#pending-clips li:has(b:text-is('a')) .primary").hover();
    uploadClip("late", "late", Clip.State.PENDING);
    assertThat(page.locator("#pending-clips b")).hasText(new String[] {"a", "b", "late"});
    assertThat(page.locator("#waiting-count")).hasText("3 waiting for approval");
    pressMouse(1);
    assertThat(page.locator("#published-clips b")).hasText("a");
  }

  @Test
  void clipThatArrivesJustBeforeTheClickIsNotWithdrawn() throws IOException {
    openWithClips(Clip.State.PUBLISHED);
    page.onDialog(Dialog::accept);
    page.locator("#published-clips li:has(b:text-is('b')) button:text-is('Withdraw')").hover();
    uploadClip("late", "late", Clip.State.PUBLISHED);
    assertThat(page.locator("#published-clips li")).hasCount(3);
    pressMouse(1);
    assertThat(page.locator("#published-clips li")).hasCount(2);
    assertThat(listClipNames("published")).containsExactly("late", "a");
  }

  @Test
  void renamesAFansCameraUnderPublishedToo() throws IOException {
    startApprovedCamera();
    page.click("#streams button:text-is('Rename')");
    page.fill("#new-title", "North stand");
    page.press("#new-title", "Enter");
    assertThat(page.locator("#published-clips b")).hasText("North stand");
  }

  /** Returns the name of a fan's camera that is on air. */
  private String startApprovedCamera() throws IOException {
    Path video = directory.resolve("feed.mp4");
    Files.write(video, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 4).toMp4());
    openHealthyDashboard();
    String name = requestApi("POST", "feeds").path("name").asText();
    page.click("#pending-clips button:text-is('Approve')");
    assertThat(page.locator("#published-clips li")).hasCount(1);
    new OriginApiClient(venue, keys).uploadFile("feeds/" + name + "/data?offset=0", video);
    assertThat(page.locator("#streams small")).containsText(name);
    return name;
  }

  /** Opens the page with the clips a and b, and waits until their buttons accept clicks. */
  private void openWithClips(Clip.State state) throws IOException {
    page.setViewportSize(1440, 1600);
    page.clock().install();
    openHealthyDashboard();
    uploadClip("a", "a", state);
    uploadClip("b", "b", state);
    assertThat(page.locator(".thumbnail")).hasCount(2);
    assertThat(page.locator("#waiting-count"))
        .containsText(state == Clip.State.PENDING ? "2" : "0");
    assertThat(page.locator("[aria-disabled]")).hasCount(0);
  }

  /**
   * Clicks the first row's button, and again at the same position once the row {@code nextTitle}
   * has moved there. The page's clock stands still, so the machine's speed does not matter.
   */
  private void clickTwice(String list, String label, String nextTitle, int clickCount) {
    Locator button = page.locator(list + " button:text-is('" + label + "')").first();
    button.hover();
    BoundingBox position = button.boundingBox();
    page.clock().pauseAt(((Number) page.evaluate("Date.now()")).longValue() + 60_000);
    pressMouse(1);
    assertThat(page.locator(list + " b")).hasText(new String[] {nextTitle});
    assertThat(button.boundingBox().y).isCloseTo(position.y, within(position.height / 2));
    page.evaluate(
        "() => { window.postCount = 0; const send = fetch; window.fetch = (url, request) => { postCount += request.method === 'POST'; return send(url, request); }; }");
    pressMouse(clickCount);
    assertThat(page.evaluate("postCount")).isEqualTo(0);
  }

  private void revokeSeat() {
    page.fill("[name=stand]", "North");
    page.fill("[name=row]", "AA");
    page.fill("[name=seat]", "12");
    page.click("#revoke-seat button");
  }

  private void pressMouse(int clickCount) {
    page.mouse().down(new Mouse.DownOptions().setClickCount(clickCount));
    page.mouse().up(new Mouse.UpOptions().setClickCount(clickCount));
  }

  private void uploadClip(String name, String title, Clip.State state) {
    Upload upload =
        new Upload(name, title, 7, state, RECORDING.format(), RECORDING.getWholeSegments());
    assertThat(origin.getReplica().uploadClip(upload).join().isOk()).isTrue();
  }

  private List<String> listClipNames(String state) throws IOException {
    return new OriginApiClient(venue, keys)
        .sendRequest("GET", "clips?state=" + state, null)
        .findValuesAsText("name");
  }
}
