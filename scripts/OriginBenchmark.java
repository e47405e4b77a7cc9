import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.gareplay.server.runtime.PublisherClient;

/**
 * Times the origin's endpoints, commands and recovery on three real processes.
 *
 * <p>Usage: {@code java -cp 'target/launcher/lib/*' scripts/OriginBenchmark.java SEGMENTS CLIPS}.
 * It needs 3 MB of temporary space per segment; a three-hour match has 5400.
 */
public final class OriginBenchmark {
  private static final String LAUNCHER =
      Path.of("target/launcher/bin/gareplay").toAbsolutePath().toString();

  private interface Action {
    void run(int index) throws Exception;
  }

  private final Path directory = Files.createTempDirectory("gareplay-benchmark");
  private final KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process[] processes = new Process[3];
  private final Recording recording = BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 4, 30);
  private final VenueFile venue;

  private OriginBenchmark() throws IOException {
    List<VenueFile.Node> nodes = new ArrayList<>();
    for (int id = 0; id < 4; id++) {
      try (ServerSocket messagePort = new ServerSocket(0);
          ServerSocket httpPort = new ServerSocket(0)) {
        nodes.add(
            new VenueFile.Node("127.0.0.1", messagePort.getLocalPort(), httpPort.getLocalPort()));
      }
    }
    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            nodes.subList(0, 3),
            nodes.subList(3, 4),
            List.of(new VenueFile.Block(0, 0, 0)));
    venue.writeFile(directory.resolve("venue.json"));
    KeyGenerator.generateKeys(keys.path(), List.of());
  }

  public static void main(String[] arguments) throws Exception {
    OriginBenchmark benchmark = new OriginBenchmark();
    try {
      benchmark.measureAction(
          "first start until healthy", 1, index -> benchmark.startReplicas(0, 1, 2));
      benchmark.fillMatch(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
      benchmark.measurePublishLag();
      benchmark.measureEndpoints();
      benchmark.measureRecovery();
    } finally {
      for (Process process : benchmark.processes) {
        process.destroyForcibly().waitFor();
      }
      deleteDirectory(benchmark.directory);
    }
  }

  private void fillMatch(int segmentCount, int clipCount) throws Exception {
    List<CaptureChunk> segments = recording.getWholeSegments();
    try (PublisherClient publisher = startPublisher("live")) {
      measureAction(
          "publish lag, whole segment, 4 Mbit/s",
          segmentCount,
          index -> publishChunk(publisher, segments.get(index % segments.size())));
    }
    measureAction(
        "POST clips",
        clipCount,
        index ->
            sendRequest(
                index,
                "POST clips",
                "{\"stream\":\"live\",\"name\":\"c%d\",\"first\":%d,\"last\":%d}"
                    .formatted(index, index % (segmentCount - 4), index % (segmentCount - 4) + 4)
                    .getBytes(StandardCharsets.UTF_8)));
  }

  private void measurePublishLag() throws Exception {
    CaptureChunk segment =
        BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 12, 1).getWholeSegments().get(0);
    try (PublisherClient publisher = startPublisher("fast")) {
      measureAction(
          "publish lag, whole segment, 12 Mbit/s", 100, index -> publishChunk(publisher, segment));
    }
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
            "GET clips",
            "GET clips?limit=500",
            "GET clips?state=pending",
            "GET clips/c%d",
            "GET clips/c%d/thumbnail",
            "GET clips/c0/thumbnail",
            "GET clips/c%d/preview",
            "POST clips/c%d/withdraw",
            "POST streams/fast/stop",
            "POST keys/rotate")) {
      measureAction(route, 20, index -> sendRequest(index, route.formatted(index), new byte[0]));
    }
    for (int segmentCount : List.of(3, 30)) {
      byte[] file = new Recording(recording.format(), recording.segments().subList(0, segmentCount)).toMp4();
      measureAction(
          "POST uploads, " + 2 * segmentCount + " s",
          3,
          index -> sendRequest(index, "POST uploads", file));
    }
    for (String command :
        List.of(
            "clip cut",
            "clip list",
            "clip withdraw c0",
            "stream list",
            "rotate-key",
            "publish --built-in --segments 1")) {
      measureAction(
          command,
          3,
          index -> {
            if (startCommand(command).waitFor() != 0) {
              throw new IOException(command + " failed");
            }
          });
    }
  }

  private void measureRecovery() throws Exception {
    try (PublisherClient publisher = startPublisher("failover")) {
      CaptureChunk segment = recording.getWholeSegments().get(0);
      publishChunk(publisher, segment);
      for (int run = 0; run < 3; run++) {
        int leaderId =
            Json.MAPPER
                .readTree(sendRequest(0, "GET status", new byte[0]))
                .at("/replica/leader_id")
                .asInt();
        processes[leaderId].destroyForcibly();
        measureAction(
            "leader killed until the next publication",
            1,
            index -> publishChunk(publisher, segment));
        measureAction("restart of one replica until healthy", 1, index -> startReplicas(leaderId));
      }
    }
    measureAction("restart of all replicas until healthy", 3, index -> startReplicas(0, 1, 2));
    processes[0].destroyForcibly().waitFor();
    deleteDirectory(directory.resolve("origin-0"));
    measureAction("rebuild of an empty replica until healthy", 1, index -> startReplicas(0));
  }

  private PublisherClient startPublisher(String stream) throws IOException {
    return PublisherClient.start(
        venue, keys, stream, recording.format(), directory.resolve("spool-" + stream), manifest -> {});
  }

  private static void publishChunk(PublisherClient publisher, CaptureChunk chunk) throws IOException {
    publisher.addChunk(chunk, false);
    if (!publisher.awaitDrained(Duration.ofMinutes(1))) {
      throw new IOException("the segment was not acknowledged");
    }
  }

  private void startReplicas(int... ids) throws Exception {
    for (int id : ids) {
      if (processes[id] != null) {
        processes[id].destroyForcibly().waitFor();
      }
      processes[id] = startCommand("origin --id " + id + " --data origin-" + id);
    }
    for (int id : ids) {
      while (true) {
        try {
          sendRequest(id, "GET /healthz", new byte[0]);
          break;
        } catch (IOException e) {
          if (processes[id].waitFor(20, TimeUnit.MILLISECONDS)) {
            throw e;
          }
        }
      }
    }
  }

  /** The small heap shows that memory does not grow with the video. */
  private Process startCommand(String command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(LAUNCHER).directory(directory.toFile());
    builder.command().addAll(List.of(command.split(" ")));
    builder.environment().putIfAbsent("GAREPLAY_JAVA_OPTS", "-Xmx192m");
    builder.environment().putIfAbsent("GAREPLAY_LOG_LEVEL", "error");
    return builder
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private byte[] sendRequest(int index, String route, byte[] body)
      throws IOException, InterruptedException {
    String[] parts = route.split(" ");
    URI uri =
        venue
            .origins()
            .get(index % 3)
            .getHttpAddress()
            .toHttpUri()
            .resolve("/api/v1/")
            .resolve(parts[1]);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + keys.readToken(Role.ADMIN))
            .method(parts[0], HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() >= 300) {
      throw new IOException(route + ": " + new String(response.body(), StandardCharsets.UTF_8));
    }
    return response.body();
  }

  private static void deleteDirectory(Path root) throws IOException {
    try (var paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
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
        "%-42s n=%-5d p50 %8.1f  p99 %8.1f  max %8.1f ms%n",
        name,
        count,
        durationsMs[count / 2],
        durationsMs[(int) Math.ceil(count * 0.99) - 1],
        durationsMs[count - 1]);
  }
}
