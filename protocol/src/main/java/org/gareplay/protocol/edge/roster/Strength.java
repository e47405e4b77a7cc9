package org.gareplay.protocol.edge.roster;

import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** The measurements of how well one phone is heard. {@link StrengthSurvey} interprets them. */
final class Strength {
  /** A crowd's body loss and transmit power each vary by less. It limits what a phone can claim. */
  private static final double MAX_DEVIATION_DB = 5;

  /** The weight of the older reaches at each new one: about the statuses of a minute count. */
  private static final double RETAINED_SHARE = 0.875;

  /** Two probes that differ by more include one that met a change of the fading. */
  private static final double MAX_PROBE_DIFFERENCE_DB = 1.5;

  /** The mean of a cluster's measurements, which grows as they arrive. */
  static final class Mean {
    double valueDb;
    int count;

    void addSample(double sampleDb) {
      double limitDb = count == 0 ? Double.MAX_VALUE : 3 * MAX_DEVIATION_DB;
      valueDb += Math.max(-limitDb, Math.min(limitDb, sampleDb - valueDb)) / ++count;
    }

    double getDeviationDb(double sampleDb) {
      return Math.max(-MAX_DEVIATION_DB, Math.min(MAX_DEVIATION_DB, sampleDb - valueDb));
    }
  }

  /** The head that its pending probe is for. */
  @Nullable Strength reference;

  long reachEpoch = Long.MIN_VALUE;
  long requestedAtUs = Times.NEVER_US;
  int requestCount;
  boolean probed;

  /** Whether its two newest probes agree. */
  boolean confirmed;

  /**
   * Its transmitter on the cluster's scale, or NaN. Of two probes that differ, the lower counts.
   */
  double gainDb = Double.NaN;

  private double newestGainDb;

  /** Its newest reach, and the cluster's mean in the same epoch. */
  private double reachDb;

  private Mean reachMean = new Mean();
  private double olderReachSumDb;
  private double olderReachWeight;

  void addReach(double sampleDb, Mean epochMean) {
    olderReachSumDb = RETAINED_SHARE * getReachSumDb();
    olderReachWeight = RETAINED_SHARE * getReachWeight();
    reachDb = sampleDb;
    reachMean = new Mean();
    epochMean.addSample(sampleDb - getReachDb());
    reachMean = epochMean;
  }

  /** The only report of an epoch has nothing to be compared with. */
  private double getNewestReachWeight() {
    return 1 - 1.0 / Math.max(1, reachMean.count);
  }

  private double getReachWeight() {
    return olderReachWeight + getNewestReachWeight();
  }

  private double getReachSumDb() {
    return olderReachSumDb + getNewestReachWeight() * reachMean.getDeviationDb(reachDb);
  }

  /** Returns by how much it receives better than the cluster's mean. */
  double getReachDb() {
    return getReachSumDb() / Math.max(1, getReachWeight());
  }

  void addGain(double sampleDb) {
    confirmed = probed && Math.abs(sampleDb - newestGainDb) < MAX_PROBE_DIFFERENCE_DB;
    gainDb =
        confirmed
            ? (sampleDb + newestGainDb) / 2
            : probed ? Math.min(sampleDb, newestGainDb) : sampleDb;
    newestGainDb = sampleDb;
    probed = true;
  }
}
