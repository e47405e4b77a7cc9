package org.gareplay.emulator.scenario;

import org.jspecify.annotations.Nullable;

/**
 * One element of a scenario's {@code events}. Ranges are drawn per node.
 *
 * @param durationS the time until the action is undone, or null if it lasts
 * @param label the name under which the selected nodes are saved for later targets
 */
public record ScenarioEvent(
    Range atS, Action action, Target target, @Nullable Range durationS, @Nullable String label) {}
