package org.gareplay.server.origin.state;

import org.gareplay.server.message.MatchClock;

/**
 * The match time at the end of a capture.
 *
 * @param endMs the best estimate, or {@link MatchClock#UNKNOWN}
 * @param exact whether {@code endMs} rests on monotonic clocks alone
 * @param maxEndMs a proven upper bound, or {@link #UNBOUNDED}
 */
public record CaptureTime(long endMs, boolean exact, long maxEndMs) {
  public static final long UNBOUNDED = Long.MAX_VALUE;
  static final CaptureTime UNKNOWN = new CaptureTime(MatchClock.UNKNOWN, false, UNBOUNDED);

  public static CaptureTime createExact(long endMs) {
    return new CaptureTime(endMs, true, endMs);
  }

  public boolean isKnown() {
    return endMs != MatchClock.UNKNOWN;
  }
}
