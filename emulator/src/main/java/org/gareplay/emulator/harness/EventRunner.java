package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Target;

/** Fires and undoes the scenario's events, and records them in the history. */
final class EventRunner {
  private static final long RESTART_NOTICE_US = 5_000_000;
  private static final long RESTART_POLL_INTERVAL_US = 20_000;

  private final List<ScenarioEvent> events = new ArrayList<>();
  private final RunContext context;
  private final NodeController controller;
  private final TargetResolver resolver;
  private final Walkers walkers;
  private final Set<String> warnings = new LinkedHashSet<>();

  EventRunner(RunContext context, NodeController controller, TargetResolver resolver) {
    this.context = context;
    this.controller = controller;
    this.resolver = resolver;
    walkers = new Walkers(context);
    context.scenario.events().forEach(this::addEvent);
  }

  void addEvent(ScenarioEvent event) {
    int eventIndex = events.size();
    events.add(event);
    if (event.action() instanceof Action.Crash crash && crash.diskAgeS() > 0) {
      // The target is not known yet.
      context.scheduler.scheduleTask(
          Scheduler.toMicroseconds(event.atS().min() - crash.diskAgeS()),
          -1,
          () ->
              context.replicas.forEach(
                  replica -> context.driver.copyDisk(replica.id.index(), eventIndex)));
    }
    context.scheduler.scheduleTask(
        Scheduler.toMicroseconds(event.atS().min()), eventIndex, () -> fireEvent(eventIndex));
  }

  /** Returns one sentence for each event that selected no node, or ended late. */
  List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  /** Crashes a phone for the rest of the run. */
  void crashPhone(PhoneState phone) {
    applyAction(new Action.Crash(false, false), List.of(phone));
  }

  private void fireEvent(int eventIndex) {
    ScenarioEvent event = events.get(eventIndex);
    if (event.action() instanceof Action.Interfere interfere) {
      scheduleGlobalAction(
          eventIndex,
          () -> {
            int interfererId = context.channel.addInterferer(interfere.interferer());
            return () -> context.channel.removeInterferer(interfererId);
          });
    } else if (event.action() instanceof Action.SetValues values) {
      fireSetEvent(eventIndex, values, event.target().role());
    } else {
      scheduleNodeActions(eventIndex, event.action());
    }
  }

  /** Splits the values into those of the target and those of the whole venue. */
  private void fireSetEvent(int eventIndex, Action.SetValues action, Target.Role role) {
    Action.SetValues nodeAction = action.selectNodeValues(role);
    Action.SetValues globalAction = action.selectGlobalValues(role);
    if (!globalAction.values().isEmpty()) {
      scheduleGlobalAction(
          eventIndex,
          () -> {
            context.overrides.globalActions.add(globalAction);
            controller.reconcileGlobalSettings();
            return () -> {
              NodeState.removeAction(context.overrides.globalActions, globalAction);
              controller.reconcileGlobalSettings();
            };
          });
    }
    if (!nodeAction.values().isEmpty() || events.get(eventIndex).label() != null) {
      scheduleNodeActions(eventIndex, nodeAction);
    }
  }

  /** Schedules an action without a target; {@code start} applies it and returns its undo step. */
  private void scheduleGlobalAction(int eventIndex, Supplier<Runnable> start) {
    ScenarioEvent event = events.get(eventIndex);
    ScenarioEvent.Interval interval = event.drawGlobalInterval(context.scenario, eventIndex);
    context.scheduler.scheduleTask(
        interval.startUs(),
        eventIndex,
        () -> {
          recordFault(event.action(), false, List.of());
          Runnable undo = start.get();
          if (interval.endUs() != null) {
            context.scheduler.scheduleTask(
                interval.endUs(),
                eventIndex,
                () -> {
                  recordFault(event.action(), true, List.of());
                  undo.run();
                });
          }
        });
  }

  private void scheduleNodeActions(int eventIndex, Action action) {
    ScenarioEvent event = events.get(eventIndex);
    Random targetRandom =
        new Random(context.scenario.createRandom("event target", eventIndex).nextLong());
    Map<Long, List<NodeState>> nodesByStartUs = new TreeMap<>();
    Map<Long, List<NodeState>> nodesByEndUs = new TreeMap<>();
    for (NodeState node : resolver.resolveTarget(event, targetRandom)) {
      ScenarioEvent.Interval interval =
          event.drawInterval(
              context.scenario.createRandom("times of event " + eventIndex, node.id.index()));
      nodesByStartUs.computeIfAbsent(interval.startUs(), key -> new ArrayList<>()).add(node);
      if (interval.endUs() != null) {
        nodesByEndUs.computeIfAbsent(interval.endUs(), key -> new ArrayList<>()).add(node);
        if (action instanceof Action.Crash) {
          context.scheduler.scheduleTask(
              Math.max(interval.startUs(), interval.endUs() - RESTART_NOTICE_US),
              () -> context.driver.prepareRestart(node.id));
        }
      }
    }
    if (nodesByStartUs.isEmpty()) {
      warnings.add("events." + eventIndex + ".target selected no node.");
    }
    nodesByStartUs.forEach(
        (timeUs, nodes) ->
            context.scheduler.scheduleTask(
                timeUs,
                eventIndex,
                () -> {
                  if (action instanceof Action.Crash crash && crash.diskAgeS() > 0) {
                    nodes.forEach(node -> node.pendingDiskCopy = eventIndex);
                  }
                  applyAction(action, nodes);
                }));
    nodesByEndUs.forEach(
        (timeUs, nodes) ->
            context.scheduler.scheduleTask(
                timeUs, eventIndex, () -> undoWhenReady(eventIndex, action, nodes)));
  }

  /** Extends a crash until the driver can run the node, so that the history has its true end. */
  private void undoWhenReady(int eventIndex, Action action, List<NodeState> nodes) {
    List<NodeState> readyNodes = new ArrayList<>();
    List<NodeState> delayedNodes = new ArrayList<>();
    for (NodeState node : nodes) {
      boolean isReady = !(action instanceof Action.Crash) || context.driver.prepareRestart(node.id);
      (isReady ? readyNodes : delayedNodes).add(node);
    }
    if (!readyNodes.isEmpty()) {
      undoAction(action, readyNodes);
    }
    if (!delayedNodes.isEmpty()) {
      warnings.add(
          "events."
              + eventIndex
              + " outlasted its duration_s, until a phone's process had started.");
      context.scheduler.scheduleTask(
          context.getNowUs() + RESTART_POLL_INTERVAL_US,
          eventIndex,
          () -> undoWhenReady(eventIndex, action, delayedNodes));
    }
  }

  void applyAction(Action action, List<NodeState> nodes) {
    recordFault(action, false, nodes);
    for (NodeState node : nodes) {
      if (action instanceof Action.Walk walk && node instanceof PhoneState phone) {
        walkers.startWalk(
            phone,
            walk,
            context.scenario.createRandom("walk at " + context.getNowUs(), phone.index));
      }
      controller.applyAction(node, action);
    }
  }

  void undoAction(Action action, List<NodeState> nodes) {
    recordFault(action, true, nodes);
    for (NodeState node : nodes) {
      if (action instanceof Action.Walk walk && node instanceof PhoneState phone) {
        walkers.stopWalk(phone, walk);
      }
      controller.undoAction(node, action);
    }
  }

  private void recordFault(Action action, boolean isUndo, List<NodeState> nodes) {
    List<NodeId> ids = nodes.stream().map(node -> node.id).toList();
    context.history.accept(
        new HistoryEvent.Fault(
            context.getActionTimeUs(),
            action.getJsonName(),
            isUndo,
            ids.stream().filter(NodeId::isPhone).map(NodeId::index).toList(),
            ids.stream()
                .filter(id -> !id.isPhone())
                .map(id -> toLowerCase(id.kind()) + "-" + id.index())
                .toList(),
            action instanceof Action.Cut cut
                ? cut.links().stream().map(EventRunner::toLowerCase).toList()
                : List.of()));
  }

  private static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
