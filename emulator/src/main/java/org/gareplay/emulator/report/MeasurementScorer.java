package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.gareplay.emulator.channel.ChannelTotals;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;

/** Computes the keys of {@code report.json} that depend on a driver's {@link Measurements}. */
record MeasurementScorer(
    Scenario scenario, Venue venue, DemandCounter demand, Measurements measurements) {
  void writeScores(ObjectNode report) {
    report.put(
        "tower_copies",
        Ratios.divide(measurements.tower().downlinkBytes(), demand.getClusterBytes()));
    report.put("tower_peak_mbps", getPeak(0, Measurements.Sample::towerDownlinkMbps));
    report.put("tower_uplink_peak_mbps", getPeak(0, Measurements.Sample::towerUplinkMbps));
    report.put(
        "tower_uplink_peak_after_warmup_mbps",
        getPeak((long) scenario.warmupS(), Measurements.Sample::towerUplinkMbps));
    report.put("tower_collapses", measurements.tower().collapseCount());

    ChannelTotals totals = measurements.radio().totals();
    report.put(
        "collision_share", Ratios.divide(totals.collisionCount(), totals.nearReceptionCount()));
    report.put(
        "control_airtime_share", getWorstClusterMean(measurements.radio().controlAirtimeShares()));
    report.put(
        "air_bytes_per_source_byte", Ratios.divide(totals.airBytes(), demand.getDistinctBytes()));

    report.put("clock_error_p99_ms", measurements.phones().clockErrorP99Ms());
    if (measurements.phones().clockErrorP99Ms() == null) {
      Report.markUnsampled(report, "clock_error_p99_ms");
    }
    report.put("false_takeovers", measurements.phones().falseTakeoverCount());
    double[] drainsPerHour =
        measurements.phones().batteryDrains().stream()
            .mapToDouble(drain -> drain * 3600 / scenario.durationS())
            .sorted()
            .toArray();
    report.put("worst_battery_per_hour", drainsPerHour[drainsPerHour.length - 1]);
    report.put("median_battery_per_hour", drainsPerHour[(drainsPerHour.length - 1) / 2]);
    report.put("payload_phone_count", measurements.run().payloadPhoneCount());
    report.put("wall_s", measurements.run().wallS());
  }

  /** Adds one value per second for each timeline. */
  void writeSeries(ObjectNode series) {
    writeTimeline(series.putArray("airtime_share"), Measurements.Sample::airtimeShare);
    writeTimeline(
        series.putArray("control_airtime_share"), Measurements.Sample::controlAirtimeShare);
    writeTimeline(series.putArray("tower_downlink_mbps"), Measurements.Sample::towerDownlinkMbps);
    writeTimeline(series.putArray("tower_uplink_mbps"), Measurements.Sample::towerUplinkMbps);
  }

  private void writeTimeline(ArrayNode values, ToDoubleFunction<Measurements.Sample> getter) {
    measurements
        .timeline()
        .forEach(sample -> values.add(Math.rint(getter.applyAsDouble(sample) * 1e4) / 1e4));
  }

  private double getPeak(long firstSecond, ToDoubleFunction<Measurements.Sample> getter) {
    return measurements.timeline().stream().skip(firstSecond).mapToDouble(getter).max().orElse(0);
  }

  private double getWorstClusterMean(List<Double> valuesByPhone) {
    return venue.clusters().stream()
        .map(
            cluster ->
                valuesByPhone.subList(
                    cluster.firstPhone(), cluster.firstPhone() + cluster.phoneCount()))
        .mapToDouble(values -> values.stream().mapToDouble(Double::doubleValue).average().orElse(0))
        .max()
        .orElse(0);
  }
}
