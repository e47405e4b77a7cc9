package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.emulator.simulate.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MatchDayTest {
  @TempDir private Path directory;

  @Test
  void wideBlock_hasASampleInProportionToItsArea() throws IOException {
    Scenario scenario = createSample(List.of(createBlock(0, 4.6), createBlock(20, 11.3)));
    assertThat(scenario.drawVenue().clusters())
        .extracting(Venue.Cluster::phoneCount)
        .containsExactly(10, 70);
  }

  @Test
  void sampleWithHeavyLoss_cannotTopUpEveryMember() throws IOException {
    Scenario scenario =
        createSample(
            List.of(createBlock(0, 4), createBlock(8, 4), createBlock(16, 4)),
            "warmup_s=6",
            "duration_s=12",
            "events=[]",
            "phones.loss=0.95",
            "streams.0={\"name\": \"live\", \"mbps\": 0.3, \"segment_ms\": 200}");
    Report report = Simulation.runSimulation(scenario, directory.resolve("out"), 1);
    // Half of the sample are heads. The whole crowd has top-up slots for 22 of 285 members.
    assertThat(report.getNumber("motion_share")).isBetween(0.3, 0.7);
  }

  private static SeatBlock createBlock(double xM, double radiusM) {
    return new SeatBlock(
        Collections.nCopies(100, new Seat(xM, 0, 0, "", "")), "A", xM, 0, 0, radiusM);
  }

  private Scenario createSample(List<SeatBlock> blocks, String... assignments) throws IOException {
    new Ground(List.of(blocks)).createVenueFile(20, 100).writeFile(directory.resolve("venue.json"));
    return ScenarioParser.parseJson(
        MatchDay.formatScenario(blocks, 10, 20, "venue.json"), directory, List.of(assignments));
  }
}
