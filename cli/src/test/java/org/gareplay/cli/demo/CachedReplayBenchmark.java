package org.gareplay.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.gareplay.client.GaReplayClient;
import org.gareplay.emulator.demo.DemoCamera;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.realtime.Snapshot;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.media.StreamFormat;
import org.gareplay.player.FanServer;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.ingest.BuiltInCamera;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how soon a member starts a replay of video that it received live, and checks that this
 * costs no tower video. Not part of the test suite; docs/fan-page.md has the command.
 */
class CachedReplayBenchmark implements PhoneListener {
  private static final int SAMPLE_COUNT = 20;
  private static final int SAMPLE_INTERVAL_MS = 300;
  private static final int WARM_UP_SEGMENT_COUNT = 5;
  private static final int TOWER_DRAIN_MS = 10_000;
  private static final int MAX_TEST_STRIPE_BYTES = 1500;
  private static final int MAX_SEGMENT_COUNT =
      ClipEntry.getMaxSegmentCount(StreamFormat.BASIC.segmentMs());
  private static final List<Integer> CLIP_SEGMENT_COUNTS = List.of(5, MAX_SEGMENT_COUNT);

  private static final String SCENARIO =
      """
      {"duration_s": 900, "layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}],
       "streams": [{"name": "live", "mbps": 4, "audience": 1}]}
      """;

  /** Clicks a row, and resolves with the time until the next source's first frame is displayed. */
  private static final String MEASURE_CLICK =
      """
      (row) => new Promise((resolve) => {
        const video = document.getElementById('video');
        const startMs = performance.now();
        const onFrame = (_, frame) => resolve(frame.expectedDisplayTime - startMs);
        video.addEventListener('loadstart', () => video.requestVideoFrameCallback(onFrame), { once: true });
        row.click();
      })
      """;

  private interface StartTimer {
    double measureStartMs(String clip) throws IOException, InterruptedException;
  }

  private final BlockingQueue<Integer> fullSegments = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> listedClips = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> clipStartTimesNs = new LinkedBlockingQueue<>();
  private OriginApiClient origin;
  private int firstSegment;
  private int clipCount;

  @Test
  @Timeout(900)
  void measureCachedReplays(@TempDir Path directory) throws Exception {
    Scenario scenario = ScenarioParser.parseJson(SCENARIO, directory, List.of());
    EmulationOptions options =
        new EmulationOptions(
            directory,
            EmulationOptions.DEFAULT_PHONES_PER_PROCESS,
            /* warmUp= */ false,
            /* interactive= */ true,
            null);
    try (Emulation emulation = Emulation.start(scenario, options);
        FanServer server =
            FanServer.start(
                emulation.getLocalClient(),
                new FanServer.Options("127.0.0.1", 0, List.of(), "", "live", DutyLimits.DEFAULT));
        TestBrowser browser = new TestBrowser()) {
      origin = new OriginApiClient(emulation.getVenue(), emulation.getKeys());
      Map<String, StartTimer> timers =
          createTimers(emulation.getLocalClient(), server.getPort(), browser.openPage());
      try (DemoCamera camera =
          new DemoCamera(
              emulation.getVenue(),
              emulation.getKeys(),
              scenario.streams().get(0).name(),
              new BuiltInCamera(BuiltInCamera.View.MAIN, scenario.streams().get(0).getFormat()),
              directory.resolve("spool"))) {
        camera.startCapture();
        camera.awaitFirstSegment();
        awaitCachedSegments();
        for (var timer : timers.entrySet()) {
          printStartTimes(timer.getKey(), timer.getValue());
        }
      }
      checkTowerVideo(emulation, timers.values());
    }
  }

  /** Chromium is first, so that its first sample includes the class loading of every layer. */
  private Map<String, StartTimer> createTimers(GaReplayClient client, int fanPort, Page page) {
    client.setDutyLimits(new DutyLimits(false, 0, DutyLimits.DEFAULT.maxMobileBytes()));
    client.addListener(this);
    URI fanPage = URI.create("http://127.0.0.1:" + fanPort + "/");
    page.navigate(fanPage.toString());
    Map<String, StartTimer> timers = new LinkedHashMap<>();
    timers.put("Chromium", clip -> measureClickMs(page, clip));
    timers.put("HTTP", clip -> measureDownloadMs(fanPage.resolve("clips/" + clip + "/")));
    timers.put("client API", clip -> measureRequestMs(client, clip));
    return timers;
  }

  /** Waits until the phone has played enough consecutive segments for the longest clip. */
  private void awaitCachedSegments() throws InterruptedException {
    for (int index = 0; index < WARM_UP_SEGMENT_COUNT; index++) {
      firstSegment = fullSegments.take();
    }
    for (int index = 1; index < MAX_SEGMENT_COUNT; index++) {
      assertThat(fullSegments.take()).as("next full segment").isEqualTo(firstSegment + index);
    }
  }

  private void printStartTimes(String label, StartTimer timer)
      throws IOException, InterruptedException {
    for (int segmentCount : CLIP_SEGMENT_COUNTS) {
      double[] firstMs = new double[SAMPLE_COUNT];
      double[] repeatedMs = new double[SAMPLE_COUNT];
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        String clip = cutClip(segmentCount);
        Thread.sleep(SAMPLE_INTERVAL_MS);
        firstMs[index] = timer.measureStartMs(clip);
        Thread.sleep(SAMPLE_INTERVAL_MS);
        repeatedMs[index] = timer.measureStartMs(clip);
      }
      printSamples(label + ", " + segmentCount + " segments, new clip", firstMs);
      printSamples(label + ", " + segmentCount + " segments, same clip", repeatedMs);
    }
  }

  /**
   * Runs after the live stream has ended, because the tower counts all video together. The edge
   * still rotates heads, and sends each new one a test symbol.
   */
  private void checkTowerVideo(Emulation emulation, Collection<StartTimer> timers)
      throws IOException, InterruptedException {
    Thread.sleep(TOWER_DRAIN_MS);
    Snapshot before = emulation.getSnapshot();
    for (StartTimer timer : timers) {
      for (int segmentCount : CLIP_SEGMENT_COUNTS) {
        timer.measureStartMs(cutClip(segmentCount));
        Thread.sleep(SAMPLE_INTERVAL_MS);
      }
    }
    Thread.sleep(TOWER_DRAIN_MS);
    Snapshot after = emulation.getSnapshot();
    long videoBytes = after.tower().videoBytes() - before.tower().videoBytes();
    long newHeadCount =
        IntStream.range(0, after.seats().size())
            .filter(index -> after.seats().get(index).head() && !before.seats().get(index).head())
            .count();
    System.out.println(
        "Tower video during replays: " + videoBytes + " bytes, " + newHeadCount + " new heads");
    assertThat(before.tower().videoBytes()).isPositive();
    assertThat(videoBytes).isLessThanOrEqualTo(newHeadCount * MAX_TEST_STRIPE_BYTES);
    assertThat(emulation.getLocalClient().getStatus().join().counters())
        .doesNotContainKey("replay_requests_sent");
  }

  /** Cuts a new clip from the cached segments, and returns its name once the phone lists it. */
  private String cutClip(int segmentCount) throws IOException, InterruptedException {
    String name = "clip-" + clipCount++;
    int lastSegment = firstSegment + segmentCount - 1;
    origin.sendRequest(
        "POST",
        "clips",
        Map.of(
            "stream",
            "live",
            "name",
            name,
            "title",
            name,
            "first",
            firstSegment,
            "last",
            lastSegment));
    assertThat(listedClips.take()).isEqualTo(name);
    return name;
  }

  private double measureRequestMs(GaReplayClient client, String clip) throws InterruptedException {
    clipStartTimesNs.clear();
    long startNs = System.nanoTime();
    client.requestClip(clip);
    return (clipStartTimesNs.take() - startNs) / 1e6;
  }

  /** Times the downloads that an HLS player needs for its first frame. */
  private static double measureDownloadMs(URI clip) throws IOException {
    long startNs = System.nanoTime();
    for (String path : List.of("index.m3u8", "init/1.mp4", "segments/1.m4s")) {
      try (InputStream body = clip.resolve(path).toURL().openStream()) {
        body.readAllBytes();
      }
    }
    return (System.nanoTime() - startNs) / 1e6;
  }

  private static double measureClickMs(Page page, String clip) {
    Locator row = page.locator(".replay:has(.title:text-is('" + clip + "'))");
    row.waitFor();
    page.waitForCondition(
        () -> (boolean) page.locator("#video").evaluate("video => video.videoWidth > 0"));
    page.waitForTimeout(SAMPLE_INTERVAL_MS);
    double startMs = ((Number) row.evaluate(MEASURE_CLICK)).doubleValue();
    assertThat(page.textContent("#mode")).isEqualTo("Replay");
    page.click("#back-to-live");
    return startMs;
  }

  private static void printSamples(String label, double[] samplesMs) {
    double[] sortedMs = Arrays.stream(samplesMs).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%-36s n=%d  first %6.1f  median %6.1f  max %6.1f ms%n",
        label,
        sortedMs.length,
        samplesMs[0],
        sortedMs[sortedMs.length / 2],
        sortedMs[sortedMs.length - 1]);
  }

  @Override
  public void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    if (outcome == Outcome.FULL) {
      fullSegments.add(segment);
    }
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    listedClips.add(clip.name());
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
    if (index == 0) {
      clipStartTimesNs.add(System.nanoTime());
    }
  }
}
