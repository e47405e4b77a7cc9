package org.gareplay.server.ingest;

import java.util.Locale;

/**
 * The presets of x264 that are used. Slower ones gain under 0.3 dB; see journal/picture-per-bit.md.
 */
enum Preset {
  /** Has other parameter sets than the rest, so a stream cannot change to or from it. */
  ULTRAFAST(0.35),
  SUPERFAST(0.7),
  VERYFAST(1),
  FASTER(1.45),
  FAST(2.15);

  /** What one core of the measured host encodes with {@link #VERYFAST} in a second. */
  private static final double PIXELS_PER_CORE_SECOND = 55e6;

  private final double relativeCost;

  Preset(double relativeCost) {
    this.relativeCost = relativeCost;
  }

  double estimateCoreCount(double pixelsPerSecond) {
    return relativeCost * pixelsPerSecond / PIXELS_PER_CORE_SECOND;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
