package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.api.ReleaseFixture;
import org.gareplay.server.originserver.OriginServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SeatRevocationTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private OriginServer origin;

  @AfterEach
  void stopOrigin() {
    origin.close();
  }

  @Test
  void shouldMatchTheBlockBesideASection() throws Exception {
    issueTickets("section,block,row,seat\nMain,0,A,2\nMain,1,A,2\nMain,0,B,5\n");

    assertThat(revokeList("section,block,row,seat\nMain,1,B,5\n").exitCode()).isEqualTo(2);
    assertThat(revokeList("section,block,row,seat\nMain,1,A,2\n").exitCode()).isZero();

    assertThat(List.of(isRevoked(0, "A", 2), isRevoked(1, "A", 2), isRevoked(0, "B", 5)))
        .containsExactly(false, true, false);
  }

  @Test
  void shouldRefuseABlockThatMayBeASectionUntilTheSectionIsNamed() throws Exception {
    issueTickets("section,block,row,seat\n2,1,A,2\n3,2,A,2\n3,2,A,3\n");

    assertThat(revokeSeat("--block=2", "--row=A", "--seat=3").error()).contains("several seats");
    assertThat(revokeSeat("--section=2", "--row=A", "--seat=2").exitCode()).isZero();

    assertThat(List.of(isRevoked(1, "A", 2), isRevoked(2, "A", 2), isRevoked(2, "A", 3)))
        .containsExactly(true, false, false);
  }

  @Test
  void shouldRefuseARowOfTotalsBesideAStand() throws Exception {
    issueTickets("stand,block,row,seat\nNorth,0,1,4\nNorth,3,9,33\n");

    assertThat(revokeList("Name,Stand,Block,Row,Seat\nAdams,North,0,1,4\nTotal,,3,9,33\n").error())
        .contains("marks a total");
    assertThat(isRevoked(3, "9", 33)).isFalse();
  }

  @Test
  void shouldRevokeAListOfPrintedBlocksAndCheckTheNamesBesideIndexes() throws Exception {
    issueTickets("stand,block,row,seat,venue_block,venue_seat\nN,N1,A,2,0,0\nN,114,A,7,1,0\n");

    assertThat(revokeList("block,row,seat,venue_block,venue_seat\nN1,A,2,1,0\n").exitCode())
        .isEqualTo(2);
    assertThat(revokeList("block,row,seat\nN1,A,2\n").exitCode()).isZero();

    assertThat(List.of(isRevoked(0, "", 0), isRevoked(1, "", 0))).containsExactly(true, false);
  }

  @Test
  void shouldNotRevokeASeatByAStandThatItsTicketLacks() throws Exception {
    issueTickets("block,row,seat\n1,A,2\n");

    assertThat(revokeSeat("--stand=West", "--block=1", "--row=A", "--seat=2").exitCode())
        .isEqualTo(2);
    assertThat(isRevoked(1, "A", 2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Block,Seat No.", "Sektor,Platz"})
  void shouldNotTakePrintedNumbersUnderAnUnknownHeadingForIndexes(String headings)
      throws Exception {
    issueTickets(headings + ",venue_block,venue_seat\n1,5,0,4\n2,6,1,5\n");

    assertThat(revokeSeat("--block=1", "--seat=5").exitCode()).isEqualTo(2);
    assertThat(isRevoked(1, "", 5)).isFalse();
  }

  @Test
  void shouldRefuseASecondListThatGivesAnotherSeatTheSameTicket() throws Exception {
    issueTickets("tier,block,row,seat\nLower,0,A,1\n");
    String output = directory.resolve("second.csv").toString();

    String upper = writeList("tier,block,row,seat\nUpper,0,A,1\n");
    assertThat(deployment.runCommand("ticket", "issue", upper, output).error())
        .contains("would share its ticket with \"tier lower, block 0, row a, seat 1\"");
    String unnamed = writeList("block,row,seat\n0,A,1\n");
    assertThat(deployment.runCommand("ticket", "issue", unnamed, output).error()).isEmpty();
  }

  @Test
  void shouldRevokeAStandThatAListNamedInWindows1252() throws Exception {
    issueTickets("stand,block,row,seat\nKing\u2019s End,0,A,2\n");

    assertThat(revokeSeat("--stand=King\u2019s End", "--row=A", "--seat=2").exitCode()).isZero();
    assertThat(isRevoked(0, "A", 2)).isTrue();
  }

  @Test
  void shouldRevokeTheSeasonTicketsThatA869f147Registered() throws Exception {
    ReleaseFixture.extractFixture("a869f147", directory);
    directory = directory.resolve("later");
    Files.delete(directory.resolve("venue.json"));
    startOrigin();

    assertThat(revokeSeat("--stand=King\u2019s End", "--row=B", "--seat=2").exitCode()).isZero();
    assertThat(List.of(isRevoked(0, "B", 1), isRevoked(0, "B", 2))).containsExactly(false, true);
  }

  private void startOrigin() throws Exception {
    deployment = new TestDeployment(directory, 4);
    origin = deployment.startOrigin(directory.resolve("data"));
  }

  private void issueTickets(String seats) throws Exception {
    startOrigin();
    String output = directory.resolve("tickets.csv").toString();
    assertThat(deployment.runCommand("ticket", "issue", writeList(seats), output).error())
        .isEmpty();
  }

  private TestDeployment.Result revokeList(String seats) throws IOException {
    return revokeSeat(writeList(seats));
  }

  private TestDeployment.Result revokeSeat(String... options) {
    return deployment.runCommand(("ticket\nrevoke\n" + String.join("\n", options)).split("\n", -1));
  }

  private String writeList(String seats) throws IOException {
    return "--seats="
        + Files.writeString(directory.resolve("list.csv"), seats, Charset.forName("windows-1252"));
  }

  private boolean isRevoked(int block, String row, int number) {
    int phoneId = new Seat(block, Seat.parseRow(row), number).getSeasonPhoneId();
    return origin
            .getReplica()
            .queryMatch(match -> match.getAccess().getTickets().getSerial(phoneId))
        > 0;
  }
}
