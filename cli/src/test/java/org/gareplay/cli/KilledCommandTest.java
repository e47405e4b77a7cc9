package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.cli.TestDeployment.runPlainCommand;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.state.StoredMatch;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.transport.KeyDirectory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Has strace stop a command at each change of a directory, and copies the files that a kill would
 * leave. Then it repeats the command on each copy. The venue has one revocation and two segments.
 */
@Timeout(300)
class KilledCommandTest {
  private static final String SYSTEM_CALLS = "/^(rename|unlink|mkdir|rmdir)";
  private static final Pattern STOP_LINE = Pattern.compile("(\\d+) +--- (stopped by )?SIGSTOP.*");

  @TempDir static Path venue;
  @TempDir Path trials;
  private static TestDeployment deployment;

  @BeforeAll
  static void createMatch() throws Exception {
    deployment = new TestDeployment(venue);
    Path tickets = venue.resolve("season.csv");
    deployment.runCommand("keygen", "--tickets=" + tickets, "--tickets-per-block=1");
    Files.writeString(venue.resolve("seats.csv"), "block,seat\n0,5\n");
    try (OriginServer server = deployment.startOrigin(venue.resolve("data"))) {
      deployment.runCommand("ticket", "revoke", "--seats=" + tickets);
      deployment.runCommand("publish", "--built-in", "--segment-ms=200", "--segments=2");
      assertThat(server.getReplica().getStatus().segmentCount()).isEqualTo(2);
    }
    assertThat(runPlainCommand(createBackupArguments(venue, "backup")).error()).isEmpty();
  }

  @Test
  void shouldCarryRevocationsThroughAKilledMatchNew() throws Exception {
    runTrials(
        directory -> {},
        directory -> new String[] {"match", "new", directory + "/data"},
        directory -> {
          if (isAcceptedByServers(directory.resolve("data"))) {
            assertHasRevocation(directory.resolve("data"));
          }
          // The names of retired directories must differ, also within one second.
          for (Path retired : listRetiredDirectories(directory)) {
            Files.move(retired, Path.of(retired + "-killed"));
          }
          assertThat(runPlainCommand("match", "new", directory + "/data").error()).isEmpty();
          assertThat(directory.resolve("data/log")).doesNotExist();
          assertThat(isAcceptedByServers(directory.resolve("data"))).isTrue();
          assertHasRevocation(directory.resolve("data"));
          assertThat(listRetiredDirectories(directory))
              .filteredOn(retired -> Files.exists(retired.resolve("log")))
              .singleElement()
              .satisfies(KilledCommandTest::assertHasMatch);
        });
  }

  @Test
  void shouldRepeatAKilledRestore() throws Exception {
    Function<Path, String[]> arguments =
        directory ->
            new String[] {
              "match",
              "restore",
              getKeysOption(),
              "--data=" + directory + "/data",
              venue + "/backup"
            };
    runTrials(
        directory -> runPlainCommand("match", "new", directory + "/data"),
        arguments,
        directory -> {
          Path data = directory.resolve("data");
          if (Files.exists(data.resolve("restored")) && isAcceptedByServers(data)) {
            assertHasMatch(data);
          } else {
            assertThat(runPlainCommand(arguments.apply(directory)).error())
                .doesNotContain("gareplay match");
          }
          assertThat(isAcceptedByServers(data)).isTrue();
          assertHasMatch(data);
          assertThat(CarriedAccess.readFile(new ReadOnlyDisk(data)).seasonPhoneIds()).hasSize(1);
        });
  }

  @Test
  void shouldRepeatAKilledBackup() throws Exception {
    runTrials(
        directory -> {},
        directory -> createBackupArguments(directory, "copy"),
        directory -> {
          if (Files.notExists(directory.resolve("copy"))) {
            runPlainCommand(createBackupArguments(directory, "copy"));
          }
          assertThat(
                  runPlainCommand("match", "verify", getKeysOption(), directory + "/copy").output())
              .contains("\"segment_count\":2");
          assertHasMatch(directory.resolve("data"));
        });
  }

  @Test
  void shouldRepeatAKilledKeygen() throws Exception {
    Function<Path, String[]> arguments =
        directory ->
            new String[] {
              "keygen",
              "--venue=" + venue + "/venue.json",
              "--keys=" + directory + "/keys",
              "--tickets=" + directory + "/tickets.csv",
              "--seats=" + venue + "/seats.csv"
            };
    runTrials(
        directory -> {},
        arguments,
        directory -> {
          Files.deleteIfExists(directory.resolve("tickets.csv"));
          assertThat(runPlainCommand(arguments.apply(directory)).error()).isEmpty();
          assertThat(directory.resolve("keys/tls/localhost.crt")).exists();
          assertThat(Files.readAllLines(directory.resolve("tickets.csv"))).hasSize(2);
        });
  }

  @Test
  void shouldRepeatAKilledTicketIssue() throws Exception {
    Function<Path, String[]> arguments =
        directory ->
            new String[] {
              "ticket",
              "issue",
              "--venue=" + venue + "/venue.json",
              getKeysOption(),
              "--seats=" + venue + "/seats.csv",
              directory + "/tickets.csv"
            };
    try (OriginServer unused = deployment.startOrigin(trials.resolve("running"))) {
      runPlainCommand(arguments.apply(trials));
      runTrials(
          directory -> {},
          arguments,
          directory -> {
            if (Files.notExists(directory.resolve("tickets.csv"))) {
              runPlainCommand(arguments.apply(directory));
            }
            assertThat(directory.resolve("tickets.csv"))
                .hasSameBinaryContentAs(trials.resolve("tickets.csv"));
          });
    }
  }

  private void runTrials(
      ThrowingConsumer<Path> preparation,
      Function<Path, String[]> arguments,
      ThrowingConsumer<Path> check)
      throws Exception {
    Path directory = Files.createDirectory(trials.resolve("command"));
    copyDirectory(venue.resolve("data"), directory.resolve("data"));
    preparation.accept(directory);
    Process strace = startTracedCommand(arguments.apply(directory));
    List<Path> copies = new ArrayList<>();
    try (BufferedReader trace = strace.errorReader()) {
      String signalledThread = "";
      for (String line = trace.readLine(); line != null; line = trace.readLine()) {
        Matcher stop = STOP_LINE.matcher(line);
        if (stop.matches() && stop.group(2) == null) {
          signalledThread = stop.group(1);
        } else if (stop.matches() && stop.group(1).equals(signalledThread)) {
          copies.add(trials.resolve("kill-" + copies.size()));
          copyDirectory(directory, copies.get(copies.size() - 1));
          new ProcessBuilder("bash", "-c", "kill -CONT " + signalledThread).start().waitFor();
          signalledThread = "";
        }
      }
      assertThat(strace.waitFor()).isZero();
    } finally {
      strace.descendants().forEach(ProcessHandle::destroyForcibly);
    }
    assertThat(copies).hasSizeGreaterThan(2).allSatisfy(check);
  }

  private static Process startTracedCommand(String[] arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "strace",
                "--follow-forks",
                "--output=|cat >&2",
                "--trace=" + SYSTEM_CALLS,
                "--inject=" + SYSTEM_CALLS + ":signal=STOP",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "--class-path",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static String[] createBackupArguments(Path directory, String name) {
    return new String[] {
      "match", "backup", getKeysOption(), "--data=" + directory + "/data", directory + "/" + name
    };
  }

  private static String getKeysOption() {
    return "--keys=" + venue.resolve("keys");
  }

  /** Opening a directory creates it, as a server's start does, and leaves no lock file. */
  private static boolean isAcceptedByServers(Path data) throws IOException {
    boolean hasLock = Files.exists(data.resolve(FileDisk.LOCK_FILE));
    try {
      new FileDisk(data).close();
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining("run it again");
      return false;
    }
    if (!hasLock) {
      Files.delete(data.resolve(FileDisk.LOCK_FILE));
    }
    return true;
  }

  private static void assertHasRevocation(Path data) {
    assertThat(CarriedAccess.collectRestrictions(new ReadOnlyDisk(data)).seasonPhoneIds())
        .hasSize(1);
  }

  private static void assertHasMatch(Path data) throws IOException {
    StoredMatch match =
        new StoredMatch(data, new KeyDirectory(venue.resolve("keys")).readSigningKey());
    assertThat(match.listBlobs())
        .hasSize(2)
        .allMatch(blob -> Files.exists(data.resolve(blob.getFileName())));
  }

  private static List<Path> listRetiredDirectories(Path directory) throws IOException {
    return Directories.listEntries(directory).stream()
        .filter(entry -> entry.getFileName().toString().startsWith("data.until-"))
        .toList();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
