package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;

/**
 * The processes of a run on one host, whose network namespace must be private, and their faults.
 */
final class Deployment implements AutoCloseable {
  private static final int TIMEOUT_S = 120;
  private static final int MIN_EDGE_CORE_COUNT = 4;

  /** A host name, unlike a loopback address, makes all connections use TLS. */
  private static final List<String> HOSTS = List.of("localhost");

  /** An origin replica or an edge. {@code role} is its command. */
  record Server(String role, int id) {
    String getName() {
      return role + "-" + id;
    }
  }

  final CrowdVenue venue;
  private final Path binDirectory;
  private final Map<String, Process> processesByName = new ConcurrentSkipListMap<>();

  /** {@code binDirectory} has the launchers {@code gareplay} and {@code crowd}. */
  Deployment(Path binDirectory, List<VenueFile.Block> blocks) throws IOException {
    this.binDirectory = binDirectory.toAbsolutePath();
    venue =
        CrowdVenue.createVenue(Files.createTempDirectory("gareplay-crowd"), blocks, HOSTS, HOSTS);
  }

  private VenueFile.Node getNode(Server server) {
    return (server.role.equals("origin") ? venue.file.origins() : venue.file.edges())
        .get(server.id);
  }

  /** Returns once all {@code servers} are healthy. */
  void startServers(List<Server> servers) throws Exception {
    for (Server server : servers) {
      startServer(server);
    }
    for (Server server : servers) {
      requireCondition(
          server.getName(), () -> venue.fetchResource(getNode(server), "/healthz") != null);
    }
  }

  void startServer(Server server) throws IOException {
    // A firewall finds the server's sockets by their group, whose number is its port.
    String command = "setpriv --keep-groups --regid " + getNode(server).port();
    ProcessBuilder builder = new ProcessBuilder(command.split(" ", -1));
    builder.command().add(binDirectory.resolve("gareplay").toString());
    builder.command().addAll(List.of(server.role, "--id", Integer.toString(server.id)));
    if (server.role.equals("origin")) {
      builder.command().addAll(List.of("--data", server.getName()));
    } else {
      limitCoreCount(builder);
    }
    builder.environment().putIfAbsent("GAREPLAY_LOG_LEVEL", "error");
    startProcess(server.getName(), builder.redirectOutput(ProcessBuilder.Redirect.DISCARD));
  }

  /** Keeps each of many processes from sizing its thread pools as if it had the whole machine. */
  private void limitCoreCount(ProcessBuilder builder) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int share = Math.max(MIN_EDGE_CORE_COUNT, coreCount / venue.file.edges().size());
    builder
        .environment()
        .merge(
            "GAREPLAY_JAVA_OPTS",
            "-XX:ActiveProcessorCount=" + Math.min(coreCount, share),
            (given, own) -> own + " " + given);
  }

  /** Starts a {@link CrowdCommand}, which ends by itself. */
  Process startGenerator(String name, String arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(binDirectory.resolve("crowd").toString());
    builder.command().addAll(List.of(arguments.split(" ", -1)));
    limitCoreCount(builder);
    return startProcess(name, builder);
  }

  private Process startProcess(String name, ProcessBuilder builder) throws IOException {
    builder.directory(venue.directory.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT);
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
            .replace("PORT", Integer.toString(getNode(server).port())));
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

  /** Throws if a process has failed that no fault has killed. */
  void checkProcesses() throws IOException {
    for (Map.Entry<String, Process> entry : processesByName.entrySet()) {
      if (!entry.getValue().isAlive() && entry.getValue().exitValue() != 0) {
        throw new IOException(entry.getKey() + " exited with " + entry.getValue().exitValue());
      }
    }
  }

  void requireCondition(String description, Callable<Boolean> condition) throws Exception {
    long deadlineUs = ServerClock.getNowUs() + 1_000_000L * TIMEOUT_S;
    while (!condition.call()) {
      checkProcesses();
      if (ServerClock.getNowUs() > deadlineUs) {
        throw new IOException("timeout of " + TIMEOUT_S + " s while waiting for " + description);
      }
      Thread.sleep(100);
    }
  }

  @Override
  public void close() throws IOException {
    processesByName.values().forEach(Process::destroyForcibly);
    processesByName.values().forEach(process -> process.onExit().join());
    Directories.deleteRecursively(venue.directory);
  }
}
