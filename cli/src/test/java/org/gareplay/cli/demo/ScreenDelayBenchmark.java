package org.gareplay.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.player.FanServer;
import org.gareplay.player.ScriptedClient;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.CameraInput;
import org.gareplay.server.ingest.FfmpegCamera;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.runtime.PublisherClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures camera-to-screen delay by reading the capture time from the pixels of every third
 * full-quality frame that Chromium presents. Not part of the test suite; docs/fan-page.md has the
 * command.
 */
class ScreenDelayBenchmark {
  private static final int PLAYOUT_DELAY_MS = 600;
  private static final int FULL_SEGMENT_WAIT_MS = 150;
  private static final int WARM_UP_MS = 10_000;
  private static final int DURATION_MS = 30_000;

  private static final String SCENARIO =
      """
      {"duration_s": 300, "layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}]}
      """;

  private static final String MEASURE_DELAY =
      """
      (durationMs) => new Promise((resolve) => {
        const video = document.getElementById('video');
        const canvas = new OffscreenCanvas(16, 4).getContext('2d', { willReadFrequently: true });
        canvas.imageSmoothingEnabled = false;
        const delays = [];
        let stallCount = 0;
        video.addEventListener('waiting', () => stallCount++);
        const onFrame = (nowMs, frame) => {
          video.requestVideoFrameCallback(onFrame);
          if (frame.presentedFrames % 3 !== 0 || !document.getElementById('quality').hidden) return;
          const displayMs = Math.round(Date.now() + frame.expectedDisplayTime - performance.now());
          canvas.drawImage(video, 0, 0, 16, 4);
          const pixels = canvas.getImageData(0, 0, 16, 1).data;
          let captureMs = 0;
          for (let bit = 0; bit < 16; bit++) captureMs |= (pixels[4 * bit] >> 7) << bit;
          delays.push((displayMs - captureMs) & 0xffff);
        };
        video.requestVideoFrameCallback(onFrame);
        setTimeout(() => {
          delays.sort((first, second) => first - second);
          const getPercentile = (share) => delays[Math.floor(share * (delays.length - 1))];
          resolve({
            p50_ms: getPercentile(0.5),
            p99_ms: getPercentile(0.99),
            stall_count: stallCount,
            frame_count: delays.length,
          });
        }, durationMs);
      })
      """;

  /** Replaces the network with its worst case: every third segment is key-only at its deadline. */
  @Test
  void measureHandOff() throws Exception {
    ScriptedClient client = new ScriptedClient();
    try (ClockCamera source = new ClockCamera();
        FanServer server = client.startServer(0);
        Camera camera =
            FfmpegCamera.open(new CameraInput(source.getUrl(), null, false), VideoFormat.DEFAULT)) {
      client.publishDirectory(PLAYOUT_DELAY_MS, false);
      new Thread(new FutureTask<>(() -> relaySegments(camera, client))).start();
      printDelay("hand-off", "http://127.0.0.1:" + server.getPort());
    }
  }

  /**
   * Runs the publisher, three origin replicas, two edges and 100 phones on the emulated channel.
   */
  @Test
  void measureWholeSystem(@TempDir Path directory) throws Exception {
    Scenario scenario =
        ScenarioParser.parseJson(
            SCENARIO, directory, List.of("playout_delay_ms=" + PLAYOUT_DELAY_MS));
    EmulationOptions options =
        new EmulationOptions(
            directory,
            EmulationOptions.DEFAULT_PHONES_PER_PROCESS,
            /* warmUp= */ false,
            /* interactive= */ true,
            null);
    try (Emulation emulation = Emulation.start(scenario, options);
        PublisherClient publisher =
            PublisherClient.start(
                emulation.getVenue(),
                emulation.getKeys(),
                "live",
                VideoFormat.DEFAULT.stream(),
                directory.resolve("spool"),
                manifest -> {});
        FanServer server =
            FanServer.start(
                emulation.getLocalClient(),
                new FanServer.Options("127.0.0.1", 0, List.of(), "", "live", DutyLimits.DEFAULT));
        ClockCamera source = new ClockCamera();
        Camera camera =
            FfmpegCamera.open(new CameraInput(source.getUrl(), null, false), VideoFormat.DEFAULT)) {
      new Thread(new FutureTask<>(() -> publishChunks(camera, publisher))).start();
      printDelay("whole system", "http://127.0.0.1:" + server.getPort());
    }
  }

  private static Void publishChunks(Camera camera, PublisherClient publisher) throws IOException {
    for (CaptureChunk capture = camera.readChunk(); capture != null; capture = camera.readChunk()) {
      publisher.addChunk(capture, /* endOfFeed= */ false);
    }
    return null;
  }

  private static int relaySegments(Camera camera, ScriptedClient client) throws IOException {
    List<LayerChunk> chunks = new ArrayList<>();
    int segmentCount = 0;
    for (CaptureChunk capture = camera.readChunk(); capture != null; capture = camera.readChunk()) {
      LayerChunk chunk = capture.renditions().get(0);
      chunks.add(chunk);
      if (chunk.endOfSegment()) {
        int number = segmentCount++;
        LayerChunk segment = Layers.mergeChunks(chunks);
        boolean full = number % 3 != 2;
        CompletableFuture.delayedExecutor(
                full ? FULL_SEGMENT_WAIT_MS : PLAYOUT_DELAY_MS, TimeUnit.MILLISECONDS)
            .execute(
                () -> client.playSegment(number, full ? Outcome.FULL : Outcome.KEY_ONLY, segment));
        chunks.clear();
      }
    }
    return segmentCount;
  }

  private static void printDelay(String label, String fanPageUrl) {
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(fanPageUrl);
      page.waitForCondition(() -> page.isHidden("#notice"));
      page.waitForTimeout(WARM_UP_MS);
      Map<?, ?> result = (Map<?, ?>) page.evaluate(MEASURE_DELAY, DURATION_MS);
      System.out.println("Camera to screen, " + label + ": " + result);
      assertThat((Integer) result.get("frame_count")).isPositive();
    }
  }
}
