package org.gareplay.emulator.harness;

/** A device's monotonic clock, with an offset and a frequency error. */
final class PhoneClock {
  /** The reading of a perfect clock at the start. It is unrelated to the servers' epoch. */
  private static final long BOOT_TIME_US = 1_000_000_000_000L;

  private long offsetUs;
  private double driftRatio;
  private long anchorTrueUs;
  private long anchorLocalUs = BOOT_TIME_US;
  private long lastReadingUs = Long.MIN_VALUE;

  PhoneClock(long offsetUs, double driftPpm) {
    setError(0, offsetUs, driftPpm);
  }

  /**
   * Steps the clock by the change of offset. After a backward step it stalls until it catches up.
   */
  void setError(long trueUs, long newOffsetUs, double driftPpm) {
    anchorLocalUs = toLocalUs(trueUs) + newOffsetUs - offsetUs;
    anchorTrueUs = trueUs;
    offsetUs = newOffsetUs;
    driftRatio = driftPpm * 1e-6;
  }

  long readLocalUs(long trueUs) {
    lastReadingUs = peekLocalUs(trueUs);
    return lastReadingUs;
  }

  /** Reads the clock for an observer, without affecting the phone's later readings. */
  long peekLocalUs(long trueUs) {
    return Math.max(lastReadingUs, toLocalUs(trueUs));
  }

  /** Returns the earliest true time at which the clock reads at least {@code localUs}. */
  long toTrueUs(long localUs) {
    if (localUs > Long.MAX_VALUE / 4) {
      return Long.MAX_VALUE;
    }
    if (localUs < Long.MIN_VALUE / 4) {
      return 0;
    }
    long trueUs = anchorTrueUs + (long) ((localUs - anchorLocalUs) / (1 + driftRatio)) - 2;
    while (toLocalUs(trueUs) < localUs) {
      trueUs++;
    }
    return trueUs;
  }

  private long toLocalUs(long trueUs) {
    long elapsedUs = trueUs - anchorTrueUs;
    return anchorLocalUs + elapsedUs + (long) (elapsedUs * driftRatio);
  }
}
