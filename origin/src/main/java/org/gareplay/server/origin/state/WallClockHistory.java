package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.origin.entry.MatchEntry;

/** Converts wall-clock times to match time, also those before a jump of either clock. */
public final class WallClockHistory {
  /** A smaller change of the offset does not start a period. */
  private static final long TOLERANCE_MS = 100;

  /** {@code offsetMs} is wall-clock time minus match time. */
  private record Period(long wallStartMs, long offsetMs) {}

  private final List<Period> periods = new ArrayList<>();

  WallClockHistory() {}

  void applyEntry(MatchEntry entry) {
    long offsetMs = entry.wallOffsetMs();
    if (offsetMs != MatchEntry.UNKNOWN_WALL_OFFSET_MS
        && (periods.isEmpty()
            || Math.abs(offsetMs - periods.get(periods.size() - 1).offsetMs) > TOLERANCE_MS)) {
      periods.add(new Period(entry.timeMs() + offsetMs, offsetMs));
    }
  }

  /** A wall-clock time that has occurred twice means its later occurrence. */
  public long toMatchTimeMs(long wallTimeMs, long currentOffsetMs) {
    int index = periods.size() - 1;
    while (index > 0 && periods.get(index).wallStartMs > wallTimeMs) {
      index--;
    }
    return wallTimeMs
        - (index == periods.size() - 1 ? currentOffsetMs : periods.get(index).offsetMs);
  }
}
