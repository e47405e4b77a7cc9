package org.gareplay.emulator.calibrate;

import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.scenario.Overrides;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;

/** The scenario values that apply to a calibration run. */
public record CalibrationConfig(long seed, double durationS, ChannelSettings settings) {
  /** The parameters of the ns-3 reference runs. The layout only satisfies the parser. */
  private static final String NS3_SCENARIO =
      """
      {"duration_s": 9,
       "radio": {"shadowing_db": 0, "rician_k_db": null, "capture_db": null},
       "layout": [{"shape": "disc", "radius_m": 1, "phones": 1}]}
      """;

  /** Returns the ns-3 parameters with the given {@code PATH=VALUE} overrides. */
  public static CalibrationConfig parseAssignments(List<String> assignments) {
    for (String path : Overrides.parseAssignments(assignments).keySet()) {
      if (!path.matches("seed|duration_s|radio\\..*")) {
        throw new IllegalArgumentException(path + ": expected seed, duration_s or radio.KEY");
      }
    }
    Scenario scenario = ScenarioParser.parseJson(NS3_SCENARIO, Path.of("."), assignments);
    return new CalibrationConfig(scenario.seed(), scenario.durationS(), scenario.radio());
  }
}
