package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Scenario;
import org.junit.jupiter.api.Test;

class DeterminismTest extends SimulationFixture {
  private static final String EVERY_ACTION =
      """
      events=[
        {'at_s': 1, 'action': 'walk', 'path_m': [[0, 0]], 'speed_mps': [1, 2], 'target': {'count': 1}},
        {'at_s': 2, 'action': 'pollute', 'share': 0.3, 'target': {'role': 'head', 'count': 1}},
        {'at_s': 2, 'action': 'forge', 'kinds': ['feedback', 'time', 'address'],
         'target': {'role': 'member', 'count': 1, 'clusters': [0]}},
        {'at_s': [3, 4], 'duration_s': [1, 2], 'action': 'crash', 'recover': true,
         'target': {'role': 'head', 'count': 2}},
        {'at_s': 3.01, 'duration_s': 1, 'action': 'crash', 'target': {'role': 'origin_leader'}},
        {'at_s': 4, 'duration_s': 1, 'action': 'pause', 'target': {'role': 'edge', 'count': 1}},
        {'at_s': 4, 'duration_s': 1, 'action': 'cut', 'links': ['radio_rx'], 'target': {'count': 2}},
        {'at_s': 5, 'action': 'subscribe', 'stream': 'other', 'target': {'share': 0.2}},
        {'at_s': 5, 'duration_s': 1, 'action': 'interfere', 'x_m': 0, 'y_m': 0, 'power_dbm': 10,
         'on_ms': 2, 'period_ms': 10, 'carrier_sense': true},
        {'at_s': 5.1, 'duration_s': 1, 'action': 'withhold', 'target': {'role': 'head', 'count': 1}},
        {'at_s': 5.2, 'duration_s': 1, 'action': 'cut', 'links': ['origin'], 'leader_only': true,
         'target': {'role': 'edge'}},
        {'at_s': 5.3, 'action': 'clock_step', 'offset_ms': 3000, 'target': {'role': 'origin'}},
        {'at_s': 5.4, 'duration_s': 0.5, 'action': 'crash', 'target': {'role': 'camera', 'count': 1}},
        {'at_s': 5.5, 'action': 'set', 'values': {'phones.loss': 0.2, 'tower.delay_ms': [0, 10]}}]
      """;

  @Test
  void history_isIdenticalAtAnyThreadCountAndDiffersBetweenSeeds() throws IOException {
    List<String> expected = runHistory(1, 1, SimulationOptions.PayloadMode.ALL);
    assertThat(expected).anyMatch(line -> line.contains("\"full\""));
    assertThat(runHistory(1, 3, SimulationOptions.PayloadMode.ALL)).isEqualTo(expected);
    assertThat(runHistory(2, 1, SimulationOptions.PayloadMode.ALL)).isNotEqualTo(expected);
  }

  @Test
  void coefficientOnlyPhones_changeNothingButTheHashes() throws IOException {
    List<String> exact = runHistory(3, 1, SimulationOptions.PayloadMode.ALL);
    List<String> sampled = runHistory(3, 2, SimulationOptions.PayloadMode.SAMPLE);
    assertThat(removeHashes(sampled)).isEqualTo(removeHashes(exact));
    assertThat(readEvents(HistoryEvent.Played.class))
        .filteredOn(played -> played.sha256() != null)
        .extracting(HistoryEvent.Played::phone)
        .containsOnly(0, 30);
  }

  private List<String> runHistory(
      int seed, int threadCount, SimulationOptions.PayloadMode payloadMode) throws IOException {
    Scenario scenario =
        readScenario(
            "stand",
            "seed=" + seed,
            "duration_s=12",
            "layout.0.columns=1",
            "layout.0.phones=30",
            "radio.corrupt_share=0.01",
            "radio.late_share=0.01",
            "layout.0.z_m=2",
            "tower={'stall_gap_s': 5, 'stall_ms': [50, 300]}",
            "phones={'body_loss_db': [0, 3], 'tx_bias_db': [-2, 2], 'rssi_bias_db': [-2, 2], 'send_jitter_ms': [0, 3], 'scan_gap_s': 2, 'scan_ms': [1, 50]}",
            "streams=[{'name': 'live', 'mbps': 1}, {'name': 'other', 'mbps': 0.5, 'audience': 0}]",
            "clips=[{'name': 'goal', 'at_s': 3, 'duration_s': 1, 'audience': 0.2}]",
            EVERY_ACTION);
    Simulation.runSimulation(
        scenario,
        new SimulationOptions(outputDirectory, threadCount, payloadMode, false, null, timeS -> {}));
    return Files.readAllLines(outputDirectory.resolve("history.jsonl"));
  }

  private static List<String> removeHashes(List<String> lines) {
    return lines.stream().map(line -> line.replaceAll(",\"sha256\":\"\\w+\"", "")).toList();
  }
}
