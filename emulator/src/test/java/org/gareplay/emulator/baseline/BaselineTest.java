package org.gareplay.emulator.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.DoubleStream;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BaselineTest {
  private static final String CLUSTER =
      """
      {"layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}],
       "streams": [{"name": "live"}], "duration_s": 10, "warmup_s": 2}
      """;

  @TempDir Path outputDirectory;

  @Test
  void perClusterIsAsEfficientAsNormUnderIndependentLoss() throws IOException {
    Report report =
        runCluster(
            "protocol=per-cluster",
            "phones.loss_burst_ms=0",
            "radio.rician_k_db=null",
            "radio.shadowing_db=0");
    assertThat(report.getNumber("full_share")).isEqualTo(1);
    // For the worst of 99 receivers at 10 to 30 % loss, an ideal code with 256-symbol generations
    // needs 1.49 frames per symbol, and headers add over 1 %. A tuned NORM needs up to 1.67.
    assertThat(report.getNumber("air_bytes_per_source_byte")).isBetween(1.5, 1.67);
    assertThat(report.getNumber("tower_copies")).isLessThan(1.05);
    assertThat(report.getNumber("control_airtime_share")).isLessThan(0.02);
  }

  @Test
  void perClusterReplacesACrashedSender() throws IOException {
    Report report =
        runCluster(
            "protocol=per-cluster",
            "layout.0.phones=20",
            "events=[{\"at_s\": 4.5, \"action\": \"crash\", \"target\": {\"role\": \"head\"}}]");
    assertThat(report.getNumber("failover_max_ms")).isBetween(1.0, 1000.0);
    assertThat(report.getNumber("full_share")).isEqualTo(1);
  }

  @Test
  void singleSenderServesAStandThatOverloadsPerCluster() throws IOException {
    String stand =
        "layout=[{\"shape\": \"grid\", \"columns\": 5, \"rows\": 2, \"width_m\": 7.5, \"height_m\": 7.5, \"phones\": 10}]";
    Report report = runCluster(stand, "protocol=single-sender");
    assertThat(report.getNumber("full_share")).isEqualTo(1);
    assertThat(report.getNumber("tower_copies")).as("one copy for ten clusters").isLessThan(0.12);
    assertThat(runCluster(stand, "protocol=per-cluster").getNumber("full_share")).isLessThan(0.5);
  }

  @Test
  void singleSenderGivesDistantBlocksTheirOwnSender() {
    List<VenueMap.Block> blocks =
        DoubleStream.of(0, 10, 20, 100, 110, 120, 300)
            .mapToObj(xM -> new VenueMap.Block(xM, 0, 0))
            .toList();
    SenderGroups groups =
        BaselineSettings.createGroups(ProtocolKind.SINGLE_SENDER, new VenueMap(blocks, 2));
    assertThat(groups.centreBlocks()).containsExactly(1, 1, 1, 4, 4, 4, 6);
  }

  @Test
  void periodicFeedbackSpendsAirtimeOnReports() throws IOException {
    Report report = runCluster("protocol=periodic-feedback");
    assertThat(report.getNumber("control_airtime_share")).isGreaterThan(0.05);
    assertThat(report.getNumber("collision_share")).isGreaterThan(0.05);
  }

  @Test
  void floodCausesABroadcastStorm() throws IOException {
    Report report = runCluster("protocol=flood", "duration_s=6", "warmup_s=0");
    assertThat(report.getNumber("collision_share")).isGreaterThan(0.6);
    assertThat(report.getNumber("full_share")).isLessThan(0.5);
  }

  @Test
  void floodDownloadsOnlyTheTopRendition() throws IOException {
    Report report =
        runCluster(
            "protocol=flood", "layout.0.phones=10", "streams.0.renditions_mbps=[3.2, 2.4, 1.6]");
    assertThat(report.getNumber("tower_copies")).isBetween(0.9, 1.1);
  }

  @Test
  void unicastCollapsesTheTower() throws IOException {
    Report report = simulateCluster("protocol=unicast");
    assertThat(report.formatViolations())
        .filteredOn(line -> !line.startsWith("tower"))
        .singleElement()
        .asString()
        .contains("played none");
    assertThat(report.formatSummary()).contains("sector collapsed");
    assertThat(report.getNumber("tower_collapses")).isPositive();
    assertThat(report.getNumber("full_share")).isZero();
  }

  @Test
  void unicastServesAsManyPhonesAsTheTowerCarries() throws IOException {
    Report report = runCluster("protocol=unicast", "layout.0.phones=20");
    assertThat(report.getNumber("full_share")).isEqualTo(1);
    assertThat(report.getNumber("tower_copies")).isBetween(20.0, 21.0);
  }

  private Report runCluster(String... overrides) throws IOException {
    Report report = simulateCluster(overrides);
    assertThat(report.formatViolations()).isEmpty();
    return report;
  }

  private Report simulateCluster(String... overrides) throws IOException {
    return Simulation.runSimulation(
        ScenarioParser.parseJson(CLUSTER, outputDirectory, List.of(overrides)), outputDirectory, 1);
  }
}
