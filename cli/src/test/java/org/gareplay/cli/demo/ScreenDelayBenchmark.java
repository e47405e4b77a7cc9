package org.gareplay.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.player.FanServer;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.server.ingest.AudioChannels;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.CameraInput;
import org.gareplay.server.ingest.FfmpegCamera;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.ResourceStack;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures camera-to-screen delay through the publisher, three origin replicas, two edges and 100
 * phones on the emulated channel. It reads the capture time from the pixels of each frame that
 * Chromium presents for a member. Not part of the test suite; docs/fan-page.md has the command.
 */
class ScreenDelayBenchmark {
  private static final int WARM_UP_MS = 20_000;
  private static final int DURATION_MS = 60_000;

  private static final String SCENARIO =
      """
      {"duration_s": 300, "layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}]}
      """;

  /** A stall is one picture on screen for at least 150 ms. */
  private static final String MEASURE_DELAY =
      """
      (durationMs) => new Promise((resolve) => {
        const video = document.getElementById('video');
        const canvas = new OffscreenCanvas(16, 4).getContext('2d', { willReadFrequently: true });
        canvas.imageSmoothingEnabled = false;
        const delays = [];
        let stallCount = 0;
        let previous = null;
        const onFrame = (nowMs, { expectedDisplayTime, presentedFrames }) => {
          video.requestVideoFrameCallback(onFrame);
          const displayMs = Math.round(Date.now() + expectedDisplayTime - performance.now());
          canvas.drawImage(video, 0, 0, 16, 4);
          const pixels = canvas.getImageData(0, 0, 16, 1).data;
          let captureMs = 0;
          for (let bit = 0; bit < 16; bit++) captureMs |= (pixels[4 * bit] >> 7) << bit;
          // Frames that were presented without a callback are not part of a stall.
          const missedMs = previous ? (presentedFrames - previous.presentedFrames - 1) * 1000 / 30 : 0;
          if (captureMs === previous?.captureMs) {
            previous.presentedFrames = presentedFrames;
            return;
          }
          if (previous && displayMs - previous.displayMs - missedMs >= 150) stallCount++;
          previous = { captureMs, displayMs, presentedFrames };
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
            width: video.videoWidth,
          });
        }, durationMs);
      })
      """;

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void measureDelay(int segmentMs, @TempDir Path directory) throws Exception {
    try (ClockCamera source = new ClockCamera()) {
      measureInput(
          new CameraInput(source.getUrl(), null, false), segmentMs, "raw video", directory);
    }
  }

  /** Includes a camera's own encoding of 720p with sound, as the manual sets it for OBS. */
  @Test
  void measureRtmpDelay(@TempDir Path directory) throws Exception {
    String url;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      url = "rtmp://127.0.0.1:" + socket.getLocalPort() + "/live/key";
    }
    CameraInput input =
        new CameraInput(
            url,
            null,
            false,
            true,
            null,
            AudioChannels.FIRST_PAIR,
            CameraInput.DEFAULT_STALL_TIMEOUT);
    measureInput(input, 200, "RTMP", directory);
  }

  private static void measureInput(CameraInput input, int segmentMs, String label, Path directory)
      throws Exception {
    Scenario scenario = ScenarioParser.parseJson(SCENARIO, directory, List.of());
    VideoFormat defaults = VideoFormat.DEFAULT;
    StreamFormat stream =
        new StreamFormat(segmentMs, defaults.stream().gopMs(), defaults.stream().renditionKbps());
    VideoFormat format = new VideoFormat(defaults.width(), defaults.height(), stream);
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
                stream,
                directory.resolve("spool"),
                manifest -> {});
        FanServer server =
            FanServer.start(
                emulation.getLocalClient(),
                new FanServer.Options("127.0.0.1", 0, List.of(), "", "live", DutyLimits.DEFAULT));
        Camera camera = FfmpegCamera.open(input, format);
        ResourceStack sender = new ResourceStack()) {
      if (input.listen()) {
        sender.addResource(sender.addResource(new ClockCamera()).startRtmpSender(input.location()));
      }
      emulation.getLocalClient().setDutyLimits(new DutyLimits(false, 0, Long.MAX_VALUE));
      new Thread(() -> publishChunks(camera, publisher)).start();
      printDelay(label + ", " + segmentMs + " ms segments", "http://127.0.0.1:" + server.getPort());
    }
  }

  /** The thread prints a failure, which would otherwise show only as the page's timeout. */
  private static void publishChunks(Camera camera, PublisherClient publisher) {
    try {
      for (CaptureChunk chunk = camera.readChunk(); chunk != null; chunk = camera.readChunk()) {
        publisher.addChunk(chunk, /* endOfFeed= */ false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
