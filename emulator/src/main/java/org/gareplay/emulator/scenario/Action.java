package org.gareplay.emulator.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.Interferer;

/** What an event does to its target. All collections have a deterministic iteration order. */
public sealed interface Action {
  /** Returns the value of the event's {@code action} key. */
  default String getJsonName() {
    return getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the application requests the missed segments when the action is undone. */
  default boolean recover() {
    return false;
  }

  /** A link that {@link Cut} can disable. */
  enum Link {
    RADIO_TX,
    RADIO_RX,
    TOWER,
    REPLICAS,
    ORIGIN
  }

  /** A kind of message that {@link Forge} falsifies. */
  enum ForgeKind {
    FEEDBACK,
    HEAD_CLAIM,
    TIME,
    ADDRESS
  }

  /**
   * A silent stop that loses unsynced writes, or the whole disk if {@code wipe} is set.
   *
   * @param diskAgeS if positive, a replica restarts on its disk from this long before the event
   */
  record Crash(boolean wipe, boolean recover, double diskAgeS) implements Action {
    public Crash(boolean wipe, boolean recover) {
      this(wipe, recover, 0);
    }
  }

  /** Suspends the node. */
  record Pause(boolean recover) implements Action {}

  /**
   * Silently drops all traffic on {@code links}.
   *
   * @param leaderOnly whether the cut of {@link Link#ORIGIN} spares the followers
   */
  record Cut(Set<Link> links, boolean recover, boolean leaderOnly) implements Action {
    public Cut(Set<Link> links, boolean recover) {
      this(links, recover, false);
    }
  }

  /** Moves a server's wall clock. */
  record ClockStep(double offsetMs) implements Action {
    @Override
    public String getJsonName() {
      return "clock_step";
    }
  }

  /** Follows {@code path} and stops within {@code spreadM} of its last point. */
  record Walk(List<Point> path, Range speedMps, double spreadM) implements Action {}

  /** Switches to another live stream. */
  record Subscribe(String stream) implements Action {}

  /** Starts a foreign transmitter. It has no target. */
  record Interfere(Interferer interferer) implements Action {}

  /**
   * Corrupts the payload of this share of the target's coded packets.
   *
   * @param sameError whether all errors are multiples of one, which parity checks cannot locate
   */
  record Pollute(double share, boolean sameError) implements Action {}

  /** Makes the target send false messages. */
  record Forge(Set<ForgeKind> kinds) implements Action {}

  /** Drops the video frames of the target, which keeps sending its control traffic. */
  record Withhold() implements Action {}

  /**
   * Changes settings during the run.
   *
   * @param values JSON text by dotted path, for {@link Scenario#withValues}
   */
  record SetValues(Map<String, String> values) implements Action {
    /** Returns the assignments of {@code actions} in the order in which they must be applied. */
    public static Map<String, String> mergeValues(Stream<SetValues> actions) {
      Map<String, String> merged = new LinkedHashMap<>();
      actions.forEachOrdered(
          action -> {
            action.values().keySet().forEach(merged::remove);
            merged.putAll(action.values());
          });
      return merged;
    }

    /** Returns the values that apply to each node of a target with {@code role}. */
    public SetValues selectNodeValues(Target.Role role) {
      String section = role.getNodeKind() == Target.Role.ORIGIN ? "origin" : "phones";
      Map<String, String> selected = new LinkedHashMap<>(values);
      selected.keySet().removeIf(path -> !path.startsWith(section));
      return new SetValues(selected);
    }

    /** Returns the other values, which apply to the whole venue. */
    public SetValues selectGlobalValues(Target.Role role) {
      Map<String, String> selected = new LinkedHashMap<>(values);
      selected.keySet().removeAll(selectNodeValues(role).values().keySet());
      return new SetValues(selected);
    }

    @Override
    public String getJsonName() {
      return "set";
    }
  }
}
