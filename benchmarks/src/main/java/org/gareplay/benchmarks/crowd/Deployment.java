package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a run, and their faults. Only this class knows on which host they run: all on
 * this one, whose network namespace must be private.
 */
final class Deployment implements AutoCloseable {
  static final int ORIGIN_COUNT = 3;
  static final int EDGES_PER_SECTOR = 2;
  private static final int TIMEOUT_S = 120;
  private static final int MIN_EDGE_CORE_COUNT = 4;
  private static final int RING_COUNT = 5;

  /** A host name, unlike a loopback address, makes all connections use TLS. */
  private static final String HOST = "localhost";

  /** An origin replica or an edge. {@code role} is its command. */
  record Server(String role, int id) {
    String getName() {
      return role + "-" + id;
    }

    /** Each server runs in the group with this number, by which a firewall finds its sockets. */
    int getPort() {
      return (role.equals("origin") ? 7000 : 7100) + id;
    }
  }

  final Path directory = Files.createTempDirectory("gareplay-crowd");
  final KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
  final VenueFile venue;
  private final String launcher;
  private final HttpClient client;
  private final Map<String, Process> processesByName = new ConcurrentSkipListMap<>();

  /** {@code blocks} must be ordered by sector, and no sector may be larger than the first. */
  Deployment(String launcher, List<VenueFile.Block> blocks) throws IOException {
    this.launcher = Path.of(launcher).toAbsolutePath().toString();
    int sectorCount = blocks.get(blocks.size() - 1).sector() + 1;
    int blocksPerSector = (int) blocks.stream().filter(block -> block.sector() == 0).count();
    venue =
        new VenueFile(
            VenueFile.VERSION,
            new VenueFile.Radio(40, 54, 15),
            // 20 downloaders per block allow the maximum of five heads.
            new VenueFile.Tower(EDGES_PER_SECTOR, 10 * blocksPerSector, 20 * blocksPerSector),
            createNodes("origin", ORIGIN_COUNT),
            createNodes("edge", EDGES_PER_SECTOR * sectorCount),
            blocks);
    venue.writeFile(directory.resolve("venue.json"));
    KeyGenerator.generateKeys(keys.path(), List.of(HOST));
    client = keys.createHttpClient();
  }

  private static List<VenueFile.Node> createNodes(String role, int count) {
    return IntStream.range(0, count)
        .map(id -> new Server(role, id).getPort())
        .mapToObj(
            port ->
                new VenueFile.Node(
                    HOST, port, port + 1000, role.equals("origin") ? port + 2000 : 0))
        .toList();
  }

  /** Returns blocks of 6 by 7.5 m in rings. A small venue is an arc of a 40,000-seat bowl. */
  static List<VenueFile.Block> createBowl(int blockCount, int blocksPerSector) {
    double columnCount = Math.max(80, Math.ceil((double) blockCount / RING_COUNT));
    List<VenueFile.Block> blocks = new ArrayList<>();
    for (int block = 0; block < blockCount; block++) {
      int column = block / RING_COUNT;
      double angle = 2 * Math.PI * column / columnCount;
      double radiusM = 6 * columnCount / (2 * Math.PI) + 7.5 * (block % RING_COUNT + 0.5);
      blocks.add(
          new VenueFile.Block(
              radiusM * Math.cos(angle), radiusM * Math.sin(angle), block / blocksPerSector));
    }
    return blocks;
  }

  /** Returns once all {@code servers} are healthy. */
  void startServers(List<Server> servers) throws Exception {
    for (Server server : servers) {
      startServer(server);
    }
    for (Server server : servers) {
      VenueFile.Node node =
          (server.role.equals("origin") ? venue.origins() : venue.edges()).get(server.id);
      requireCondition(server.getName(), () -> fetchResource(node, "/healthz") != null);
    }
  }

  void startServer(Server server) throws IOException {
    String command = "setpriv --keep-groups --regid " + server.getPort();
    ProcessBuilder builder = new ProcessBuilder(command.split(" ", -1));
    builder.command().addAll(List.of(launcher, server.role, "--id", Integer.toString(server.id)));
    if (server.role.equals("origin")) {
      builder.command().addAll(List.of("--data", server.getName()));
    } else {
      builder
          .environment()
          .merge("GAREPLAY_JAVA_OPTS", formatCoreOption(), (given, own) -> own + " " + given);
    }
    builder.environment().putIfAbsent("GAREPLAY_LOG_LEVEL", "error");
    startProcess(server.getName(), builder.redirectOutput(ProcessBuilder.Redirect.DISCARD));
  }

  /** Keeps each of many processes from sizing its thread pools as if it had the whole machine. */
  private String formatCoreOption() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return "-XX:ActiveProcessorCount="
        + Math.min(coreCount, Math.max(MIN_EDGE_CORE_COUNT, coreCount / venue.edges().size()));
  }

  /** Starts a {@link CrowdWorker} for the blocks from {@code firstBlock} until {@code endBlock}. */
  Process startWorker(int firstBlock, int endBlock, int threadCount) throws IOException {
    return startProcess(
        "phones-" + firstBlock,
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseZGC",
            "-Xmx2g",
            formatCoreOption(),
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.machineId=00:00:00:00:00:01", // Loopback has no hardware address.
            "-Dslf4j.internal.verbosity=ERROR",
            "-cp",
            System.getProperty("java.class.path"),
            CrowdWorker.class.getName(),
            Integer.toString(firstBlock),
            Integer.toString(endBlock),
            Integer.toString(threadCount)));
  }

  private Process startProcess(String name, ProcessBuilder builder) throws IOException {
    builder.directory(directory.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT);
    Process process = builder.start();
    processesByName.put(name, process);
    return process;
  }

  void killServer(Server server) {
    Objects.requireNonNull(processesByName.remove(server.getName()))
        .destroyForcibly()
        .onExit()
        .join();
  }

  void setPaused(Server server, boolean paused) throws IOException, InterruptedException {
    long pid = Objects.requireNonNull(processesByName.get(server.getName())).pid();
    runCommand("bash", "-c", "kill -" + (paused ? "STOP " : "CONT ") + pid);
  }

  /** Silently drops the packets of all connections from and to {@code server}. */
  void cutOffServer(Server server) throws IOException, InterruptedException {
    runCommand(
        "nft",
        """
        table inet crowd {
          set flows { type inet_service . inet_service; flags dynamic; size 1000000; }
          chain sent {
            type filter hook output priority 0
            meta skgid PORT add @flows { tcp sport . tcp dport }
          }
          chain received {
            type filter hook input priority 0
            tcp dport PORT drop
            tcp sport . tcp dport @flows drop
            tcp dport . tcp sport @flows drop
          }
        }
        """
            .replace("PORT", Integer.toString(server.getPort())));
  }

  void healNetwork() throws IOException, InterruptedException {
    runCommand("nft", "delete table inet crowd");
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(command[0] + " exited with " + exitCode);
    }
  }

  /** Returns the CPU time of the running processes whose names start with {@code prefix}. */
  double getCpuTimeS(String prefix) {
    return processesByName.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .flatMap(entry -> entry.getValue().info().totalCpuDuration().stream())
        .mapToDouble(duration -> duration.toMillis() / 1e3)
        .sum();
  }

  /** Throws if a process has ended that no fault has killed. */
  void checkProcesses() throws IOException {
    for (Map.Entry<String, Process> entry : processesByName.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(entry.getKey() + " exited with " + entry.getValue().exitValue());
      }
    }
  }

  void requireCondition(String description, Callable<Boolean> condition) throws Exception {
    if (!waitUntil(condition)) {
      throw new IOException("timeout of " + TIMEOUT_S + " s while waiting for " + description);
    }
  }

  boolean waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineUs = ServerClock.getNowUs() + 1_000_000L * TIMEOUT_S;
    while (!condition.call()) {
      checkProcesses();
      if (ServerClock.getNowUs() > deadlineUs) {
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }

  OptionalInt findLeader() throws IOException, InterruptedException {
    for (int id = 0; id < ORIGIN_COUNT; id++) {
      byte[] status = fetchResource(venue.origins().get(id), "/api/v1/status");
      if (status != null
          && Json.MAPPER.readTree(status).at("/replica/role").asText().equals("LEADER")) {
        return OptionalInt.of(id);
      }
    }
    return OptionalInt.empty();
  }

  /** Returns null unless {@code node} answers with status 200. */
  byte @Nullable [] fetchResource(VenueFile.Node node, String path) throws InterruptedException {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(node.getHttpAddress().toHttpUri().resolve(path))
              .header("Authorization", "Bearer " + keys.readToken(Role.ADMIN))
              .timeout(Duration.ofSeconds(10))
              .build();
      HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
      return response.statusCode() == 200 ? response.body() : null;
    } catch (IOException e) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    processesByName.values().forEach(Process::destroyForcibly);
    processesByName.values().forEach(process -> process.onExit().join());
    Directories.deleteRecursively(directory);
  }
}
