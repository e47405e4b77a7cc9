package org.gareplay.emulator.campaign;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.PhoneSettings;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Target;
import org.gareplay.emulator.scenario.Venue;

/** Describes a generated scenario in one line of {@code key=value} words. */
final class ScenarioSummary {
  private ScenarioSummary() {}

  static String formatProperties(Scenario scenario) {
    ChannelSettings radio = scenario.radio();
    PhoneSettings phones = scenario.phones();
    Map<String, Object> values = new LinkedHashMap<>();
    int[] blockSizes =
        scenario.drawVenue().clusters().stream()
            .mapToInt(Venue.Cluster::phoneCount)
            .filter(count -> count > 0)
            .sorted()
            .toArray();
    String shape = scenario.layout().get(0).getClass().getSimpleName().toLowerCase(Locale.ROOT);
    values.put("layout", shape.equals("grid") && scenario.layout().size() > 1 ? "stands" : shape);
    values.put("blocks", blockSizes.length + "/" + scenario.getClusterCount());
    values.put("median_block", blockSizes[(blockSizes.length - 1) / 2]);
    values.put("phones", scenario.getPhoneCount());
    values.put("mhz", radio.widthMhz());
    values.put("rate", radio.maxRate().getMbps());
    values.put("exponent", radio.pathLossExponent());
    values.put("shadowing", radio.shadowingDb());
    values.put("power_control", radio.powerControl());
    values.put("rssi", radio.rssi());
    values.put(
        "duty",
        scenario.events().stream()
            .filter(ScenarioSummary::isForeignTransmitter)
            .findFirst()
            .map(event -> ((Action.Interfere) event.action()).interferer())
            .map(
                interferer -> Math.round(100.0 * interferer.onUs() / interferer.periodUs()) / 100.0)
            .orElse(0.0));
    values.put("burst_ms", formatRange(phones.lossBurstMs()));
    values.put("jitter_ms", formatRange(phones.sendJitterMs()));
    values.put("downlink", formatRange(phones.downlinkMbps()));
    values.put("delay_ms", formatRange(scenario.tower().delayMs()));
    values.put("limit_factor", scenario.declared().downloaderLimitFactor());
    values.put("segment_ms", scenario.streams().get(0).encoding().segmentMs());
    values.put("streams", scenario.streams().size());
    values.put("clips", scenario.clips().size());
    values.put(
        "faults",
        scenario.events().stream()
            .filter(event -> !isForeignTransmitter(event))
            .map(ScenarioSummary::formatFault)
            .distinct()
            .collect(Collectors.joining(",")));
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining(" "));
  }

  private static boolean isForeignTransmitter(ScenarioEvent event) {
    return event.action() instanceof Action.Interfere && event.durationS() == null;
  }

  private static String formatFault(ScenarioEvent event) {
    if (event.action() instanceof Action.SetValues action) {
      return String.join("+", action.values().keySet());
    }
    Target.Role role = event.target().role();
    return event.action().getJsonName()
        + (role == Target.Role.PHONE ? "" : ":" + role.name().toLowerCase(Locale.ROOT));
  }

  private static String formatRange(Range range) {
    String min = JsonField.formatNumber(range.min());
    return range.min() == range.max() ? min : min + "-" + JsonField.formatNumber(range.max());
  }
}
