package org.gareplay.emulator.channel;

/**
 * A fixed-capacity list of receiver indexes. The hot loops filter such lists without branching,
 * because fading makes per-receiver conditions unpredictable.
 */
final class IndexList {
  final int[] indexes;
  int size;

  IndexList(int capacity) {
    indexes = new int[capacity + 1];
  }

  void add(int index) {
    indexes[size++] = index;
  }
}
