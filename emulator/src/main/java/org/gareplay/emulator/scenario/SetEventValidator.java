package org.gareplay.emulator.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.emulator.json.JsonField;
import org.jspecify.annotations.Nullable;

/**
 * Refuses {@code set} events that are valid alone, but not while they overlap. A target's nodes and
 * their times are known only during the run, so any two events that may meet on a node must agree.
 */
final class SetEventValidator {
  private static final long NEVER_US = Long.MAX_VALUE;

  /**
   * A part of an event, which starts between the two start times on each of its nodes.
   *
   * @param target null for the values of the whole venue
   */
  private record Assignment(
      int eventIndex,
      Action.SetValues action,
      @Nullable Target target,
      long minStartUs,
      long maxStartUs,
      long minEndUs,
      long maxEndUs) {
    boolean mayApplyAt(long timeUs) {
      return minStartUs <= timeUs && timeUs < maxEndUs;
    }

    boolean appliesToAllAt(long timeUs) {
      return minStartUs == maxStartUs
          && minStartUs <= timeUs
          && timeUs < minEndUs
          && (target == null
              || (target.role() == target.role().getNodeKind()
                  && target.equals(new Target(target.role(), null, null, null, null, null))));
    }
  }

  private final Consumer<Map<String, String>> validator;
  private final boolean phonesMove;
  private final Set<String> validCombinations = new HashSet<>();

  private SetEventValidator(Scenario scenario, Consumer<Map<String, String>> validator) {
    this.validator = validator;
    phonesMove =
        scenario.events().stream().anyMatch(event -> event.action() instanceof Action.Walk);
  }

  /** Passes each combination of values that may be in force in the run to {@code validator}. */
  static void validateOverlaps(Scenario scenario, Consumer<Map<String, String>> validator) {
    List<Assignment> assignments = listAssignments(scenario);
    SortedSet<Long> timesUs = new TreeSet<>();
    for (Assignment assignment : assignments) {
      Collections.addAll(timesUs, assignment.minStartUs, assignment.minEndUs);
    }
    SetEventValidator instance = new SetEventValidator(scenario, validator);
    for (long timeUs : timesUs) {
      instance.validateTime(
          timeUs,
          assignments.stream().filter(each -> each.mayApplyAt(timeUs)).toList(),
          assignments.stream()
              .anyMatch(each -> each.appliesToAllAt(timeUs) != each.appliesToAllAt(timeUs - 1)));
    }
  }

  /** Unless {@code certainChanged}, an earlier call has validated the pairs that started before. */
  private void validateTime(long timeUs, List<Assignment> active, boolean certainChanged) {
    List<Assignment> certain = active.stream().filter(each -> each.appliesToAllAt(timeUs)).toList();
    List<Assignment> possible =
        active.stream().filter(each -> !each.appliesToAllAt(timeUs)).toList();
    validateCombination(timeUs, certain, null);
    for (Assignment first : possible) {
      if (!certainChanged && first.minStartUs < timeUs) {
        continue;
      }
      for (Assignment second : possible) {
        if (mayShareNode(first.target, second.target)) {
          List<Assignment> combination =
              Stream.concat(certain.stream(), Stream.of(first, second).distinct()).toList();
          validateCombination(timeUs, combination, first);
          validateCombination(timeUs, combination, first.equals(second) ? null : second);
        }
      }
    }
  }

  /** Applies {@code delayed} at its latest start, and the others at their earliest. */
  private void validateCombination(
      long timeUs, List<Assignment> assignments, @Nullable Assignment delayed) {
    List<Assignment> ordered =
        assignments.stream()
            .sorted(
                Comparator.comparing((Assignment each) -> each.target != null)
                    .thenComparingLong(
                        each -> each.equals(delayed) ? each.maxStartUs : each.minStartUs)
                    .thenComparingInt(Assignment::eventIndex))
            .toList();
    Map<String, String> values =
        Action.SetValues.mergeValues(ordered.stream().map(Assignment::action));
    try {
      if (ordered.size() > 1 && validCombinations.add(values.toString())) {
        validator.accept(values);
      }
    } catch (IllegalArgumentException e) {
      Assignment latest =
          Collections.max(
              ordered,
              Comparator.comparingLong(Assignment::minStartUs)
                  .thenComparingInt(Assignment::eventIndex));
      throw new IllegalArgumentException(
          "events.%d.values: invalid with the other values in force at %s s: %s"
              .formatted(latest.eventIndex, JsonField.formatNumber(timeUs / 1e6), e.getMessage()),
          e);
    }
  }

  private boolean mayShareNode(@Nullable Target first, @Nullable Target second) {
    return first == null
        || second == null
        || ((first.clusters() == null
                || second.clusters() == null
                || !Collections.disjoint(first.clusters(), second.clusters()))
            && (phonesMove
                || first.area() == null
                || second.area() == null
                || first.area().intersectsRectangle(second.area())));
  }

  private static List<Assignment> listAssignments(Scenario scenario) {
    List<Assignment> assignments = new ArrayList<>();
    for (int index = 0; index < scenario.events().size(); index++) {
      ScenarioEvent event = scenario.events().get(index);
      if (event.action() instanceof Action.SetValues action) {
        Target.Role role = event.target().role();
        ScenarioEvent.Interval interval = event.drawGlobalInterval(scenario, index);
        long startUs = interval.startUs();
        long endUs = interval.endUs() == null ? NEVER_US : interval.endUs();
        assignments.add(
            new Assignment(
                index, action.selectGlobalValues(role), null, startUs, startUs, endUs, endUs));
        long minStartUs = Math.round(1e6 * event.atS().min());
        long maxStartUs = Math.round(1e6 * event.atS().max());
        Range durationS = event.durationS();
        assignments.add(
            new Assignment(
                index,
                action.selectNodeValues(role),
                event.target(),
                minStartUs,
                maxStartUs,
                durationS == null ? NEVER_US : minStartUs + Math.round(1e6 * durationS.min()),
                durationS == null ? NEVER_US : maxStartUs + Math.round(1e6 * durationS.max())));
      }
    }
    assignments.removeIf(assignment -> assignment.action.values().isEmpty());
    return assignments;
  }
}
