package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.transport.KeyDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeygenCommandTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @Test
  void createsDistinctSecretsThatOnlyTheOwnerCanRead() throws IOException {
    assertThat(runKeygen("--host", "dashboard.example")).isZero();
    Map<Path, String> files = readKeyFiles();
    assertThat(files.values()).doesNotHaveDuplicates();
    assertThat(files).containsKey(directory.resolve("keys/tls/dashboard.example.key"));
    for (Path file : files.keySet()) {
      if (!file.toString().matches(".*\\.(crt|pub)")) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void secondRunAddsACertificateAndKeepsEveryFile() throws IOException {
    runKeygen("--host", "first.example");
    Map<Path, String> original = readKeyFiles();
    assertThat(runKeygen("--host", "first.example", "--host", "192.0.2.1")).isZero();
    assertThat(readKeyFiles()).containsAllEntriesOf(original).hasSize(original.size() + 2);
  }

  @Test
  void refusesToReplaceALostSigningKey() throws IOException {
    runKeygen();
    Files.delete(directory.resolve("keys/signing.key"));
    assertThat(runKeygen()).isEqualTo(2);
    assertThat(errors.toString())
        .contains("signing.pub exists without signing.key")
        .hasLineCount(1);
    assertThat(directory.resolve("keys/signing.key")).doesNotExist();
  }

  @Test
  void issuesAuthenticTicketsAndDoesNotOverwriteThem() throws IOException {
    Path ticketFile = directory.resolve("tickets.csv");
    assertThat(runKeygen("--tickets", ticketFile.toString(), "--tickets-per-block", "3")).isZero();
    assertThat(runKeygen("--tickets", ticketFile.toString())).isEqualTo(2);
    assertThat(errors.toString().strip())
        .isEqualTo("gareplay keygen: " + ticketFile + ": already exists");

    byte[] secret = new KeyDirectory(directory.resolve("keys")).readTicketSecret();
    assertThat(
            Files.readAllLines(ticketFile).stream()
                .skip(1)
                .map(line -> Ticket.parseToken(line.split(",", -1)[2])))
        .hasSize(3)
        .doesNotHaveDuplicates()
        .allMatch(ticket -> ticket.isAuthentic(secret));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--host=../escape", "--tickets-per-block=0", "--tickets-per-block=many"})
  void badInputGivesOneLineAndCreatesNoKeys(String argument) {
    assertThat(runKeygen(argument)).isEqualTo(2);
    assertThat(errors.toString()).startsWith("gareplay keygen: ").hasLineCount(1);
    assertThat(directory.resolve("keys")).doesNotExist();
  }

  private int runKeygen(String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "keygen",
                "--venue=" + directory.resolve("venue.json"),
                "--keys=" + directory.resolve("keys")));
    arguments.addAll(List.of(options));
    return Main.createCommandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors))
        .execute(arguments.toArray(String[]::new));
  }

  private Map<Path, String> readKeyFiles() throws IOException {
    Map<Path, String> contents = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory.resolve("keys"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}
