package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ObjectNode;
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

  /** Draws uniformly, except that each bound has a probability of 10 %: limits fail first. */
  double drawProperty(double min, double max) {
    double value = drawNumber(min, max);
    return switch (random.nextInt(10)) {
      case 0 -> min;
      case 1 -> max;
      default -> value;
    };
  }

  /** Draws a range within the bounds, for a value that each phone draws from it. */
  void putRange(ObjectNode section, String key, double min, double max) {
    double first = drawProperty(min, max);
    double second = drawProperty(min, max);
    section.putArray(key).add(Math.min(first, second)).add(Math.max(first, second));
  }

  /** Draws log-uniformly, so that small values are frequent. Both bounds are inclusive. */
  int drawLogInt(int min, int max) {
    return (int) Math.round(min * StrictMath.pow((double) max / min, drawProperty(0, 1)));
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
