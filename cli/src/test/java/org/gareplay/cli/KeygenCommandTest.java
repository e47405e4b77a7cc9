package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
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
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(strings = {"ticket.secret", "edge.token", "signing.pub", "tls/first.example.key"})
  void namesAnEmptyFile(String name) throws IOException {
    runKeygen("--host", "first.example");
    Files.write(directory.resolve("keys").resolve(name), new byte[0]);
    assertThat(runKeygen("--host", "first.example")).isEqualTo(2);
    assertThat(errors.toString()).contains(name).hasLineCount(1);
  }

  @Test
  void leavesNoNewFileAfterAFailure() throws IOException {
    Path orphan = Files.createDirectories(directory.resolve("keys/tls")).resolve("a.example.key");
    Files.createFile(orphan);
    assertThat(runKeygen("--host", "a.example")).isEqualTo(2);
    assertThat(readKeyFiles()).containsOnlyKeys(orphan);
  }

  @Test
  void keepsFansOffTheAdministrationPortsOfTheExampleVenue() throws IOException {
    runKeygen();
    assertThat(VenueFile.readFile(directory.resolve("venue.json")).origins())
        .hasSize(3)
        .allMatch(origin -> origin.fanPort() > 0);
  }

  @Test
  void refusesANewAuthorityBesideTheOldCertificates() throws IOException {
    runKeygen("--host", "a.example");
    Files.delete(directory.resolve("keys/ca.crt"));
    Files.delete(directory.resolve("keys/ca.key"));
    assertThat(runKeygen("--host", "a.example")).isEqualTo(2);
    assertThat(errors.toString()).contains("a.example.crt was not issued by ca.crt");
  }

  @Test
  void refusesThePublicKeyOfAnotherSigningKey() throws IOException {
    runKeygen();
    Files.writeString(directory.resolve("keys/signing.key"), "0".repeat(64));
    assertThat(runKeygen()).isEqualTo(2);
    assertThat(errors.toString()).contains("signing.pub does not belong to signing.key");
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
        .allMatch(
            ticket -> ticket.equals(Ticket.issueTicket(secret, ticket.phoneId(), ticket.block())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"UTF-8|true|;", "UTF-8|false|,", "windows-1252|false|;", "UTF-16LE|true|'\t'"})
  void addsTokensToASpreadsheetAndKeepsItsText(Charset charset, boolean hasBom, String delimiter)
      throws IOException {
    String header = (hasBom ? "\ufeff" : "") + "\"Seat\"|Block |Row|Holder";
    String first = "7|0||\"Müller, \"\"€\"\";\nguest\"";
    String seats = String.join("\r\n", header, first, "7|0|1|Ng", "|||", "", "7|0|a", "");
    Files.writeString(directory.resolve("seats.csv"), seats.replace("|", delimiter), charset);
    assertThat(issueSeatTickets()).as("%s", errors).isZero();

    byte[] secret = new KeyDirectory(directory.resolve("keys")).readTicketSecret();
    String expected =
        String.join(
            "\r\n",
            header.replace("\"", "").replace("Block ", "\"Block \"") + "|token",
            first + "|" + Ticket.issueTicket(secret, 7, 0).toToken(),
            "7|0|1|Ng|" + Ticket.issueTicket(secret, 4_096_007, 0).toToken(),
            "7|0|a||" + Ticket.issueTicket(secret, 819_200_007, 0).toToken(),
            "");
    assertThat(Files.readString(directory.resolve("tickets.csv"), charset))
        .isEqualTo(expected.replace("|", delimiter));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|row 1: expected the columns block and seat",
        "block,seat|has no seats",
        "block,seat,Seat/0,1,2|row 1: column seat occurs more than once",
        "Seats//block;seat/0;1/Total;1|row 5: block must be an integer",
        "block,seat/0,1//1,2|row 4: block must be an integer from 0 to 0, got \"1\"",
        "block,seat/0,1000|row 2: seat must be an integer from 0 to 999",
        "block,row,seat/0,A1,1|row 2: row must be one or two letters",
        "block,row,seat/0,b,1/0,2,1/0,B,01|row 4: the same seat as row 2",
        "block,seat/0,1/0,2/0,3/0,4/0,10|row 6: the block and seat are the sums of the other rows",
        "name,block,seat/A,0,5/B,0,6/Total,0,2/C,0,7|row 4: the cell \"Total\" marks a total",
        "name,block,seat/A,0,5/B,0,6/Total seats,0,2|row 4: the cell \"Total seats\" marks a total",
        "block,seat/0,1,extra|row 2: 3 cells, but the header has 2",
        "block,seat/0,1/0,\"2/0,3|row 3: invalid quoting"
      })
  void namesTheBadRowAndWritesNoTickets(String seats, String expectedError) throws IOException {
    Files.writeString(directory.resolve("seats.csv"), seats.replace('/', '\n'));
    assertThat(issueSeatTickets()).isEqualTo(2);
    assertThat(errors.toString()).hasLineCount(1).contains(expectedError);
    assertThat(directory.toFile().list()).containsOnly("seats.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--host=../escape",
        "--seats=seats.csv",
        "--tickets-per-block=0",
        "--tickets-per-block=many"
      })
  void badInputGivesOneLineAndCreatesNoKeys(String argument) {
    assertThat(runKeygen(argument)).isEqualTo(2);
    assertThat(errors.toString()).startsWith("gareplay keygen: ").hasLineCount(1);
    assertThat(directory.resolve("keys")).doesNotExist();
  }

  private int issueSeatTickets() {
    return runKeygen(
        "--seats=" + directory.resolve("seats.csv"),
        "--tickets=" + directory.resolve("tickets.csv"));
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

  @Test
  void issuesTicketsForAStandThatIsNamedTotal() throws IOException {
    Files.writeString(directory.resolve("seats.csv"), "stand,block,seat\nTotal,0,1\nTotal,0,2\n");
    assertThat(issueSeatTickets()).isZero();
  }
}
