package org.gareplay.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.ResourceStack;

/**
 * Kills and restarts three real replicas that hold hours of 16 streams, while those go on. Then it
 * empties a follower's directory.
 *
 * <p>Usage: {@code benchmarks/run restart HOURS RENDITIONS}. It needs 3.4 GB of temporary space and
 * 580,000 inodes per hour.
 */
public final class RestartBenchmark {
  private static final int STREAM_COUNT = Directory.MAX_STREAM_COUNT;
  private static final int CLIP_COUNT = 2000;
  private static final int CHECKED_SEGMENT_COUNT = 200;
  private static final int REPEAT_COUNT = 3;
  private static final double MAX_RESTART_S = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final OriginProcesses origins;
  private final int lastNumber;
  private final StreamFormat format;
  private final List<Path> directories;
  private final AtomicIntegerArray savedCounts = new AtomicIntegerArray(STREAM_COUNT);
  private final AtomicInteger capturedCount = new AtomicInteger();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Report report = new Report();
  private int wrongSegmentCount;

  private RestartBenchmark(OriginProcesses origins, double hourCount, int renditionCount) {
    this.origins = origins;
    lastNumber = (int) (hourCount * 3_600_000 / LongMatchWriter.SEGMENT_MS);
    List<Integer> renditionKbps =
        IntStream.range(0, renditionCount).mapToObj(rendition -> 4000 - 400 * rendition).toList();
    format =
        new StreamFormat(LongMatchWriter.SEGMENT_MS, LongMatchWriter.SEGMENT_MS, renditionKbps);
    directories =
        IntStream.range(0, 3).mapToObj(id -> origins.directory.resolve("origin-" + id)).toList();
  }

  public static void main(String[] arguments) throws Exception {
    RestartBenchmark benchmark;
    try (OriginProcesses origins = new OriginProcesses("localhost")) {
      benchmark =
          new RestartBenchmark(
              origins, Double.parseDouble(arguments[0]), Integer.parseInt(arguments[1]));
      benchmark.createMatch();
      benchmark.measureRestarts();
    }
    System.exit(benchmark.report.hasMiss() ? 1 : 0);
  }

  private void createMatch() throws Exception {
    report.printCount("cores", Runtime.getRuntime().availableProcessors());
    origins.startReplicas(0, 1, 2);
    try (ResourceStack resources = new ResourceStack()) {
      List<PublisherClient> publishers = startPublishers(resources, "first-spool-");
      captureSegments(publishers);
      awaitSaved(1);
    }
    // The last deadline's entry follows the acknowledgement.
    Thread.sleep(1000);
    origins.stopReplicas();
    long startNs = System.nanoTime();
    new LongMatchWriter(directories, origins.keys.readSigningKey()).appendSegments(lastNumber);
    report.printCount("segments", (long) STREAM_COUNT * lastNumber);
    report.printFigure("writing them, s", getElapsedS(startNs));
    startNs = System.nanoTime();
    origins.startReplicas(0, 1, 2);
    report.printFigure("start of all three without a compacted log, s", getElapsedS(startNs));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A camera that fails makes awaitSaved time out.
  private void measureRestarts() throws Exception {
    ScheduledExecutorService cameras = Executors.newSingleThreadScheduledExecutor();
    try (ResourceStack resources = new ResourceStack()) {
      List<PublisherClient> publishers = startPublishers(resources, "spool-");
      cameras.scheduleAtFixedRate(
          () -> captureSegments(publishers), 0, LongMatchWriter.SEGMENT_MS, TimeUnit.MILLISECONDS);
      long startNs = System.nanoTime();
      cutClips();
      awaitCompaction();
      report.printFigure("compaction beside the live streams, s", getElapsedS(startNs));
      report.printFigure("log, MB", Files.size(directories.get(0).resolve("log")) / 1e6);
      report.printFigure("compacted log, MB", getCompactedBytes() / 3e6);
      for (int run = 0; run < REPEAT_COUNT; run++) {
        int leaderId = readStatus(0).path("leader_id").asInt();
        measureRestart("a follower", (leaderId + 1) % 3);
        measureRestart("the leader", leaderId);
        measureRestart("all three", 0, 1, 2);
      }
      measureCatchUp((readStatus(0).path("leader_id").asInt() + 1) % 3);
      cameras.shutdown();
      cameras.awaitTermination(1, TimeUnit.MINUTES);
      awaitSaved(capturedCount.get());
      report.checkCount("streams with lost or repeated segments", countWrongStreams(), 0);
      report.checkCount("wrong segments", wrongSegmentCount, 0);
    } finally {
      cameras.shutdownNow();
    }
  }

  private List<PublisherClient> startPublishers(ResourceStack resources, String spoolPrefix)
      throws IOException {
    List<PublisherClient> publishers = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      int streamIndex = index;
      publishers.add(
          resources.addResource(
              PublisherClient.start(
                  origins.venue,
                  origins.keys,
                  getStreamName(index),
                  format,
                  origins.directory.resolve(spoolPrefix + index),
                  manifest -> savedCounts.incrementAndGet(streamIndex))));
    }
    return publishers;
  }

  private static String getStreamName(int index) {
    return "camera-" + index;
  }

  private void captureSegments(List<PublisherClient> publishers) {
    int number = capturedCount.getAndIncrement();
    for (int index = 0; index < STREAM_COUNT; index++) {
      publishers
          .get(index)
          .addChunk(
              LongMatchWriter.createChunk(getStreamName(index), number, format.getRenditionCount()),
              false);
    }
  }

  private void awaitSaved(int expectedCount) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (IntStream.range(0, STREAM_COUNT)
        .anyMatch(index -> savedCounts.get(index) < expectedCount)) {
      if (getElapsedS(startNs) > TIMEOUT.toSeconds()) {
        throw new IOException("saved segments are " + savedCounts + ", expected " + expectedCount);
      }
      Thread.sleep(10);
    }
  }

  /** Their entries have no summary, so each restart reads them from the log. */
  private void cutClips() throws IOException, InterruptedException {
    for (int index = 0; index < CLIP_COUNT; index++) {
      int first = random.nextInt(1, lastNumber - 50);
      String cut =
          "{\"stream\":\"%s\",\"first\":%d,\"last\":%d}"
              .formatted(getStreamName(index % STREAM_COUNT), first, first + 49);
      origins.sendRequest(index, "POST clips", cut.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** The live streams fill a block only every few seconds, so a quiet second ends the backlog. */
  private void awaitCompaction() throws InterruptedException {
    long previousBytes;
    do {
      previousBytes = getCompactedBytes();
      Thread.sleep(1000);
    } while (getCompactedBytes() > previousBytes);
  }

  private long getCompactedBytes() {
    return directories.stream()
        .mapToLong(directory -> directory.resolve("compacted-log").toFile().length())
        .sum();
  }

  /** Times from the kill until each replica has served an old segment, and new video is saved. */
  private void measureRestart(String subject, int... ids) throws Exception {
    awaitSaved(capturedCount.get());
    long startNs = System.nanoTime();
    int previousCount = capturedCount.get();
    origins.startReplicas(ids);
    for (int id : ids) {
      checkOldSegment(id);
    }
    report.printFigure("restart of " + subject + " until old video, s", getElapsedS(startNs));
    awaitSaved(previousCount + 1);
    report.checkLimit(
        "restart of " + subject + " until new video, s", getElapsedS(startNs), MAX_RESTART_S);
    for (int count = 0; count < CHECKED_SEGMENT_COUNT; count++) {
      checkOldSegment(ids[count % ids.length]);
    }
  }

  private JsonNode readStatus(int id) throws IOException, InterruptedException {
    return Json.MAPPER.readTree(origins.sendRequest(id, "GET status", new byte[0])).path("replica");
  }

  /** Times from a start on an empty directory until the replica has every entry and file. */
  private void measureCatchUp(int id) throws Exception {
    origins.processes[id].destroyForcibly().waitFor();
    Files.move(directories.get(id), origins.directory.resolve("replaced"));
    long startNs = System.nanoTime();
    origins.startReplicas(id);
    while (readStatus(id).path("missing_file_count").asInt() > 0) {
      Thread.sleep(100);
    }
    report.printFigure("catch-up of an empty follower, s", getElapsedS(startNs));
    for (int count = 0; count < CHECKED_SEGMENT_COUNT; count++) {
      checkOldSegment(id);
    }
  }

  private void checkOldSegment(int id) throws IOException, InterruptedException {
    String stream = getStreamName(random.nextInt(STREAM_COUNT));
    int number = random.nextInt(lastNumber + 1);
    byte[] bytes =
        origins.sendRequest(id, "GET streams/" + stream + "/segments/" + number, new byte[0]);
    wrongSegmentCount +=
        Arrays.equals(bytes, LongMatchWriter.createPayload(stream, number)) ? 0 : 1;
  }

  private long countWrongStreams() throws IOException, InterruptedException {
    long expectedMs = (long) LongMatchWriter.SEGMENT_MS * (lastNumber + capturedCount.get());
    return STREAM_COUNT
        - Json.MAPPER
            .readTree(origins.sendRequest(0, "GET streams", new byte[0]))
            .findValues("duration_ms")
            .stream()
            .filter(duration -> duration.asLong() == expectedMs)
            .count();
  }

  private static double getElapsedS(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }
}
