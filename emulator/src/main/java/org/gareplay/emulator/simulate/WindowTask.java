package org.gareplay.emulator.simulate;

import java.util.ArrayList;
import java.util.List;

/** A group of nodes that one thread runs for one window, without access to any other group. */
abstract class WindowTask {
  /** Keeps a node whose timer stays due from stopping virtual time. */
  static final long MIN_TIMER_INTERVAL_US = 10;

  private final List<Effect> effects = new ArrayList<>();

  /** Handles all inputs and timers from {@code startUs} to {@code endUs}, exclusive. */
  abstract void runWindow(long startUs, long endUs);

  final void addEffect(long timeUs, int nodeOrder, Runnable action) {
    effects.add(new Effect(timeUs, nodeOrder, action));
  }

  /** Moves this task's effects to a list that all threads share. */
  final void moveEffects(List<Effect> sharedEffects) {
    if (!effects.isEmpty()) {
      synchronized (sharedEffects) {
        sharedEffects.addAll(effects);
      }
      effects.clear();
    }
  }
}
