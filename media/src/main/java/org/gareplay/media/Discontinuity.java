package org.gareplay.media;

import org.jspecify.annotations.Nullable;

/**
 * Video that is not a camera's picture with a known capture time, such as a slate or a repeated
 * picture. It may be empty. The video after it does not continue the video before it.
 *
 * <p>Positions count from the start of a chunk or a segment. A negative {@code startMs} retracts
 * the capture times of earlier video.
 */
public record Discontinuity(int startMs, int endMs) {
  public static final Discontinuity AT_START = new Discontinuity(0, 0);

  public Discontinuity {
    if (endMs < startMs) {
      throw new IllegalArgumentException("endMs " + endMs + " precedes startMs " + startMs);
    }
  }

  /** Returns the shortest discontinuity that covers this one and {@code other}. */
  public Discontinuity mergeWith(@Nullable Discontinuity other) {
    return other == null
        ? this
        : new Discontinuity(Math.min(startMs, other.startMs), Math.max(endMs, other.endMs));
  }

  public Discontinuity shiftBy(int offsetMs) {
    return new Discontinuity(startMs + offsetMs, endMs + offsetMs);
  }
}
