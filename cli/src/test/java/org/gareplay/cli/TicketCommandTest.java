package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TicketCommandTest {
  private static final String SEATS = "Block;Row;Seat\n0;A;1\n0;7;2\n";

  @TempDir Path directory;
  private TestDeployment deployment;
  private OriginServer origin;
  private int fileCount;

  @BeforeEach
  void startDeployment() throws Exception {
    deployment = new TestDeployment(directory);
    startOrigin("first");
  }

  @AfterEach
  void stopOrigin() {
    origin.close();
  }

  private void startOrigin(String dataDirectory) throws Exception {
    origin = deployment.startOrigin(directory.resolve(dataDirectory));
  }

  @Test
  void shouldIssueTicketsForOneMatchAndSeasonTicketsForAll() throws Exception {
    String matchToken = issueTokens(SEATS, "ticket", "issue").get(0);
    String seasonToken = issueTokens(SEATS, "keygen", "--tickets").get(0);
    assertThat(getStatusCode(matchToken)).isEqualTo(200);

    stopOrigin();
    startOrigin("second");
    String nextToken = issueTokens(SEATS, "ticket", "issue").get(0);

    assertThat(getStatusCode(matchToken)).isEqualTo(401);
    assertThat(getStatusCode(nextToken)).isEqualTo(200);
    assertThat(getStatusCode(seasonToken)).isEqualTo(200);
  }

  @Test
  void shouldRevokeOneTicketDurablyAndIssueItsReplacement() throws Exception {
    List<String> tokens = issueTokens(SEATS, "ticket", "issue");
    assertThat(deployment.runCommand("ticket", "revoke", tokens.get(0)).output())
        .contains("\"revoked\":1");
    stopOrigin();
    startOrigin("first");
    List<String> reissued = issueTokens(SEATS, "ticket", "issue");

    assertThat(deployment.runCommand("ticket", "revoke", tokens.get(0)).output())
        .contains("\"already_revoked\":1");
    assertThat(sendRequest(tokens.get(0), "GET streams", "").body()).contains("has been revoked");
    assertThat(getStatusCode(tokens.get(0))).isEqualTo(401);
    assertThat(getStatusCode(reissued.get(0))).isEqualTo(200);
    assertThat(reissued.get(1)).isEqualTo(tokens.get(1));
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(200);
    assertThat(deployment.runCommand("ticket", "status").output())
        .contains("\"revocation_count\":1");
  }

  @Test
  void shouldRevokeBothTicketsOfEachListedSeatInSeveralRequests() throws Exception {
    String seats =
        IntStream.range(0, 2500)
            .mapToObj(index -> "0;" + index / 100 + ";" + index % 100 + "\n")
            .collect(Collectors.joining("", "block;row;seat\n", ""));
    List<String> matchTokens = issueTokens(seats + "0;Z;0\n", "ticket", "issue");
    List<String> seasonTokens = issueTokens(seats, "keygen", "--tickets");

    assertThat(deployment.runCommand("ticket", "revoke", "--seats", writeFile(seats)).output())
        .contains("\"revoked\":2500");

    assertThat(matchTokens).hasSize(2501).doesNotHaveDuplicates();
    assertThat(getStatusCode(matchTokens.get(2499))).isEqualTo(401);
    assertThat(getStatusCode(seasonTokens.get(2499))).isEqualTo(401);
    assertThat(getStatusCode(matchTokens.get(2500))).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ticket issue", "keygen --tickets"})
  void shouldRevokeOnlyASeatThatHasATicketByItsPrintedName(String command) throws Exception {
    String[] words = command.split(" ", -1);
    List<String> tokens =
        issueTokens(
            """
            Stand;Tier;Section;Row;Seat;venue_block;venue_seat
            North;Lower;N1;AA;7;0;0
            North;Upper;N2;AA;7;0;1
            Süd;Lower;S1;AA;7A;0;2
            """,
            words[0],
            words[1]);
    stopOrigin();
    startOrigin("first");

    for (String options :
        List.of(
            "--stand=West --row=AA --seat=7",
            "--stand=North --row=AB --seat=7",
            "--stand=North --seat=7",
            "--stand=North --block=0 --seat=1",
            "--block=0 --row=AA --seat=1",
            "--block=0 --seat=0",
            "--block=0 --seat=3")) {
      TestDeployment.Result result = revokeSeat(options);
      assertThat(result.exitCode()).as(options).isEqualTo(2);
      assertThat(result.error()).contains("is not a seat with a ticket");
    }
    assertThat(revokeSeat("--stand=North --row=AA --seat=7").error()).contains("several seats");
    assertThat(deployment.runCommand("ticket", "status").output())
        .contains("\"revocation_count\":0");

    assertThat(revokeSeat("--stand=north --tier=UPPER --row=aa --seat=07").exitCode()).isZero();
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(401);
    assertThat(revokeSeat("--block=N2 --row=AA --seat=7").output())
        .contains("\"already_revoked\":1");
    assertThat(revokeSeat("--seats=" + writeFile("stand,row,seat\nSÜD,AA,7a\n")).exitCode())
        .isZero();
    assertThat(getStatusCode(tokens.get(2))).isEqualTo(401);
    assertThat(getStatusCode(tokens.get(0))).isEqualTo(200);
    assertThat(revokeSeat("--seats=" + writeFile("venue_block,venue_seat\n0,0\n")).exitCode())
        .isZero();
    assertThat(getStatusCode(tokens.get(0))).isEqualTo(401);
  }

  @Test
  void shouldNotTakeAPrintedBlockWithoutItsRowForAnIndex() throws Exception {
    List<String> tokens =
        issueTokens(
            "Block;Row;Seat;venue_block;venue_seat\n0;A;1;0;0\n5;B;7;0;1\n", "ticket", "issue");

    assertThat(revokeSeat("--block=0 --seat=1").output()).contains("\"invalid\":1");
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(200);

    assertThat(revokeSeat("--seats=" + writeFile("venue_block,venue_seat\n0,1\n")).exitCode())
        .isZero();
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(401);
  }

  @Test
  void shouldRevokeBothTicketsOfARowOfSeveralLetters() throws Exception {
    String seats = "Block;Row;Seat\n0;A;1\n0;AA;1\n0;AB;1\n0;AAA;1\n";
    List<String> tokens = new ArrayList<>(issueTokens(seats, "ticket", "issue"));
    tokens.addAll(issueTokens(seats, "keygen", "--tickets"));

    assertThat(revokeSeat("--block=0 --row=AA --seat=1").exitCode()).isZero();

    List<Integer> statusCodes = new ArrayList<>();
    for (String token : tokens) {
      statusCodes.add(getStatusCode(token));
    }
    assertThat(statusCodes).containsExactly(200, 401, 200, 200, 200, 401, 200, 200);
  }

  @Test
  void shouldForgetTheSeatsOfAnEarlierMatchAndOfAReplacedSecret() throws Exception {
    issueTokens(SEATS, "ticket", "issue");
    issueTokens(SEATS, "keygen", "--tickets");
    Files.delete(directory.resolve("keys/ticket.secret"));
    deployment.runCommand("keygen");
    startNewMatch("--");

    assertThat(revokeSeat("--block=0 --row=A --seat=1").output()).contains("\"invalid\":1");
  }

  /** Release da272c7e left no record of the seats whose season tickets it wrote. */
  @Test
  void shouldRevokeAnEarlierSeasonTicketOnceItsListIsIssuedAgain() throws Exception {
    byte[] secret = new KeyDirectory(directory.resolve("keys")).readTicketSecret();
    String token = Ticket.issueTicket(secret, 819_200_001, 0).toToken();
    assertThat(revokeSeat("--block=0 --row=A --seat=1").exitCode()).isEqualTo(2);
    assertThat(getStatusCode(token)).isEqualTo(200);

    assertThat(issueTokens(SEATS, "keygen", "--tickets").get(0)).isEqualTo(token);

    assertThat(revokeSeat("--block=0 --row=A --seat=1").exitCode()).isZero();
    assertThat(getStatusCode(token)).isEqualTo(401);
  }

  private TestDeployment.Result revokeSeat(String options) {
    return deployment.runCommand(("ticket revoke " + options).split(" ", -1));
  }

  @Test
  void shouldCarryOnlyTokenRevocationsAndTheKeysRetirementIntoLaterMatches() throws Exception {
    List<String> tokens = issueTokens(SEATS, "keygen", "--tickets");
    deployment.runCommand("ticket", "revoke", "--seats", writeFile(SEATS));
    assertThat(deployment.runCommand("ticket", "revoke", tokens.get(0)).output())
        .contains("\"already_revoked\":1");
    deployment.runCommand("rotate-key");
    deployment.runCommand("rotate-key");

    for (int count = 0; count < 2; count++) {
      startNewMatch("--");
      assertThat(getStatusCode(tokens.get(0))).isEqualTo(401);
      assertThat(getStatusCode(tokens.get(1))).isEqualTo(200);
      assertThat(origin.getReplica().getStatus().keyIndex()).isOne();
    }
    startNewMatch("--", "--reset-access");
    assertThat(getStatusCode(tokens.get(0))).isEqualTo(200);
    assertThat(origin.getReplica().getStatus().keyIndex()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"overwritten", "truncated", "deleted"})
  void shouldCarryARevocationWhoseLogRecordIsDestroyed(String damage) throws Exception {
    List<String> tokens = issueTokens(SEATS, "keygen", "--tickets");
    Path log = directory.resolve("first/log");
    byte[] earlierLog = Files.readAllBytes(log);
    deployment.runCommand("ticket", "revoke", tokens.get(0));
    stopOrigin();
    switch (damage) {
      case "overwritten" -> Files.write(log, Arrays.copyOf(earlierLog, (int) Files.size(log)));
      case "truncated" -> Files.write(log, earlierLog);
      default -> Files.delete(log);
    }

    startNewMatch("--");

    assertThat(getStatusCode(tokens.get(0))).isEqualTo(401);
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(200);
  }

  @Test
  void shouldRefuseANewMatchIfBothCopiesOfTheRevocationsAreDamaged() throws Exception {
    List<String> tokens = issueTokens(SEATS, "keygen", "--tickets");
    tokens.forEach(token -> deployment.runCommand("ticket", "revoke", token));
    stopOrigin();
    Path data = directory.resolve("first");
    Files.write(data.resolve("log"), new byte[100], StandardOpenOption.WRITE);
    Files.write(data.resolve("access-backup"), new byte[4]);

    TestDeployment.Result result = TestDeployment.runPlainCommand("match", "new", data.toString());

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains(data.toString(), "--allow-partial");
    assertThat(data.resolve("log")).exists();
    startNewMatch("--allow-partial");
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotCarryResetRevocationsOfARestoredMatch(boolean repeated) throws Exception {
    List<String> tokens = issueTokens(SEATS, "keygen", "--tickets");
    tokens.forEach(token -> deployment.runCommand("ticket", "revoke", token));
    stopOrigin();
    Backups backups = new Backups(new KeyDirectory(directory.resolve("keys")).readSigningKey());
    Path backup = directory.resolve("backup");
    backups.createBackup(List.of(directory.resolve("first")), backup);
    startNewMatch("--reset-access");
    Path data = prepareNewMatch("--");
    backups.restoreBackup(backup, data);
    startOrigin(data.toString());
    if (repeated) {
      deployment.runCommand("ticket", "revoke", tokens.get(1));
    }

    startNewMatch("--");

    assertThat(getStatusCode(tokens.get(0))).isEqualTo(200);
    assertThat(getStatusCode(tokens.get(1))).isEqualTo(repeated ? 401 : 200);
    deployment.runCommand("ticket", "revoke", tokens.get(0));
    startNewMatch("--");
    assertThat(getStatusCode(tokens.get(0))).isEqualTo(401);
  }

  private void startNewMatch(String... options) throws Exception {
    startOrigin(prepareNewMatch(options).toString());
  }

  /** Runs {@code match new} once with each of {@code options}, and returns the directory. */
  private Path prepareNewMatch(String... options) throws Exception {
    Path data = origin.getReplica().getOptions().dataDirectory();
    stopOrigin();
    for (String option : options) {
      // The names of retired directories must differ, also within one second.
      data = Files.move(data, directory.resolve("match-" + fileCount++));
      assertThat(TestDeployment.runPlainCommand("match", "new", option, data.toString()).error())
          .isEmpty();
    }
    return data;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "block,row,seat\n0,A,1\n0,,2\n",
        "Block,Row No.,Seat\n0,B,1\n",
        "block,seat_row,seat\n0,B,1\n",
        "block,row,seat,venue_block\n0,B,1,0\n",
        "Adams,0,1\nName,Block,Seat\nYoung,0,2\n",
        "block,seat,token,token\n0,1,a,b\n"
      })
  void shouldRefuseASeatListWhoseColumnsAreUnclear(String seats) throws Exception {
    TestDeployment.Result result =
        deployment.runCommand("ticket", "revoke", "--seats", writeFile(seats));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains("column");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ticket issue", "keygen --tickets"})
  void shouldIssueNoTicketIfTheRowHeadingIsUnclear(String command) throws Exception {
    Path output = directory.resolve("refused.csv");
    String[] words = command.split(" ", -1);
    TestDeployment.Result result =
        deployment.runCommand(
            words[0],
            words[1],
            output.toString(),
            "--seats",
            writeFile("Block,Row No.,Seat\n0,B,1\n"));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains("must be named row");
    assertThat(output).doesNotExist();
  }

  @Test
  void shouldRefuseATokenAboveTheHeader() throws Exception {
    String list = "Adams,%s\nName,Token\nYoung,%s\n";
    Object[] tokens = issueTokens(SEATS, "ticket", "issue").toArray();

    TestDeployment.Result result =
        deployment.runCommand("ticket", "revoke", "--seats", writeFile(list.formatted(tokens)));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains("row 1: data precedes the column names in row 2");
  }

  @Test
  void shouldRevokeValidTokensOfListAndNameTheInvalidRow() throws Exception {
    String token = issueTokens(SEATS, "ticket", "issue").get(0);

    TestDeployment.Result result =
        deployment.runCommand("ticket", "revoke", "--seats", writeFile("Token\ntypo\n" + token));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains("row 2 is not a ticket of this match");
    assertThat(getStatusCode(token)).isEqualTo(401);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "POST tickets | {} | seats",
        "POST tickets | {'seats': [null]} | seats[0]: block must be",
        "POST tickets | {'seats': [{'block': 1, 'seat': 0}]} | block must be an integer from 0 to 0",
        "POST tickets | {'seats': [{'block': 0, 'row': 'ABC', 'seat': 0}]} | row must be one or two letters",
        "POST tickets/revoke | {'seats': [{'block': 0, 'rows': 'A', 'seat': 0}]} | only the fields",
        "POST tickets/revoke | {'seats': [{'stand': 'North'}]} | seat must not be empty",
        "POST tickets/revoke | {'seats': [], 'tokens': []} | expected either"
      })
  void shouldRefuseInvalidRequestsAndFans(String route, String json, String expectedError)
      throws Exception {
    String fanToken = issueTokens(SEATS, "ticket", "issue").get(0);
    String adminToken = new KeyDirectory(directory.resolve("keys")).readToken(Role.ADMIN);

    HttpResponse<String> response = sendRequest(adminToken, route, json.replace('\'', '"'));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedError);
    assertThat(sendRequest(fanToken, route, "{}").statusCode()).isEqualTo(403);
  }

  /** Runs a command that takes the output file after its first two words. */
  private List<String> issueTokens(String seats, String command, String word) throws IOException {
    Path output = directory.resolve("tickets-" + fileCount);
    TestDeployment.Result result =
        deployment.runCommand(command, word, output.toString(), "--seats", writeFile(seats));
    assertThat(result.exitCode()).as(result.error()).isZero();
    return Files.readAllLines(output).stream()
        .skip(1)
        .map(line -> line.substring(line.lastIndexOf(';') + 1))
        .toList();
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("list-" + fileCount++), text).toString();
  }

  private int getStatusCode(String token) throws Exception {
    return sendRequest(token, "GET streams", "").statusCode();
  }

  private HttpResponse<String> sendRequest(String token, String route, String body)
      throws Exception {
    String[] words = route.split(" ", 2);
    URI uri = URI.create("https://localhost:" + origin.getHttpPort() + "/api/v1/" + words[1]);
    return new KeyDirectory(directory.resolve("keys"))
        .createHttpClient()
        .send(
            HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .method(words[0], HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
