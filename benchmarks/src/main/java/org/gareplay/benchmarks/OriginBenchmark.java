package org.gareplay.benchmarks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Json;

/**
 * Times the origin's endpoints, commands and recovery on three real processes.
 *
 * <p>Usage: {@code benchmarks/run origin SEGMENTS CLIPS}. It needs 0.4 MB of temporary space per
 * segment; a three-hour match has 54000.
 */
public final class OriginBenchmark {
  private interface Action {
    void run(int index) throws Exception;
  }

  private final Recording recording =
      BuiltInCamera.createRecording(
          BuiltInCamera.View.MAIN, new StreamFormat(200, 2000, List.of(4000)), 300);
  private final OriginProcesses origins;

  private OriginBenchmark(OriginProcesses origins) {
    this.origins = origins;
  }

  public static void main(String[] arguments) throws Exception {
    try (OriginProcesses origins = new OriginProcesses("127.0.0.1")) {
      OriginBenchmark benchmark = new OriginBenchmark(origins);
      benchmark.measureAction(
          "first start until healthy", 1, index -> origins.startReplicas(0, 1, 2));
      benchmark.fillMatch(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
      benchmark.measureEndpoints();
      benchmark.measureFanRequests();
      benchmark.measureCommands();
      benchmark.measureRecovery();
      benchmark.measureBackup();
    }
  }

  private void fillMatch(int segmentCount, int clipCount) throws Exception {
    List<CaptureChunk> segments = recording.getWholeSegments();
    try (PublisherClient publisher = startPublisher("live")) {
      measureAction(
          "save 2 s of video",
          segmentCount / 10,
          index ->
              publishChunks(publisher, segments.subList(index % 30 * 10, index % 30 * 10 + 10)));
    }
    long stepMs = (200L * segmentCount - 10_000) / clipCount;
    measureAction(
        "POST clips, in and out points",
        clipCount,
        index ->
            sendJson(
                index,
                "POST clips",
                "{'stream':'live','name':'c%d','in_ms':%d,'out_ms':%d}"
                    .formatted(index, index * stepMs, index * stepMs + 5000)));
  }

  private void measureEndpoints() throws Exception {
    for (String route :
        List.of(
            "GET /healthz",
            "GET /metrics",
            "GET status",
            "GET streams",
            "GET streams/live/segments?limit=500",
            "GET streams/live/segments/%d",
            "GET streams/live/preview?in_ms=%d&out_ms=10000",
            "GET streams/live/preview?in_ms=%d&out_ms=64000",
            "GET clips",
            "GET clips?limit=500",
            "GET clips?state=pending",
            "GET clips?rank=pinned",
            "GET clips/c%d",
            "GET clips/c%d/thumbnail",
            "GET clips/c0/thumbnail",
            "GET clips/c%d/preview",
            "POST clips/c%d/withdraw",
            "POST keys/rotate")) {
      measureAction(
          route, 20, index -> origins.sendRequest(index, route.formatted(index), new byte[0]));
    }
    for (String route : List.of("PUT streams/live/title", "PUT clips/c30/title")) {
      measureAction(route, 20, index -> sendJson(index, route, "{'title':'Title " + index + "'}"));
    }
    measureAction(
        "POST clips/c30/pin, unpin",
        20,
        index -> sendJson(index, "POST clips/c30/" + (index % 2 == 0 ? "pin" : "unpin"), ""));
    for (int seconds : List.of(6, 60)) {
      byte[] file =
          new Recording(recording.format(), recording.segments().subList(0, 5 * seconds)).toMp4();
      measureAction(
          "POST uploads, " + seconds + " s",
          3,
          index -> origins.sendRequest(index, "POST uploads", file));
    }
  }

  /** Each request has a ticket of its own, so that no rate limit applies. */
  private void measureFanRequests() throws Exception {
    byte[] cut = "{\"stream\":\"live\",\"last_seconds\":10}".getBytes(StandardCharsets.UTF_8);
    measureAction(
        "POST clips, a fan's merged cut",
        3000,
        index -> origins.sendRequest(index, "POST clips", origins.issueTicket(index), cut));
    String fan = origins.issueTicket(3000);
    String feed =
        Json.MAPPER
            .readTree(origins.sendRequest(0, "POST feeds", fan, new byte[0]))
            .path("name")
            .asText();
    measureAction(
        "POST feeds/NAME/resume",
        9,
        index -> origins.sendRequest(index, "POST feeds/" + feed + "/resume", fan, new byte[0]));
  }

  private void measureCommands() throws Exception {
    for (String command :
        List.of(
            "clip cut --in-ms 100 --out-ms 60000",
            "clip list",
            "clip rename c30 Goal",
            "clip pin c30",
            "clip withdraw c0",
            "stream list",
            "stream rename live Main",
            "rotate-key",
            "publish --built-in --segments 1")) {
      measureAction(command, 3, index -> runCommand(command));
    }
  }

  private void measureBackup() throws Exception {
    measureAction("stop of all replicas", 1, index -> origins.stopReplicas());
    for (String command :
        List.of(
            "match backup --data origin-0 backup",
            "match verify backup",
            "match new origin-0",
            "match restore backup --data origin-0")) {
      measureAction(command, 1, index -> runCommand(command));
    }
  }

  private void runCommand(String command) throws IOException, InterruptedException {
    if (origins.startCommand(command).waitFor() != 0) {
      throw new IOException(command + " failed");
    }
  }

  private void measureRecovery() throws Exception {
    try (PublisherClient publisher = startPublisher("failover")) {
      List<CaptureChunk> segment = recording.getWholeSegments().subList(0, 1);
      publishChunks(publisher, segment);
      for (int run = 0; run < 3; run++) {
        int leaderId =
            Json.MAPPER
                .readTree(origins.sendRequest(0, "GET status", new byte[0]))
                .at("/replica/leader_id")
                .asInt();
        origins.processes[leaderId].destroyForcibly();
        measureAction(
            "leader killed until the next publication",
            1,
            index -> publishChunks(publisher, segment));
        Thread.sleep(1000);
        measureAction(
            "restart of a second one until the next publication",
            1,
            index -> {
              origins.startReplicas((leaderId + 1) % 3);
              publishChunks(publisher, segment);
            });
        measureAction(
            "restart of one replica until healthy", 1, index -> origins.startReplicas(leaderId));
      }
    }
    measureAction(
        "restart of all replicas until healthy", 3, index -> origins.startReplicas(0, 1, 2));
    origins.processes[0].destroyForcibly().waitFor();
    Directories.deleteRecursively(origins.directory.resolve("origin-0"));
    measureAction(
        "rebuild of an empty replica until healthy", 1, index -> origins.startReplicas(0));
  }

  private PublisherClient startPublisher(String stream) throws IOException {
    return PublisherClient.start(
        origins.venue,
        origins.keys,
        stream,
        recording.format(),
        origins.directory.resolve("spool-" + stream),
        manifest -> {});
  }

  private static void publishChunks(PublisherClient publisher, List<CaptureChunk> chunks)
      throws IOException {
    chunks.forEach(chunk -> publisher.addChunk(chunk, false));
    if (!publisher.awaitDrained(Duration.ofMinutes(1))) {
      throw new IOException("the segment was not acknowledged");
    }
  }

  /** Sends {@code json}, in which apostrophes stand for quotation marks. */
  private void sendJson(int index, String route, String json)
      throws IOException, InterruptedException {
    origins.sendRequest(index, route, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  private void measureAction(String name, int count, Action action) throws Exception {
    double[] durationsMs = new double[count];
    for (int index = 0; index < count; index++) {
      long startNs = System.nanoTime();
      action.run(index);
      durationsMs[index] = (System.nanoTime() - startNs) / 1e6;
    }
    Arrays.sort(durationsMs);
    System.out.printf(
        Locale.ROOT,
        "%-52s n=%-5d p50 %8.1f  p99 %8.1f  max %8.1f ms%n",
        name,
        count,
        durationsMs[count / 2],
        durationsMs[(int) Math.ceil(count * 0.99) - 1],
        durationsMs[count - 1]);
  }
}
