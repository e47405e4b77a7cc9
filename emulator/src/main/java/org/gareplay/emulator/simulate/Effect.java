package org.gareplay.emulator.simulate;

/**
 * A change to shared state that a node causes during the parallel phase of a window. The serial
 * phase applies effects by time, then by node, so their order does not depend on the threads.
 *
 * @param nodeOrder a number that is unique to the node that caused it
 */
record Effect(long timeUs, int nodeOrder, Runnable action) implements Comparable<Effect> {
  @Override
  public int compareTo(Effect other) {
    return timeUs == other.timeUs
        ? Integer.compare(nodeOrder, other.nodeOrder)
        : Long.compare(timeUs, other.timeUs);
  }
}
