package org.gareplay.emulator.simulate;

/** A group of nodes that one thread runs for one window, without access to any other group. */
abstract class WindowTask {
  /** Keeps a node whose timer stays due from stopping virtual time. */
  static final long MIN_TIMER_INTERVAL_US = 10;

  private final EffectQueue effects = new EffectQueue();

  /** Handles all inputs and timers from {@code startUs} to {@code endUs}, exclusive. */
  abstract void runWindow(long startUs, long endUs);

  final void addEffect(long timeUs, int nodeOrder, Runnable action) {
    effects.addEffect(timeUs, nodeOrder, action);
  }

  final void moveEffects(EffectQueue target) {
    effects.moveEffects(target);
  }
}
