package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.options.FilePayload;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.assertj.core.api.Assertions;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.ingest.VideoFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shares recordings with an origin that keeps one upload. */
class UploadPageTest extends PageFixture {
  private static final String SENT = "It appears under Replays after the venue approves it.";
  private static final String INTERNAL_ERROR = "replica 2 knows no leader";

  private final byte[] recording = new byte[3_000_000];
  private final ByteArrayOutputStream stored = new ByteArrayOutputStream();

  /** The statuses of the next requests that start a transfer, add a piece or delete. */
  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();

  private volatile Map<?, ?> start = Map.of();
  private volatile int maxStoredBytes = Integer.MAX_VALUE;
  private volatile int excessStatus = 503;
  private volatile String checkResult = "accepted";
  private volatile String refusal = "";
  private volatile Map<String, Object> clip = Map.of("state", "pending");

  @BeforeEach
  void openShareSheet() {
    new SplittableRandom(1).nextBytes(recording);
    originRoutes.post(
        "/api/v1/uploads/start",
        context -> {
          start = context.bodyAsClass(Map.class);
          sendUpload(context, "checking");
        });
    originRoutes.post("/api/v1/uploads/upload-1/data", this::storePiece);
    originRoutes.get("/api/v1/uploads/upload-1", context -> sendUpload(context, checkResult));
    originRoutes.delete("/api/v1/uploads/upload-1", context -> sendUpload(context, "deleted"));
    originRoutes.get("/api/v1/clips/upload-1", context -> context.json(clip));
    page.onDialog(Dialog::accept);
    page.click("#open-share");
  }

  /** Stores the piece even if its answer is an error, as after a lost connection. */
  private void storePiece(Context context) throws IOException {
    byte[] piece = context.bodyInputStream().readAllBytes();
    if (stored.size() >= maxStoredBytes) {
      statuses.add(excessStatus);
    } else if (String.valueOf(stored.size()).equals(context.queryParam("offset"))) {
      stored.writeBytes(piece);
    }
    sendUpload(context, "checking");
  }

  private void sendUpload(Context context, String completeState) {
    Integer status = statuses.poll();
    if (status != null && status != 200) {
      context.status(status).json(Map.of("error", INTERNAL_ERROR));
      context.header("Retry-After", status == 429 ? "2" : "0");
      return;
    }
    String state = start.get("size_bytes").equals(stored.size()) ? completeState : "receiving";
    context.json(
        Map.of(
            "name", "upload-1", "state", state, "stored_bytes", stored.size(), "error", refusal));
  }

  @Test
  void sendsEachByteOnceThroughFailuresAndKeepsATitleThatIsTypedMeanwhile() {
    statuses.addAll(List.of(429, 200, 200, 502, 200, 503, 200, 500, 200, 200, 507));
    page.fill("#share-title", "Tor & Jubel ⚽");
    chooseRecording();
    assertThat(page.locator("#share-status")).containsText("can take your video in about 2 s");
    page.fill("#share-title", "Second");

    assertThat(page.locator("#share-status")).hasText("“Tor & Jubel ⚽” was sent. " + SENT);
    assertThat(page.locator("#share-title")).hasValue("Second");
    Assertions.assertThat(stored.toByteArray()).isEqualTo(recording);
    Assertions.assertThat(start.get("title")).isEqualTo("Tor & Jubel ⚽");
    assertThatList(List.copyOf(statuses)).isEmpty();
  }

  @Test
  void reportsAFullDiskAndContinuesOnceItHasSpace() {
    maxStoredBytes = 0;
    excessStatus = 507;
    chooseRecording();
    assertThat(page.locator("#share-status"))
        .hasText("The venue has no space left. Sending continues by itself.");

    maxStoredBytes = Integer.MAX_VALUE;

    assertThat(page.locator("#share-status")).containsText(SENT);
    Assertions.assertThat(stored.toByteArray()).isEqualTo(recording);
  }

  @Test
  void showsProgressAndContinuesAfterAReload() {
    maxStoredBytes = 1_000_000;
    page.fill("#share-title", "Goal");
    chooseRecording();
    assertThat(page.locator("#share-status"))
        .hasText("The venue cannot be reached. Sending continues by itself.");
    Assertions.assertThat((Double) page.locator("#share-progress").evaluate("bar => bar.value"))
        .isCloseTo(stored.size() / 3e6, Assertions.within(0.01));

    page.reload();
    maxStoredBytes = Integer.MAX_VALUE;

    assertThat(page.locator("#notices p")).hasText("“Goal” was sent. " + SENT);
    Assertions.assertThat(stored.toByteArray()).isEqualTo(recording);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | cannot read the upload (MP4, MOV) as a video | the file is damaged, or is not a video
          200 | the upload is truncated after 7 bytes        | the end of the file is missing
          200 | the video is longer than the limit of 64 s   | it is longer than 64 seconds
          401 | none                                         | your ticket is no longer valid
          400 | none                                         | something went wrong at the venue
          501 | none                                         | this venue does not take videos from fans
          """)
  void saysInPlainWordsWhyItFailedAfterTheSheetIsClosed(
      int status, String error, String expectedReason) {
    statuses.addAll(List.of(503, status, status, status));
    checkResult = "refused";
    refusal = error;
    chooseRecording();
    page.click("#share >> text=Close");

    assertThat(page.locator("#notices p"))
        .hasText("“Fan video” was not shared: " + expectedReason + ".");
    assertThat(page.locator("#own-uploads p")).hasCount(0);
    page.click("text=Dismiss");
    assertThat(page.locator("#notices p")).hasCount(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          published | true  | 1 | The venue approved “Goal”.
          withdrawn | true  | 1 | The venue approved “Goal”, and later withdrew it.
          withdrawn | false | 0 | The venue did not approve “Goal”.
          """)
  void showsTheDecisionInTheOpenSheetAndUntilItIsDismissed(
      String state, boolean approved, int expectedRowCount, String expectedDecision) {
    page.fill("#share-title", "Goal");
    chooseRecording();
    assertThat(page.locator("#share-status")).containsText(SENT);
    assertThat(page.locator("#share-title")).isEmpty();
    clip = Map.of("state", state, "approved", approved);
    assertThat(page.locator("#share")).containsText(expectedDecision);
    assertThat(page.locator("#share")).not().containsText(SENT);

    page.reload();
    assertThat(page.locator("#notices p")).hasText(expectedDecision);
    page.click("text=Dismiss");
    page.reload();
    page.click("#open-share");
    assertThat(page.locator("#notices p")).hasCount(0);
    assertThat(page.locator("#share-status")).isHidden();
    assertThat(page.locator("#own-uploads p")).hasCount(expectedRowCount);
  }

  @Test
  void removesTheApprovalOfADeletedUpload() {
    chooseRecording();
    assertThat(page.locator("#own-uploads small")).hasText("Waiting for approval");
    clip = Map.of("state", "published");
    assertThat(page.locator("#share-decisions")).hasText("The venue approved “Fan video”.");

    page.click("#own-uploads >> text=Delete");

    assertThat(page.locator("#share-status")).hasText("“Fan video” was deleted.");
    assertThat(page.locator("#share-decisions")).isEmpty();
  }

  @Test
  void repeatsADeletionUntilTheOriginConfirmsIt() {
    chooseRecording();
    assertThat(page.locator("#own-uploads small")).hasText("Waiting for approval");
    statuses.add(503);

    page.click("#own-uploads >> text=Delete");
    page.waitForCondition(statuses::isEmpty);
    assertThat(page.locator("#own-uploads small"))
        .containsText("as soon as the venue can be reached");
    page.reload();

    assertThat(page.locator("#notices p")).hasText("“Fan video” was deleted.");
    assertThatList(originRequests).filteredOn("DELETE /api/v1/uploads/upload-1"::equals).hasSize(2);
  }

  @Test
  void cancelsARunningTransfer() {
    maxStoredBytes = 1;
    chooseRecording();
    assertThat(page.locator("#share-status")).containsText("cannot be reached");

    page.click("#own-uploads >> text=Delete");

    assertThat(page.locator("#share-status")).hasText("“Fan video” was deleted.");
    assertThat(page.locator("#choose-file")).isEnabled();
    assertThat(page.locator("#own-uploads p")).hasCount(0);
  }

  @Test
  void reportsTheUploadsThatAnEarlierReleaseStored() {
    page.evaluate(
        "localStorage.setItem('gareplay.pending-uploads.v1', JSON.stringify([{id: '1', title: 'A'},"
            + " {id: '2', title: 'B', name: 'upload-1'}, {id: '3', title: 'C', name: 'c', decision: 'Decided.'}]))");
    page.reload();

    // The second notice waits for IndexedDB, so the approval must not race with it.
    assertThat(page.locator("#notices p")).hasCount(2);
    clip = Map.of("state", "published");

    assertThat(page.locator("#notices p"))
        .hasText(
            new String[] {
              "Decided.", "“A” was not shared: sending was interrupted.", "The venue approved “B”."
            });
  }

  @Test
  void refusesAnOversizedOrOverlongFileWithoutSendingIt() throws Exception {
    Path path = directory.resolve("large.mp4");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(UploadNormaliser.MAX_UPLOAD_BYTES + 1);
    }
    page.setInputFiles("#share-file", path);
    assertThat(page.locator("#share-status")).containsText("it has 257 MiB, and the limit is 256");

    page.setInputFiles(
        "#share-file", createVideo("long.mp4", "-f lavfi -i color=s=64x36:r=1:d=70"));
    assertThat(page.locator("#share-status")).containsText("it is longer than 64 seconds");
    assertThatList(originRequests).isEmpty();
  }

  /** A stall of the machine rightly makes the page send the original, which is then sent again. */
  @Test
  void reducesARecordingWithItsSound() throws Exception {
    Path source = createLargeVideo("aac.mp4", "aac");
    byte[] original = Files.readAllBytes(source);

    for (int count = 1;
        count == 1 || (count <= 5 && Arrays.equals(stored.toByteArray(), original));
        count++) {
      stored.reset();
      page.fill("#share-title", "Attempt " + count);
      page.setInputFiles("#share-file", source);
      assertThat(page.locator("#share-status")).containsText("“Attempt " + count + "” was sent");
    }

    Assertions.assertThat((long) stored.size()).isLessThan(Files.size(source) / 3);
    Path reduced = Files.write(directory.resolve("reduced.webm"), stored.toByteArray());
    List<CaptureChunk> segments = new ArrayList<>();
    UploadNormaliser.normaliseUpload(
        reduced, new VideoFormat(320, 180, new StreamFormat(2000, 2000, List.of(300))), segments);
    Assertions.assertThat(segments.stream().mapToInt(CaptureChunk::getDurationMs).sum())
        .isBetween(2700, 3500);
    Assertions.assertThat(runFfmpeg("-i " + reduced + " -af volumedetect -f null -"))
        .containsPattern("mean_volume: -2[0-4]");
    Assertions.assertThat(runFfmpeg("-i " + reduced + " -vf showinfo -f null -"))
        .containsPattern("n: +74 pts")
        .doesNotContainPattern("n: +75 pts");
  }

  /** The script makes the browser lose the 31st picture. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        const prototype = HTMLVideoElement.prototype;
        const request = prototype.requestVideoFrameCallback;
        prototype.requestVideoFrameCallback = function (callback) {
          return request.call(this, ++count === 31 ? () => request.call(this, callback) : callback);
        };
        """,
        """
        const prototype = CanvasRenderingContext2D.prototype;
        const draw = prototype.drawImage;
        prototype.drawImage = function (...parameters) {
          if (++count !== 31) draw.apply(this, parameters);
        };
        """
      })
  void sendsTheOriginalIfOnePictureIsNotPresentedOrNotRecorded(String script) throws Exception {
    Path source = createLargeVideo("lost-" + script.length() + ".mp4", "aac");
    page.evaluate("() => { let count = 0; " + script + " }");

    page.setInputFiles("#share-file", source);

    assertThat(page.locator("#share-status")).containsText(SENT);
    Assertions.assertThat((long) stored.size()).isEqualTo(Files.size(source));
  }

  @Test
  void sendsTheOriginalIfTheBrowserCannotDecodeItsSound() throws Exception {
    Path source = createLargeVideo("alac.mp4", "alac");

    page.setInputFiles("#share-file", source);

    assertThat(page.locator("#share-status")).containsText(SENT);
    Assertions.assertThat(stored.toByteArray()).isEqualTo(Files.readAllBytes(source));
  }

  @Test
  void sendsTheOriginalIfPicturesAreSkippedAsOnAHiddenPage() throws Exception {
    Path source = createLargeVideo("hidden.mp4", "aac");
    page.setInputFiles("#share-file", source);
    assertThat(page.locator("#share-status")).containsText("Making your video smaller");

    page.evaluate("() => { HTMLVideoElement.prototype.requestVideoFrameCallback = () => {}; }");

    assertThat(page.locator("#share-status")).containsText(SENT);
    Assertions.assertThat(stored.toByteArray()).isEqualTo(Files.readAllBytes(source));
  }

  @Test
  void continuesAfterAReloadDuringTheReduction() throws Exception {
    page.setInputFiles("#share-file", createLargeVideo("reloaded.mp4", "aac"));
    assertThat(page.locator("#share-status")).containsText("Making your video smaller");

    page.reload();

    assertThat(page.locator("#notices p")).containsText(SENT);
    Assertions.assertThat(start.get("size_bytes")).isEqualTo(stored.size());
  }

  private static Path createLargeVideo(String name, String audioCodec) throws Exception {
    return createVideo(
        name,
        "-f lavfi -i testsrc2=s=320x180:r=25 -f lavfi -i sine=r=48000 -t 3 -b:v 12M -maxrate 12M"
            + " -bufsize 1M -x264-params nal-hrd=cbr -c:a "
            + audioCodec);
  }

  private static Path createVideo(String name, String arguments) throws Exception {
    Path file = directory.resolve(name);
    runFfmpeg(arguments + " -pix_fmt yuv420p " + file);
    return file;
  }

  private static String runFfmpeg(String arguments) throws Exception {
    Process ffmpeg = new ProcessBuilder(("ffmpeg -nostdin " + arguments).split(" ", -1)).start();
    String log = new String(ffmpeg.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    Assertions.assertThat(ffmpeg.waitFor()).as(log).isZero();
    return log;
  }

  private void chooseRecording() {
    page.setInputFiles("#share-file", new FilePayload("goal.mp4", "video/mp4", recording));
  }
}
