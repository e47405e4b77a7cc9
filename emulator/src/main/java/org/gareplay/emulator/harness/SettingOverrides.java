package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Scenario;

/** The scenario with the {@code set} actions that are in force; the latest one wins. */
final class SettingOverrides {
  /** The active overrides that apply to all nodes, in order of application. */
  final List<Action.SetValues> globalActions = new ArrayList<>();

  private final Scenario initialScenario;
  private final Map<List<Map.Entry<String, String>>, Scenario> parsedScenarios = new HashMap<>();

  SettingOverrides(Scenario initialScenario) {
    this.initialScenario = initialScenario;
  }

  Scenario getGlobalScenario() {
    return applyActions(globalActions.stream());
  }

  Scenario getNodeScenario(NodeState node) {
    return applyActions(
        Stream.concat(globalActions.stream(), node.findActions(Action.SetValues.class)));
  }

  private Scenario applyActions(Stream<Action.SetValues> actions) {
    Map<String, String> values = Action.SetValues.mergeValues(actions);
    if (values.isEmpty()) {
      return initialScenario;
    }
    // The other events need not be valid with these values.
    values.put("events", "[]");
    return parsedScenarios.computeIfAbsent(
        List.copyOf(values.entrySet()), key -> initialScenario.withValues(values));
  }
}
