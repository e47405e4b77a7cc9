package org.gareplay.emulator.scenario;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One element of a scenario's {@code events}. Ranges are drawn per node.
 *
 * @param durationS the time until the action is undone, or null if it lasts
 * @param label the name under which the selected nodes are saved for later targets
 */
public record ScenarioEvent(
    Range atS, Action action, Target target, @Nullable Range durationS, @Nullable String label) {
  /** When an action is in force; {@code endUs} is null if it lasts. */
  public record Interval(long startUs, @Nullable Long endUs) {}

  /** Draws the times of an action on the whole venue. */
  public Interval drawGlobalInterval(Scenario scenario, int eventIndex) {
    return drawInterval(scenario.createRandom("event times", eventIndex));
  }

  public Interval drawInterval(SplittableRandom random) {
    long startUs = Math.round(1e6 * atS.drawValue(random));
    return new Interval(
        startUs,
        durationS == null
            ? null
            : Long.valueOf(startUs + Math.round(1e6 * durationS.drawValue(random))));
  }
}
