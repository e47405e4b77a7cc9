package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/**
 * The scenario actions that are in force on one node. Overlapping actions are undone separately.
 */
class NodeState {
  final NodeId id;

  /** In order of application. */
  final List<Action> activeActions = new ArrayList<>(0);

  boolean isStarted;
  boolean isPaused;
  boolean isWipePending;
  int startCount;
  long startedAtUs;
  long crashedAtUs = Long.MAX_VALUE;

  /** The copy of its disk on which a replica restarts; see {@link Driver#copyDisk}. */
  @Nullable Integer pendingDiskCopy;

  NodeState(NodeId id) {
    this.id = id;
  }

  /** Removes the instance {@code action}. Equal actions of other events keep their positions. */
  @SuppressWarnings("ReferenceEquality")
  static void removeAction(List<? extends Action> actions, Action action) {
    IntStream.range(0, actions.size())
        .filter(index -> actions.get(index) == action)
        .findFirst()
        .ifPresent(actions::remove);
  }

  final <T extends Action> Stream<T> findActions(Class<T> type) {
    return activeActions.stream().filter(type::isInstance).map(type::cast);
  }

  final <T extends Action> Optional<T> findLatestAction(Class<T> type) {
    return findActions(type).reduce((earlier, later) -> later);
  }

  final boolean hasAction(Class<? extends Action> type) {
    return !activeActions.isEmpty() && activeActions.stream().anyMatch(type::isInstance);
  }

  final boolean isCut(Action.Link link) {
    return !activeActions.isEmpty()
        && findActions(Action.Cut.class).anyMatch(cut -> cut.links().contains(link));
  }

  /** Returns whether no origin replica is reachable, not even a follower. */
  final boolean isCutFromAllReplicas() {
    return findActions(Action.Cut.class)
        .anyMatch(cut -> cut.links().contains(Action.Link.ORIGIN) && !cut.leaderOnly());
  }

  /** Returns whether {@code timeUs} lies between the latest crash and the start that follows it. */
  final boolean wasCrashedAt(long timeUs) {
    return timeUs > crashedAtUs && (!isStarted || timeUs < startedAtUs);
  }

  final boolean isRunning() {
    return isStarted && !isPaused;
  }
}
