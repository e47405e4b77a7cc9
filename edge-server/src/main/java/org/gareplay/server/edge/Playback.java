package org.gareplay.server.edge;

import java.util.Locale;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What an audience receives, as numbers of viewers. A viewer counts fractionally under each outcome
 * that occurred, so streams with different segment durations add up correctly.
 *
 * @param unreported viewers who have reported no outcome although segments were published
 */
public record Playback(
    double full, double reduced, double keyOnly, double skipped, double unreported) {
  public static final Playback NONE = new Playback(0, 0, 0, 0, 0);

  static Playback fromMap(Map<Outcome, Double> viewerCounts) {
    return new Playback(
        viewerCounts.getOrDefault(Outcome.FULL, 0.0),
        viewerCounts.getOrDefault(Outcome.REDUCED, 0.0),
        viewerCounts.getOrDefault(Outcome.KEY_ONLY, 0.0),
        viewerCounts.getOrDefault(Outcome.SKIPPED, 0.0),
        0);
  }

  /** Divides {@code viewerCount} in proportion to {@code counts}; without any, nothing is known. */
  static Playback divideViewers(int viewerCount, OutcomeCounts counts) {
    double scale = counts.sumCounts() == 0 ? 0 : (double) viewerCount / counts.sumCounts();
    return new Playback(
        scale * counts.full(),
        scale * counts.reduced(),
        scale * counts.keyOnly(),
        scale * counts.skipped(),
        0);
  }

  public Playback addPlayback(Playback other) {
    return new Playback(
        full + other.full,
        reduced + other.reduced,
        keyOnly + other.keyOnly,
        skipped + other.skipped,
        unreported + other.unreported);
  }

  public double countViewers() {
    return full + reduced + keyOnly + skipped + unreported;
  }

  /** Returns the share of the audience that {@code viewerCount} is, or null if it is empty. */
  public @Nullable Double computeShare(double viewerCount) {
    return countViewers() == 0 ? null : viewerCount / countViewers();
  }

  /** Formats a share as a percentage. Rounds down, so that 100 % means all. */
  public static String formatShare(@Nullable Double share) {
    return share == null
        ? "-"
        : String.format(Locale.ROOT, "%.1f %%", Math.floor(1000 * share + 1e-6) / 10);
  }

  /** Returns the share of the audience that receives moving video, or null if it is empty. */
  public @Nullable Double computeMotionShare() {
    return computeShare(full + reduced);
  }
}
