package org.gareplay.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.Json;

/**
 * Fans each send 10 s of 1080p at 12 Mbit/s to the first of three origin processes, over TLS, while
 * a camera is live. No fan repeats a request. Exits with 1 if a target is missed.
 *
 * <p>Usage: {@code benchmarks/run uploads COUNT SECONDS}. It needs 50 MB of temporary space per
 * fan.
 */
public final class UploadBenchmark {
  private static final double MAX_PREVIEW_DELAY_S = 60;
  private static final double MAX_APPROVAL_S = 10;
  private static final double MAX_LIVE_LAG_MS = 1000;
  private static final long TIMEOUT_S = 600;
  private static final int SEGMENT_MS = 200;
  private static final int RECORDING_MS = 10_000;
  private static final String RECORDING_COMMAND =
      "ffmpeg -v error -f lavfi -i testsrc2=s=1920x1080:r=30 -f lavfi -i sine -t 10"
          + " -preset ultrafast -b:v 12M -pix_fmt yuv420p recording.mp4";

  private final OriginProcesses origins;
  private final int fanCount;
  private final double spreadS;
  private final ScheduledExecutorService threads;
  private final List<Double> liveLagsMs = new CopyOnWriteArrayList<>();
  private final Report report = new Report();

  private UploadBenchmark(OriginProcesses origins, int fanCount, double spreadS) {
    this.origins = origins;
    this.fanCount = fanCount;
    this.spreadS = spreadS;
    threads = Executors.newScheduledThreadPool(fanCount + 1);
  }

  public static void main(String[] arguments) throws Exception {
    UploadBenchmark benchmark;
    try (OriginProcesses origins = new OriginProcesses("localhost")) {
      benchmark =
          new UploadBenchmark(
              origins, Integer.parseInt(arguments[0]), Double.parseDouble(arguments[1]));
      try {
        benchmark.runBenchmark();
      } finally {
        benchmark.threads.shutdownNow();
      }
    }
    System.exit(benchmark.report.hasMiss() ? 1 : 0);
  }

  private void runBenchmark() throws Exception {
    byte[] recording = createRecording();
    origins.startReplicas(0, 1, 2);
    System.out.printf(
        Locale.ROOT,
        "%d recordings of %.1f MB in %.0f s, on %d cores%n",
        fanCount,
        recording.length / 1e6,
        spreadS,
        Runtime.getRuntime().availableProcessors());
    try (PublisherClient camera = startCamera()) {
      Thread.sleep(10_000);
      printLiveLag("before the uploads");
      long startNs = System.nanoTime();
      List<Future<Double>> transfers = new ArrayList<>();
      for (int index = 0; index < fanCount; index++) {
        String ticket = origins.issueTicket(index);
        long delayMs = (long) (1000 * spreadS * index / fanCount);
        transfers.add(
            threads.schedule(() -> sendUpload(ticket, recording), delayMs, TimeUnit.MILLISECONDS));
      }
      int storedCount = awaitTransfers(transfers);
      report.checkLimit("uploads that failed", fanCount - storedCount, 0);
      double busyApprovalS = measureApproval(startNs);
      awaitPendingCount(storedCount - 1, startNs);
      report.checkLimit(
          "last preview after the last fan, s",
          getElapsedS(startNs) - spreadS,
          MAX_PREVIEW_DELAY_S);
      report.checkLimit("approval to video during the rush, s", busyApprovalS, MAX_APPROVAL_S);
      report.checkLimit(
          "approval to video afterwards, s", measureApproval(startNs), MAX_APPROVAL_S);
      report.checkLimit(
          "longest live lag, ms", printLiveLag("during the uploads"), MAX_LIVE_LAG_MS);
      report.checkLimit("withheld live segments", camera.getWithheldCount(), 0);
    }
  }

  private byte[] createRecording() throws IOException, InterruptedException {
    ProcessBuilder ffmpeg = new ProcessBuilder(RECORDING_COMMAND.split(" ", -1));
    if (ffmpeg.directory(origins.directory.toFile()).inheritIO().start().waitFor() != 0) {
      throw new IOException(RECORDING_COMMAND + " failed");
    }
    return Files.readAllBytes(origins.directory.resolve("recording.mp4"));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A camera that fails has no lags to report.
  private PublisherClient startCamera() throws IOException {
    StreamFormat format = new StreamFormat(SEGMENT_MS, 1000, VideoFormat.createLadder(4000));
    List<CaptureChunk> group = IngestBenchmark.createGroupOfPictures(format);
    List<Long> capturesNs = new CopyOnWriteArrayList<>();
    AtomicInteger savedCount = new AtomicInteger();
    PublisherClient camera =
        PublisherClient.start(
            origins.venue,
            origins.keys,
            "live",
            format,
            origins.directory.resolve("spool"),
            manifest ->
                liveLagsMs.add(1000 * getElapsedS(capturesNs.get(savedCount.getAndIncrement()))));
    threads.scheduleAtFixedRate(
        () -> {
          capturesNs.add(System.nanoTime());
          camera.addChunk(group.get((capturesNs.size() - 1) % group.size()), false);
        },
        2000,
        SEGMENT_MS,
        TimeUnit.MILLISECONDS);
    return camera;
  }

  /** Sends the pieces of the fan page on a fast uplink, and returns the seconds until the last. */
  private double sendUpload(String ticket, byte[] recording) throws Exception {
    long startNs = System.nanoTime();
    String start = "{\"key\":\"goal\",\"size_bytes\":" + recording.length + "}";
    byte[] answer =
        origins.sendRequest(
            0, "POST uploads/start", ticket, start.getBytes(StandardCharsets.UTF_8));
    String route = "POST uploads/" + Json.MAPPER.readTree(answer).path("name").asText();
    int pieceBytes = AddPiece.MIN_UPLOAD_BYTES;
    for (int offset = 0; offset < recording.length; ) {
      int end = Math.min(recording.length, offset + pieceBytes);
      origins.sendRequest(
          0, route + "/data?offset=" + offset, ticket, Arrays.copyOfRange(recording, offset, end));
      offset = end;
      pieceBytes = Math.min(2 * pieceBytes, AddPiece.MAX_BYTES);
    }
    return getElapsedS(startNs);
  }

  private static int awaitTransfers(List<Future<Double>> transfers) throws InterruptedException {
    List<Double> durationsS = new ArrayList<>();
    for (Future<Double> transfer : transfers) {
      try {
        durationsS.add(transfer.get());
      } catch (ExecutionException e) {
        System.out.println(e.getCause());
      }
    }
    printQuantiles("first byte to durable, s", durationsS);
    return durationsS.size();
  }

  /** Returns the seconds from an approval until the clip's top rendition has been downloaded. */
  private double measureApproval(long rushStartNs) throws Exception {
    awaitPendingCount(1, rushStartNs);
    String path =
        "clips/" + callApi("GET clips?state=pending&limit=1").at("/clips/0/name").asText();
    long startNs = System.nanoTime();
    JsonNode clip;
    do {
      clip = callApi("POST " + path + "/approve");
    } while (clip.path("transcoding").asBoolean() && getElapsedS(startNs) < TIMEOUT_S);
    int videoBytes = origins.sendRequest(0, "GET " + path + "/preview", new byte[0]).length;
    // At half of the top rendition's bitrate, the video cannot be the preview.
    if (clip.path("duration_ms").asInt() != RECORDING_MS || videoBytes < 2000 * RECORDING_MS / 8) {
      throw new IOException(clip + " has " + videoBytes + " bytes");
    }
    return getElapsedS(startNs);
  }

  private void awaitPendingCount(int expectedCount, long startNs) throws Exception {
    while (callApi("GET clips?limit=1").path("pending_count").asInt() < expectedCount) {
      if (getElapsedS(startNs) > TIMEOUT_S) {
        throw new IOException(
            "fewer than " + expectedCount + " previews after " + TIMEOUT_S + " s");
      }
      Thread.sleep(200);
    }
  }

  private JsonNode callApi(String route) throws IOException, InterruptedException {
    return Json.MAPPER.readTree(origins.sendRequest(0, route, new byte[0]));
  }

  /** Returns the longest lag since the previous call. */
  private double printLiveLag(String period) {
    List<Double> lagsMs = List.copyOf(liveLagsMs);
    liveLagsMs.clear();
    return printQuantiles("live lag " + period + ", ms", lagsMs);
  }

  private static double printQuantiles(String name, List<Double> values) {
    double[] samples = values.stream().mapToDouble(Double::doubleValue).toArray();
    double maximum = Samples.computeQuantile(samples, 1);
    System.out.printf(
        Locale.ROOT,
        "%-40s p50 %7.1f  p99 %7.1f  max %7.1f%n",
        name,
        Samples.computeQuantile(samples, 0.5),
        Samples.computeQuantile(samples, 0.99),
        maximum);
    return maximum;
  }

  private static double getElapsedS(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }
}
