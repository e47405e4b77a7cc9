package org.gareplay.emulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.gareplay.emulator.report.ClusterScore;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueLayoutTest {
  private static final VenueFile.Node NODE = new VenueFile.Node("server.example", 7100, 8100);

  /** Sector 1 has no block, and sector 2 is not a consecutive range. */
  private static final VenueFile VENUE =
      new VenueFile(
          VenueFile.VERSION,
          new VenueFile.Radio(40, 24, 12, false, true, false, false),
          new VenueFile.Tower(1, 60, 30),
          List.of(NODE),
          Collections.nCopies(3, NODE),
          List.of(
              new VenueFile.Block(0, 5, 2),
              new VenueFile.Block(10, 5, 0),
              new VenueFile.Block(20, 5, 2)));

  @TempDir private Path directory;

  @BeforeEach
  void writeVenueFile() throws IOException {
    VENUE.writeFile(directory.resolve("venue.json"));
  }

  @Test
  void venueFile_determinesBlocksAndSectors() {
    Venue venue = parseScenario("layout.0.z_m=[0,9]", "layout.0.radius_m=2").drawVenue();
    assertThat(venue.map()).isEqualTo(VENUE.toVenueMap());
    assertThat(venue.phones())
        .hasSize(18)
        .allSatisfy(
            seat -> {
              assertThat(Math.hypot(seat.xM() - 10 * seat.cluster(), seat.yM() - 5)).isLessThan(2);
              assertThat(seat.zM()).isEqualTo(seat.cluster() == 1 ? 9 : 0);
            });
  }

  @Test
  void seatFile_putsEachPhoneOnItsOwnSeat() throws IOException {
    Files.writeString(
        directory.resolve("seats.json"), "[[[0,1,2],[40,1,3],[80,1,4]], [[9,5,0]], []]");
    Venue venue =
        parseScenario("layout.0.seat_file=seats.json", "layout.0.phones=[3,1,0]").drawVenue();

    assertThat(venue.phones())
        .containsExactlyInAnyOrder(
            new Venue.Seat(0, 1, 2, 0, 2),
            new Venue.Seat(40, 1, 3, 0, 2),
            new Venue.Seat(80, 1, 4, 0, 2),
            new Venue.Seat(9, 5, 0, 1, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [[],[],[]]      | seed=1 | block 0 has 0 positions for 6 phones
          [[],[]]         | seed=1 | seats.json: expected a list
          [[[0,1]],[],[]] | seed=1 | seats.json.0.0: expected a list
          [[],[],[]]      | layout.0.z_m=1 | cannot be combined
          [[],[],[]]      | layout.0.seat_file=missing.json | expected a readable seat file
          """)
  void badSeatFile_namesTheProblem(String content, String assignment, String expectedMessage)
      throws IOException {
    Files.writeString(directory.resolve("seats.json"), content);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario("layout.0.seat_file=seats.json", assignment))
        .withMessageContainingAll("layout.0.seat_file", expectedMessage);
  }

  @Test
  void scenarioSettings_overrideThoseOfTheVenueFile() {
    Scenario scenario = parseScenario("radio.max_power_dbm=7");
    assertThat(scenario.radio().widthMhz()).isEqualTo(40);
    assertThat(scenario.radio().powerControl()).isFalse();
    assertThat(scenario.radio().aggregation()).isFalse();
    assertThat(scenario.radio().getRadioProfile().limitRate(Rate.MBPS_6)).isEqualTo(Rate.MBPS_24);
    assertThat(scenario.radio().maxPowerDbm()).isEqualTo(7);
    assertThat(scenario.tower().sectorMbps()).isEqualTo(60);
    assertThat(scenario.tower().getDownloaderLimit(12)).isEqualTo(30);
  }

  @Test
  void simulation_playsEverySegment() throws IOException {
    Scenario scenario = parseScenario("duration_s=12", "streams.0.mbps=1");
    Report report = Simulation.runSimulation(scenario, directory.resolve("out"), 1);
    assertThat(report.getNumber("full_share")).isEqualTo(1);
    assertThat(report.formatViolations()).isEmpty();
  }

  @Test
  void sampleWithoutMembers_isRejected() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario("layout.0.phones=5", "layout.0.seats=100"))
        .withMessageContaining("a sample of more than 5");
  }

  @Test
  void sampledCluster_isScoredWithoutItsHeads() throws IOException {
    Scenario scenario =
        parseScenario("duration_s=12", "streams.0.mbps=1", "layout.0.seats=[6,100,6]");
    Simulation.runSimulation(scenario, directory.resolve("out"), 1);
    List<ClusterScore> scores = ClusterScore.readScores(scenario, directory.resolve("out"));
    assertThat(6 * scores.get(1).scoredCount()).isEqualTo(scores.get(0).scoredCount()).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          layout.0.file=missing.json | layout.0.file: expected a readable venue file
          layout.0.file=. | must be a JSON file
          layout.0.x_m=1 | layout.0.x_m: unknown key
          layout.0.radius_m=[1,0] | layout.0.radius_m.1
          layout.0.seats=[6,5] | layout.0.seats: block 1 has 6 phones for 5 seats
          tower.sectors=2 | tower.sectors: expected the venue file's sector count 3
          radio=3 | radio: expected an object
          layout.1={"shape":"disc","radius_m":1,"phones":1} | must be the only one
          """)
  void badInput_namesTheField(String assignment, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario(assignment))
        .withMessageContaining(expectedMessage);
  }

  private Scenario parseScenario(String... assignments) {
    return ScenarioParser.parseJson(
        "{\"layout\": [{\"shape\": \"venue\", \"file\": \"venue.json\", \"phones\": 6}]}",
        directory,
        List.of(assignments));
  }
}
