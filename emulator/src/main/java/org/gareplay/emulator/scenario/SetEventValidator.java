package org.gareplay.emulator.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.json.JsonField;

/** Refuses {@code set} events that are valid alone, but not while they overlap. */
final class SetEventValidator {
  private record Transition(long timeUs, int eventIndex, Action.SetValues action) {}

  private SetEventValidator() {}

  /** Passes each combination of values that is in force during the run to {@code validator}. */
  static void validateOverlaps(Scenario scenario, Consumer<Map<String, String>> validator) {
    Map<Integer, Action.SetValues> activeActions = new LinkedHashMap<>();
    Set<String> validCombinations = new HashSet<>();
    for (Transition transition : listTransitions(scenario)) {
      if (activeActions.remove(transition.eventIndex()) == null) {
        activeActions.put(transition.eventIndex(), transition.action());
      }
      Map<String, String> values = Action.SetValues.mergeValues(activeActions.values().stream());
      try {
        if (activeActions.size() > 1 && validCombinations.add(values.toString())) {
          validator.accept(values);
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "events.%d.values: invalid with the other values in force at %s s: %s"
                .formatted(
                    transition.eventIndex(),
                    JsonField.formatNumber(transition.timeUs() / 1e6),
                    e.getMessage()),
            e);
      }
    }
  }

  private static List<Transition> listTransitions(Scenario scenario) {
    List<Transition> transitions = new ArrayList<>();
    for (int index = 0; index < scenario.events().size(); index++) {
      ScenarioEvent event = scenario.events().get(index);
      if (event.action() instanceof Action.SetValues action) {
        ScenarioEvent.Interval interval = event.drawGlobalInterval(scenario, index);
        transitions.add(new Transition(interval.startUs(), index, action));
        if (interval.endUs() != null) {
          transitions.add(new Transition(interval.endUs(), index, action));
        }
      }
    }
    transitions.sort(Comparator.comparingLong(Transition::timeUs));
    return transitions;
  }
}
