package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Target;

/** Selects the nodes of an event, and keeps the labels. */
final class TargetResolver {
  private final RunContext context;
  private final HeadMonitor headMonitor;
  private final RecentTransmissions transmissions;
  private final Map<String, Set<NodeState>> nodesByLabel = new HashMap<>();

  TargetResolver(RunContext context, HeadMonitor headMonitor, RecentTransmissions transmissions) {
    this.context = context;
    this.headMonitor = headMonitor;
    this.transmissions = transmissions;
  }

  /** Returns the event's nodes in ascending order, and saves them under its label. */
  List<NodeState> resolveTarget(ScenarioEvent event, Random random) {
    Target target = event.target();
    List<NodeState> selected = new ArrayList<>();
    long[] byteCounts = transmissions.countRetainedBytes(context.getNowUs());
    for (List<? extends NodeState> group : listGroups(target)) {
      // Shuffling before filtering keeps the draws independent of the protocol's choice of heads.
      List<NodeState> candidates = new ArrayList<>(group);
      Collections.shuffle(candidates, random);
      candidates.removeIf(node -> !matchesFilters(node, target));
      if (target.role() == Target.Role.HEAD) {
        candidates.sort(Comparator.comparingLong(node -> -byteCounts[node.id.index()]));
      }
      selected.addAll(candidates.subList(0, target.getSelectedCount(candidates.size())));
    }
    selected.sort(Comparator.comparingInt(node -> node.id.index()));
    if (event.label() != null) {
      nodesByLabel.put(event.label(), Set.copyOf(selected));
    }
    return selected;
  }

  /** Returns the groups to which {@code count} and {@code share} apply separately. */
  private List<? extends List<? extends NodeState>> listGroups(Target target) {
    List<Integer> clusters =
        target.clusters() == null
            ? IntStream.range(0, context.venue.clusters().size()).boxed().toList()
            : target.clusters().stream().distinct().toList();
    return switch (target.role()) {
      case PHONE, HEAD, MEMBER -> clusters.stream().map(context::getClusterPhones).toList();
      case EDGE ->
          List.of(
              clusters.stream()
                  .flatMap(cluster -> context.getClusterEdges(cluster).stream())
                  .distinct()
                  .toList());
      case ORIGIN, ORIGIN_LEADER -> List.of(context.replicas);
      case CAMERA -> List.of(context.cameras);
    };
  }

  private boolean matchesFilters(NodeState node, Target target) {
    if (target.label() != null
        && !nodesByLabel.getOrDefault(target.label(), Set.of()).contains(node)) {
      return false;
    }
    if (!(node instanceof PhoneState phone)) {
      return target.role() != Target.Role.ORIGIN_LEADER
          || context.driver.getOriginLeader().equals(OptionalInt.of(node.id.index()));
    }
    if (target.area() != null
        && !target.area().containsPoint(phone.position.xM(), phone.position.yM())) {
      return false;
    }
    return switch (target.role()) {
      case HEAD -> headMonitor.sampleIfHead(phone) != null;
      case MEMBER ->
          !phone.hasAction(Action.Crash.class)
              && !phone.isPaused
              && headMonitor.sampleIfHead(phone) == null;
      default -> true;
    };
  }
}
