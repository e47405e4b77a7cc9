package org.gareplay.server.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatusWindowTest {
  private final StatusWindow window = new StatusWindow();

  @Test
  void measuresOnlyTheLastSeconds() {
    for (int second = 0; second < 60; second++) {
      window.addSample(
          1000L * second,
          createStatus(
              0,
              Math.min(second, 40),
              Math.max(0, second - 40),
              Math.max(0, second - 50) * 1_000_000L));
    }
    RecentActivity recent = window.measureActivity(60_000, createStatus(0, 40, 20, 10_000_000));
    assertThat(recent.towerMbps()).isEqualTo(8);
    assertThat(recent.streams().get(0).playback()).isEqualTo(new Playback(0, 0, 0, 10, 0));
  }

  @Test
  void isStartingUntilEveryPhoneHasHadTimeToReport() {
    EdgeStatus status = createStatus(0, 0, 0, 0);
    for (int second = 0; second < 15; second++) {
      assertThat(window.measureActivity(1000L * second, status).starting()).isTrue();
      window.addSample(1000L * second, status);
    }
    assertThat(window.measureActivity(15_000, status).starting()).isFalse();
  }

  @Test
  void metricsFollowEachStreamUntilItIsRemoved() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    window.addSample(0, createStatus(0, 0, 0, 0));
    EdgeReport playing = createReport(createStatus(500, 3, 1, 0));
    EdgeMetrics metrics = new EdgeMetrics(registry, playing);
    metrics.updateMeters(playing);
    assertThat(registry.scrape())
        .contains(
            "gareplay_edge_stream_live{stream=\"main\"} 1.0",
            "gareplay_edge_stream_silent{stream=\"main\"} 0.0",
            "gareplay_edge_stream_motion_share{stream=\"main\"} 0.75",
            "gareplay_edge_stream_played_mbps{stream=\"main\"} 3.0",
            "gareplay_edge_segments_played_total{outcome=\"full\",stream=\"main\"} 3.0");

    metrics.updateMeters(createReport(createStatus(6000, 3, 1, 0)));
    assertThat(registry.scrape())
        .contains(
            "gareplay_edge_stream_live{stream=\"main\"} 0.0",
            "gareplay_edge_stream_silent{stream=\"main\"} 1.0",
            "gareplay_edge_stream_motion_share{stream=\"main\"} 0.0");

    metrics.updateMeters(createReport(new EdgeStatus(0, 0, 0, List.of(), List.of(), Map.of())));
    assertThat(registry.scrape()).doesNotContain("stream=\"main\"");
  }

  @ParameterizedTest
  @CsvSource({"24, 0, true", "3, 3, true", "3, 0, false"})
  void keepsLostPhonesUntilTheyReturn(int phoneCount, long timedOutCount, boolean expectedLost) {
    addSamples(0, 10, createSectorStatus(phoneCount, 0));
    EdgeStatus empty = createSectorStatus(0, timedOutCount);
    addSamples(10, 3600, empty);
    assertThat(window.measureActivity(3_600_000, empty).peak().isLost(0)).isEqualTo(expectedLost);

    EdgeStatus returned = createSectorStatus(phoneCount / 2, timedOutCount);
    addSamples(3600, 4000, returned);
    assertThat(window.measureActivity(4_000_000, returned).peak())
        .isEqualTo(new PhonePeak(phoneCount / 2, 0));
  }

  @Test
  void ignoresTheTimeoutsOfPhonesThatMovedToAnotherEdge() {
    addSamples(0, 10, createSectorStatus(3, 0));
    addSamples(10, 30, createSectorStatus(3, 3));
    EdgeStatus empty = createSectorStatus(0, 3);
    addSamples(30, 40, empty);

    assertThat(window.measureActivity(40_000, empty).peak().isLost(0)).isFalse();
  }

  @Test
  void countsTimeoutsThatTheSectorsCountFollowsLate() {
    addSamples(0, 60, createSectorStatus(3, 0));
    addSamples(60, 67, createSectorStatus(3, 3));
    EdgeStatus empty = createSectorStatus(0, 3);
    addSamples(67, 80, empty);

    assertThat(window.measureActivity(80_000, empty).peak().isLost(0)).isTrue();
  }

  @Test
  void keepsASlowTowersDemandWhileTheEdgeProbesForMore() {
    addSamples(0, 5, createBlockStatus(0.5, 1.9));
    EdgeStatus probing = createBlockStatus(0.5, 0.6);
    addSamples(5, 15, probing);
    assertThat(window.measureActivity(15_000, probing).blocks().get(0).towerDemand())
        .isEqualTo(1.9);
    addSamples(15, 60, probing);
    assertThat(window.measureActivity(60_000, probing).blocks().get(0).towerDemand())
        .isEqualTo(0.6);
  }

  @Test
  void attributesTheChannelsRecoveryToTheTowerForAMinute() {
    addSamples(0, 5, createBlockStatus(1.5, 4));
    EdgeStatus recovering = createBlockStatus(3, 0.3);
    addSamples(5, 45, recovering);
    assertThat(window.measureActivity(45_000, recovering).blocks().get(0).towerDemand())
        .isGreaterThan(1);
    addSamples(45, 70, recovering);
    assertThat(window.measureActivity(70_000, recovering).blocks().get(0).towerDemand())
        .isEqualTo(0.3);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 1.03})
  void ignoresTheTowerDemandOfOneScheduleAfterAChangeOfEdge(double airtimeDemand) {
    EdgeStatus handover = createBlockStatus(airtimeDemand, 1.19);
    addSamples(0, 1, handover);
    assertThat(window.measureActivity(100, handover).blocks().get(0).towerDemand()).isLessThan(1);

    EdgeStatus settled = createBlockStatus(airtimeDemand, 0.2);
    addSamples(1, 5, settled);
    assertThat(window.measureActivity(5000, settled).blocks().get(0).towerDemand()).isEqualTo(0.2);
  }

  private void addSamples(int startSecond, int endSecond, EdgeStatus status) {
    for (int second = startSecond; second < endSecond; second++) {
      window.addSample(1000L * second, status);
    }
  }

  private static EdgeStatus createSectorStatus(int phoneCount, long timedOutCount) {
    return new EdgeStatus(
        0, 0, phoneCount, List.of(), List.of(), Map.of("sessions_timed_out", timedOutCount));
  }

  private static EdgeStatus createBlockStatus(double airtimeDemand, double towerDemand) {
    var block =
        new EdgeStatus.Cluster(
            0, 24, List.of(), 18, 1.6, airtimeDemand, towerDemand, Map.of(), null);
    return new EdgeStatus(0, 0, 24, List.of(), List.of(block), Map.of());
  }

  private EdgeReport createReport(EdgeStatus status) {
    return new EdgeReport(0, true, 0, 100, status, window.measureActivity(1000, status), null);
  }

  private static EdgeStatus createStatus(
      long ageMs, long fullCount, long skippedCount, long downlinkBytes) {
    EdgeStatus.Stream stream =
        new EdgeStatus.Stream(
            "main",
            false,
            new EdgeStatus.LatestSegment(ageMs, 2000, false),
            10,
            0,
            Map.of(Outcome.FULL, fullCount, Outcome.SKIPPED, skippedCount),
            4000 * fullCount,
            0);
    return new EdgeStatus(
        0, 0, 0, List.of(stream), List.of(), Map.of("downlink_bytes", downlinkBytes));
  }
}
