package org.gareplay.android;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.rules.TemporaryFolder;

/**
 * A venue of {@code gareplay} processes that use TLS: an origin, an edge and a camera. It needs the
 * network namespace of {@code src/test/bin/java}.
 */
final class TestVenue extends TemporaryFolder {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<Process> processes = new ArrayList<>();

  @Override
  protected void before() throws Throwable {
    assertThat(System.getenv("GAREPLAY_IN_NAMESPACES")).as("run through Maven").isNotNull();
    super.before();
    Files.writeString(
        resolveFile("venue.json"),
        """
        {"version": 1,
         "radio": {"width_mhz": 20, "max_rate_mbps": 54, "max_power_dbm": 15,
                   "rate_control": false, "power_control": false, "rssi": false},
         "tower": {"edges_per_sector": 1, "sector_mbps": 100, "sector_downloader_limit": 25},
         "origins": [{"host": "192.0.2.1", "port": 7100, "http_port": 8100}],
         "edges": [{"host": "192.0.2.1", "port": 7200, "http_port": 8200}],
         "blocks": [{"x_m": 0, "y_m": 0, "sector": 0}]}
        """);
    runCommand("keygen", "--tickets", "tickets.csv");
    startCommand("origin", "--id", "0", "--data", "origin");
    startCommand("edge", "--id", "0");
    startCommand("publish", "--built-in");
  }

  @Override
  protected void after() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    super.after();
  }

  String createLink() throws IOException, InterruptedException {
    return runCommand("link", readTicket(0)).strip();
  }

  /** Starts a second phone, which is willing to be a head. */
  Process startPhone(String interfaceName) throws IOException {
    String radio = "multicast://239.255.42.1:7300?interface=" + interfaceName;
    return startCommand("phone", "--radio", radio, "--ticket", readTicket(1), "--cache", "cache");
  }

  /** Returns the hash of each segment that the origin has saved. */
  List<String> readPublishedHashes() throws IOException {
    String output = Files.readString(resolveFile("publish.out"));
    List<String> hashes = new ArrayList<>();
    for (String line : output.substring(0, output.lastIndexOf('\n') + 1).lines().toList()) {
      hashes.add(JSON.readTree(line).get("sha256").textValue());
    }
    return hashes;
  }

  private String readTicket(int index) throws IOException {
    return Files.readAllLines(resolveFile("tickets.csv")).get(index + 1).replaceAll(".*,", "");
  }

  private String runCommand(String... words) throws IOException, InterruptedException {
    assertThat(startCommand(words).waitFor()).as("exit code of %s", words[0]).isZero();
    return Files.readString(resolveFile(words[0] + ".out"));
  }

  private Process startCommand(String... words) throws IOException {
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.contains("robolectric") && !entry.contains("slf4j-jdk14"))
            .collect(Collectors.joining(File.pathSeparator));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", classPath));
    command.add("org.gareplay.cli.Main");
    command.addAll(List.of(words));
    Process process =
        new ProcessBuilder(command)
            .directory(getRoot())
            .redirectOutput(resolveFile(words[0] + ".out").toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    processes.add(process);
    return process;
  }

  private Path resolveFile(String name) {
    return getRoot().toPath().resolve(name);
  }
}
