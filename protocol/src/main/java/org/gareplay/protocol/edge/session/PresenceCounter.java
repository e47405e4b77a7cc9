package org.gareplay.protocol.edge.session;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.Presence;

/** Distributes each report's subscribed time over the intervals that it covers. */
final class PresenceCounter {
  /** A report counts whole segments, so its duration differs from its interval by up to this. */
  private static final long MAX_ROUNDING_MS = 2L * StreamFormat.MAX_SEGMENT_MS;

  private Map<Long, Presence> presenceByStartMs = new HashMap<>();

  /**
   * Adds a report, and returns the end of the time that it covers. That time follows {@code
   * previousEndMs}, so a phone is never more than one viewer.
   */
  long addReport(long nowMs, long previousEndMs, String camera, int block, long durationMs) {
    long startMs =
        nowMs - durationMs - previousEndMs <= MAX_ROUNDING_MS ? previousEndMs : nowMs - durationMs;
    long endMs = Math.min(nowMs, startMs + durationMs);
    while (startMs < endMs) {
      long intervalStartMs = startMs - Math.floorMod(startMs, Presence.INTERVAL_MS);
      long partMs = Math.min(endMs, intervalStartMs + Presence.INTERVAL_MS) - startMs;
      Presence presence =
          presenceByStartMs.computeIfAbsent(
              intervalStartMs, key -> new Presence(new HashMap<>(), new HashMap<>()));
      presence.durationsMsByCamera().merge(camera, partMs, Long::sum);
      presence.durationsMsByBlock().merge(block, partMs, Long::sum);
      startMs += partMs;
    }
    return endMs;
  }

  Map<Long, Presence> takePresence() {
    Map<Long, Presence> taken = presenceByStartMs;
    presenceByStartMs = new HashMap<>();
    return taken;
  }
}
