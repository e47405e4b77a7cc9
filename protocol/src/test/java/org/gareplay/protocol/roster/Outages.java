package org.gareplay.protocol.roster;

import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.gareplay.protocol.time.Times;

/** Outages after exponential gaps. They depend only on the seed, so variants meet the same ones. */
final class Outages {
  private final SplittableRandom random;
  private final long meanGapUs;
  private final ToLongFunction<SplittableRandom> durationUs;
  private long startUs;
  private long endUs;

  Outages(SplittableRandom random, long meanGapUs, ToLongFunction<SplittableRandom> durationUs) {
    this.random = random;
    this.meanGapUs = meanGapUs;
    this.durationUs = durationUs;
  }

  static long drawExponentialUs(SplittableRandom random, long meanUs) {
    return 1 + (long) (-meanUs * StrictMath.log(1 - random.nextDouble()));
  }

  /** Returns the end of the current outage, or {@code nowUs}, which must not decrease. */
  long getEndUs(long nowUs) {
    while (endUs <= nowUs) {
      startUs = endUs + drawExponentialUs(random, meanGapUs);
      endUs = startUs + durationUs.applyAsLong(random);
    }
    return startUs <= nowUs ? endUs : nowUs;
  }

  void disableOutages() {
    startUs = Times.FOREVER_US;
    endUs = Times.FOREVER_US;
  }
}
