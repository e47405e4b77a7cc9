package org.gareplay.emulator.campaign;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.Range;

/** Draws the values of a generated scenario, rounded so that its file is readable. */
record Draws(RandomGenerator random) {
  /** Both bounds are inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  double drawNumber(double min, double max) {
    return Math.floor(100 * new Range(min, max).drawValue(random)) / 100;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawChoice(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns one of the non-empty subsets, each with the same probability. */
  List<String> drawSubset(List<String> choices) {
    int mask = random.nextInt(1, 1 << choices.size());
    return IntStream.range(0, choices.size())
        .filter(index -> (mask & (1 << index)) != 0)
        .mapToObj(choices::get)
        .toList();
  }
}
