package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the shipped scenarios to their targets, on seed 1. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long-simulation")
class ScenarioTargetTest extends SimulationFixture {
  /** Enables the other scenarios of 1,000 phones, which need several core-minutes each. */
  private static final String LARGE_PROPERTY = "gareplay.largeScenarios";

  @Test
  void cluster() throws IOException {
    Report report = runScenario(readScenario("cluster"));
    assertAtLeast(report, "full_share", 0.999);
    assertAtMost(report, "tower_copies", 1.1);
    assertAtMost(report, "collision_share", 0.05);
    assertAtMost(report, "control_airtime_share", 0.03);
    assertAtMost(report, "publish_lag_p99_ms", 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wide-cluster", "shadowed-members"})
  void membersBeyondTheHeadsRange(String name) throws IOException {
    assertAtLeast(runSampledScenario(readScenario(name)), "full_share", 0.99);
  }

  @Test
  void headChurn() throws IOException {
    Report report = runSampledScenario(readScenario("head-churn"));
    assertAtLeast(report, "full_share", 0.999);
    assertAtLeast(report, "failover_count", 13);
    assertAtMost(report, "failover_max_ms", 1000);
    assertAtMost(report, "failover_p50_ms", 400);
    assertAtMost(report, "tower_copies", 1.3);
  }

  @Test
  void rejoin() throws IOException {
    Report report = runSampledScenario(readScenario("rejoin"));
    assertAtLeast(report, "recovery_request_count", 5 * 29 + 30 * 9);
    assertAtLeast(report, "recovered_share", 1);
    assertAtLeast(report, "full_share", 0.99);
    assertAtMost(report, "publish_lag_max_ms", 2000);
  }

  @Test
  void longClip() throws IOException {
    Report report =
        runSampledScenario(
            readScenario(
                "goal-rush",
                "layout.0.phones=15",
                "duration_s=50",
                "clips=[{'name':'long','at_s':8,'duration_s':40,'audience':0.5,'median_delay_s':0.3}]"));

    assertAtLeast(report, "full_share", 0.999);
    assertAtLeast(report, "clip_complete_share", 1);
    assertAtMost(report, "clip_stall_share", 0.01);
    assertAtMost(report, "clip_start_p95_ms", 2000);
  }

  @Test
  void radioOverload() throws IOException {
    assertAtLeast(runSampledScenario(readScenario("radio-overload")), "key_share", 0.999);
  }

  @Test
  void pollution() throws IOException {
    Report report = runScenario(readScenario("pollution"));
    assertAtLeast(report, "full_share", 0.99);
    assertAtMost(report, "tower_copies", 1.5);
  }

  @Test
  void stand() throws IOException {
    Report report = runScenario(readScenario("stand"));
    assertAtLeast(report, "full_share", 0.999);
    assertAtMost(report, "tower_copies", 0.3);
    assertAtMost(report, "control_airtime_share", 0.05);
  }

  @Test
  @EnabledIfSystemProperty(named = LARGE_PROPERTY, matches = "true")
  void radioBlackout() throws IOException {
    Report report = runScenario(readScenario("radio-blackout"));
    assertThat(report.getFullShareFrom(34)).isBetween(0.999, 1.0);
  }

  @Test
  @EnabledIfSystemProperty(named = LARGE_PROPERTY, matches = "true")
  void goalRush() throws IOException {
    Report report = runScenario(readScenario("goal-rush"));
    assertAtLeast(report, "full_share", 0.999);
    assertAtLeast(report, "clip_complete_share", 1);
    assertAtMost(report, "clip_start_p95_ms", 2000);
    assertAtMost(report, "clip_stall_share", 0.01);
    assertAtMost(report, "tower_copies", 0.4);
  }
}
