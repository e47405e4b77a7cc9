package org.gareplay.emulator.simulate;

import java.io.IOException;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One forging phone must neither stall its cluster nor drive it onto the tower. */
class ForgeryTest extends SimulationFixture {
  @ParameterizedTest
  @CsvSource({
    "member, feedback",
    "member, head_claim",
    "member, time",
    "member, address",
    "head, feedback",
    "head, head_claim",
    "head, time",
    "head, address"
  })
  void forgery_isTolerated(String role, String kind) throws IOException {
    runAttack(
        "{'at_s': 7, 'action': 'forge', 'kinds': ['%s'], 'target': {'role': '%s', 'count': 1}}"
            .formatted(kind, role));
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "head"})
  void pollutionUnderSpoofedAddresses_isTolerated(String role) throws IOException {
    runAttack(
        """
        {'at_s': 7, 'action': 'forge', 'kinds': ['address'], 'label': 'attacker',
         'target': {'role': '%s', 'count': 1}},
        {'at_s': 7, 'action': 'pollute', 'share': 0.2, 'target': {'label': 'attacker'}}"""
            .formatted(role));
  }

  /** At this bit rate there is too little spare airtime to recover without checksums. */
  @Test
  void sameErrorUnderSpoofedAddresses_isTolerated() throws IOException {
    String events =
        """
        events=[{'at_s': 7, 'action': 'forge', 'kinds': ['address'], 'label': 'attacker',
         'target': {'role': 'member', 'count': 1}},
        {'at_s': 7, 'action': 'pollute', 'same_error': true, 'target': {'label': 'attacker'}}]""";
    Report report = runScenario(createSmallScenario("streams.0.mbps=10", events));
    assertAtLeast(report, "full_share", 0.99);
    assertAtMost(report, "tower_copies", 1.5);
  }

  private void runAttack(String eventsJson) throws IOException {
    Report report =
        runScenario(createSmallScenario("streams.0.mbps=4", "events=[" + eventsJson + "]"));
    assertAtLeast(report, "full_share", 0.99);
    assertAtMost(report, "tower_copies", 1.5);
  }
}
