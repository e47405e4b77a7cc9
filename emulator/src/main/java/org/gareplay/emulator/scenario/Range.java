package org.gareplay.emulator.scenario;

import java.util.random.RandomGenerator;

/** A closed interval from which values are drawn uniformly. A constant has {@code min == max}. */
public record Range(double min, double max) {
  public static Range of(double value) {
    return new Range(value, value);
  }

  /** Consumes exactly one random number, so that a constant does not shift later draws. */
  public double drawValue(RandomGenerator random) {
    return min + (max - min) * random.nextDouble();
  }
}
