package org.gareplay.emulator.harness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Point;

/** Moves the phones that walk. */
final class Walkers {
  private static final long STEP_US = 100_000;

  private record Route(Action.Walk action, Deque<Point> waypoints, double speedMps) {}

  private final RunContext context;
  private final Map<PhoneState, Route> routes = new LinkedHashMap<>();

  Walkers(RunContext context) {
    this.context = context;
    context.scheduler.scheduleRepeatedTask(STEP_US, this::movePhones);
  }

  /** Starts a walk, which replaces any earlier one. */
  void startWalk(PhoneState phone, Action.Walk walk, SplittableRandom random) {
    Deque<Point> waypoints = new ArrayDeque<>(walk.path());
    Point last = waypoints.removeLast();
    double radiusM = walk.spreadM() * Math.sqrt(random.nextDouble());
    double angle = random.nextDouble(2 * Math.PI);
    waypoints.add(
        new Point(
            last.xM() + radiusM * StrictMath.cos(angle),
            last.yM() + radiusM * StrictMath.sin(angle)));
    routes.put(phone, new Route(walk, waypoints, walk.speedMps().drawValue(random)));
  }

  /** Stops the phone where it is, unless a later walk has replaced {@code walk}. */
  @SuppressWarnings("ReferenceEquality") // A later event may have an equal walk.
  void stopWalk(PhoneState phone, Action.Walk walk) {
    routes.computeIfPresent(phone, (key, route) -> route.action() == walk ? null : route);
  }

  private void movePhones() {
    routes.forEach(this::movePhone);
    routes.values().removeIf(route -> route.waypoints().isEmpty());
  }

  private void movePhone(PhoneState phone, Route route) {
    double remainingM = route.speedMps() * STEP_US / 1e6;
    while (!route.waypoints().isEmpty() && remainingM > 0) {
      Point next = route.waypoints().element();
      double distanceM = phone.getDistanceM(next);
      if (distanceM <= remainingM) {
        phone.position = route.waypoints().remove();
      } else {
        Point from = phone.position;
        double fraction = remainingM / distanceM;
        phone.position =
            new Point(
                from.xM() + fraction * (next.xM() - from.xM()),
                from.yM() + fraction * (next.yM() - from.yM()));
      }
      remainingM -= distanceM;
    }
    context.channel.setPosition(phone.index, phone.position.xM(), phone.position.yM());
  }
}
