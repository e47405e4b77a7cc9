package org.gareplay.emulator.scenario;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Recurring outages of each phone's radio or tower link. Both ranges are drawn per phone.
 *
 * @param gapS the mean of the exponential gaps between outages, or null for no outages
 */
public record OutageSettings(@Nullable Range gapS, Range durationMs) {
  public static final OutageSettings NONE = new OutageSettings(null, Range.of(0));

  /** The values that one phone drew. */
  public record Profile(double meanGapS, double durationMs) {}

  /** Returns a phone's values, or null if it has no outages. */
  public @Nullable Profile drawProfile(RandomGenerator random) {
    return gapS == null || durationMs.max() == 0
        ? null
        : new Profile(gapS.drawValue(random), durationMs.drawValue(random));
  }
}
