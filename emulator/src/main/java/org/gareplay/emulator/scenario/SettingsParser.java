package org.gareplay.emulator.scenario;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Reads the sections {@code radio}, {@code tower}, {@code phones}, {@code origin} and {@code
 * declared}.
 */
final class SettingsParser {
  private static final double MAX_LINK_MBPS = 1e6;
  private static final double MAX_DELAY_MS = 60_000;
  private static final double MAX_GAIN_DB = 60;

  private SettingsParser() {}

  static ChannelSettings readRadio(JsonField radio) {
    radio.rejectUnknownKeys(
        "width_mhz max_rate_mbps max_power_dbm path_loss_exponent shadowing_db rician_k_db coherence_ms busy_dbm capture_db corrupt_share duplicate_share late_share power_control rssi rate_control aggregation");
    List<Integer> ratesMbps = Stream.of(Rate.values()).map(Rate::getMbps).toList();
    return new ChannelSettings(
        readIntChoice(radio.getMember("width_mhz", 20), List.of(20, 40, 80)),
        Rate.findAtMost(readIntChoice(radio.getMember("max_rate_mbps", 54), ratesMbps)),
        radio.getMember("max_power_dbm", 15).getDouble(-40, 40),
        radio.getMember("path_loss_exponent", 3).getDouble(1, 8),
        radio.getMember("shadowing_db", 4).getDouble(0, 30),
        radio.getMember("rician_k_db", 6).readOptional(field -> field.getDouble(-100, 100)),
        radio.getMember("coherence_ms", 50).getDouble(0.001, 1000.0 * Limits.MAX_DURATION_S),
        radio.getMember("busy_dbm", -82).getDouble(-120, 0),
        radio.getMember("capture_db", 10).readOptional(field -> field.getDouble(0, 100)),
        Fields.readShare(radio.getMember("corrupt_share", 0)),
        Fields.readShare(radio.getMember("duplicate_share", 0)),
        Fields.readShare(radio.getMember("late_share", 0)),
        radio.getMember("power_control", true).getBoolean(),
        radio.getMember("rssi", true).getBoolean(),
        radio.getMember("rate_control", true).getBoolean(),
        radio.getMember("aggregation", true).getBoolean());
  }

  static TowerSettings readTower(JsonField tower) {
    tower.rejectUnknownKeys(
        "sectors edges_per_sector sector_mbps downloader_limit delay_ms stall_gap_s stall_ms");
    return new TowerSettings(
        tower.getMember("sectors", 1).getInt(1, VenueMap.MAX_BLOCK_COUNT),
        tower.getMember("edges_per_sector", 2).getInt(1, 8),
        tower.getMember("sector_mbps", 100).getDouble(0.001, MAX_LINK_MBPS),
        tower
            .getMember("downloader_limit")
            .readOptional(field -> field.getInt(1, Integer.MAX_VALUE)),
        Fields.readRange(tower.getMember("delay_ms", List.of(20, 40)), 0, MAX_DELAY_MS),
        readOutages(tower, "stall_gap_s", "stall_ms"));
  }

  static PhoneSettings readPhones(JsonField phones) {
    phones.rejectUnknownKeys(
        "loss loss_burst_ms downlink_mbps uplink_mbps clock_offset_ms clock_drift_ppm battery cache_mb body_loss_db tx_bias_db rssi_bias_db send_jitter_ms scan_gap_s scan_ms");
    double maxOffsetMs = 1000.0 * Limits.MAX_DURATION_S;
    return new PhoneSettings(
        Fields.readRange(phones.getMember("loss", List.of(0.1, 0.3)), 0, 1),
        Fields.readRange(phones.getMember("loss_burst_ms", 10), 0, MAX_DELAY_MS),
        Fields.readRange(phones.getMember("downlink_mbps", 8), 0, MAX_LINK_MBPS),
        Fields.readRange(phones.getMember("uplink_mbps", 0.5), 0, MAX_LINK_MBPS),
        Fields.readRange(
            phones.getMember("clock_offset_ms", List.of(-500, 500)), -maxOffsetMs, maxOffsetMs),
        Fields.readRange(phones.getMember("clock_drift_ppm", List.of(-50, 50)), -10_000, 10_000),
        Fields.readRange(phones.getMember("battery", List.of(0.3, 1)), 0, 1),
        Fields.readRange(phones.getMember("cache_mb", 200), 0, 1e6),
        Fields.readRange(phones.getMember("body_loss_db", 0), 0, MAX_GAIN_DB),
        Fields.readRange(phones.getMember("tx_bias_db", 0), -MAX_GAIN_DB, MAX_GAIN_DB),
        Fields.readRange(phones.getMember("rssi_bias_db", 0), -MAX_GAIN_DB, MAX_GAIN_DB),
        Fields.readRange(phones.getMember("send_jitter_ms", 0), 0, MAX_DELAY_MS),
        readOutages(phones, "scan_gap_s", "scan_ms"));
  }

  static OriginSettings readOrigin(JsonField origin) {
    origin.rejectUnknownKeys("replicas fsync_ms");
    return new OriginSettings(
        readIntChoice(origin.getMember("replicas", 3), List.of(1, 3)),
        origin.getMember("fsync_ms", 5).getDouble(0, MAX_DELAY_MS));
  }

  static DeclaredSettings readDeclared(JsonField declared) {
    declared.rejectUnknownKeys("map_error_m downloader_limit_factor");
    return new DeclaredSettings(
        declared.getMember("map_error_m", 0).getDouble(0, 1000),
        declared.getMember("downloader_limit_factor", 1).getDouble(0.01, 100));
  }

  private static OutageSettings readOutages(JsonField section, String gapKey, String durationKey) {
    return new OutageSettings(
        section
            .getMember(gapKey)
            .readOptional(gap -> Fields.readRange(gap, 0.01, Limits.MAX_DURATION_S)),
        Fields.readRange(section.getMember(durationKey, 0), 0, MAX_DELAY_MS));
  }

  private static int readIntChoice(JsonField field, List<Integer> choices) {
    return choices.stream()
        .filter(choice -> field.node().isNumber() && field.node().doubleValue() == choice)
        .findFirst()
        .orElseThrow(() -> field.createTypeError("one of " + choices));
  }
}
