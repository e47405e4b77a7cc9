package org.gareplay.emulator.simulate;

import java.util.Arrays;

/**
 * The effects of one window. Their times and nodes are in primitive arrays, because a sort of
 * objects that other cores created would miss the cache on each.
 */
final class EffectQueue {
  private static final int INITIAL_CAPACITY = 64;

  private long[] timesUs = new long[INITIAL_CAPACITY];
  private int[] nodeOrders = new int[INITIAL_CAPACITY];
  private Runnable[] actions = new Runnable[INITIAL_CAPACITY];
  private int effectCount;

  /**
   * Adds a change to shared state that a node causes during the parallel phase.
   *
   * @param nodeOrder a number that is unique to the node
   */
  void addEffect(long timeUs, int nodeOrder, Runnable action) {
    ensureCapacity(effectCount + 1);
    timesUs[effectCount] = timeUs;
    nodeOrders[effectCount] = nodeOrder;
    actions[effectCount++] = action;
  }

  /** Appends all effects to {@code target}, and removes them here. */
  void moveEffects(EffectQueue target) {
    if (effectCount > 0) {
      target.ensureCapacity(target.effectCount + effectCount);
      System.arraycopy(timesUs, 0, target.timesUs, target.effectCount, effectCount);
      System.arraycopy(nodeOrders, 0, target.nodeOrders, target.effectCount, effectCount);
      System.arraycopy(actions, 0, target.actions, target.effectCount, effectCount);
      target.effectCount += effectCount;
      clearEffects();
    }
  }

  /** Applies and removes all effects: by time, then by node, and then in insertion order. */
  void applyEffects() {
    long minTimeUs = Long.MAX_VALUE;
    long minOrder = 0;
    long maxOrder = 0;
    for (int index = 0; index < effectCount; index++) {
      minTimeUs = Math.min(minTimeUs, timesUs[index]);
      minOrder = Math.min(minOrder, nodeOrders[index]);
      maxOrder = Math.max(maxOrder, nodeOrders[index]);
    }
    long indexRange = Integer.highestOneBit(effectCount) * 2L;
    long[] keys = new long[effectCount];
    for (int index = 0; index < effectCount; index++) {
      long rank =
          (timesUs[index] - minTimeUs) * (maxOrder - minOrder + 1) + nodeOrders[index] - minOrder;
      keys[index] = Math.multiplyExact(rank, indexRange) + index;
    }
    Arrays.sort(keys);
    for (long key : keys) {
      actions[(int) (key & (indexRange - 1))].run();
    }
    clearEffects();
  }

  private void ensureCapacity(int capacity) {
    if (capacity > actions.length) {
      timesUs = Arrays.copyOf(timesUs, 2 * capacity);
      nodeOrders = Arrays.copyOf(nodeOrders, 2 * capacity);
      actions = Arrays.copyOf(actions, 2 * capacity);
    }
  }

  private void clearEffects() {
    Arrays.fill(actions, 0, effectCount, null);
    effectCount = 0;
  }
}
