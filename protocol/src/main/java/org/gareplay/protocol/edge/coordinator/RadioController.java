package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Turns what a zone's phones receive into its capacity and redundancy. The state travels in the
 * schedule, so a successor of the coordinator continues it. See journal/radio-controller.md.
 *
 * @param capacityKbps the bitrate that all video together may take
 * @param fellAtUs when the capacity last fell
 * @param slowStartShare the part of the budget that the slow start has released
 * @param budgetShare the part of the zone's full airtime budget that needed frames may take
 * @param protection multiplies the redundancy, against bursts that the mean delivery hides
 * @param failureCount the recent failures that have lowered the capacity
 */
public record RadioController(
    double capacityKbps,
    long fellAtUs,
    double slowStartShare,
    double budgetShare,
    double protection,
    int failureCount,
    OverloadDetector overloads) {
  /** The slow start begins at half of the budget, which fits even if the goodput is misjudged. */
  static final RadioController INITIAL =
      new RadioController(0, Times.NEVER_US, 0.5, 1, 1, 0, OverloadDetector.INITIAL);

  /** The slow start doubles the budget in this time, which is the span of a mean delivery. */
  private static final double SLOW_START_US = 4_000_000;

  /** The time constant of a rising capacity: it is within a tenth of its target after 3.2 s. */
  private static final double RISE_US = 2_000_000;

  /**
   * After a fall, the capacity does not rise for two groups of pictures. Interference from another
   * zone comes and goes within seconds, and a rendition lasts for a whole group.
   */
  private static final long HOLD_US = 4_000_000;

  /** A smaller fall is the noise of a quantile. */
  private static final double MIN_FALL_SHARE = 0.1;

  /** The capacity falls to this share of a failed load, which selects the next rendition. */
  private static final double BACKOFF_FACTOR = 0.85;

  /** Further redundancy has not lowered the misses on bursty channels. */
  private static final double MAX_PROTECTION = 2;

  /**
   * Per counted failure. The capacity grows by the exponential of (t / this)^2 / 2, so one step
   * down is undone after 7 s, and a load that keeps failing is retried ever more rarely.
   */
  private static final double RECOVERY_US = 10_000_000;

  private static final int MAX_FAILURE_COUNT = 4;

  /** After this long without a failure, the next one is a new disturbance. */
  private static final long FAILURE_MEMORY_US = 60_000_000;

  /** The frames that the weakest phone needs, over the mean that would just suffice. */
  private static final double REDUNDANCY_FACTOR = 1.06;

  /** Needed frames leave the rest of the airtime for a key frame's queue to drain. */
  private static final double MAX_NEEDED_SHARE = 0.9;

  /**
   * If even the lowest renditions exceed the capacity, protection fills only this share of the
   * airtime. The rest is of more use to repair and member relays, because phones that still miss
   * are likely to hear no head.
   */
  private static final double OVERLOAD_PROTECTED_SHARE = 1.0 / 3;

  /**
   * One measurement of a zone.
   *
   * @param goodputKbps see {@link AirtimeBudget#getGoodputKbps}; measured or assumed
   * @param lossLevel see {@link Reception#getLossLevel}; NaN while phones cannot report it
   * @param loadKbps the bitrate that is being relayed
   * @param provisional whether the zone's first measurement is still due
   * @param quiet whether the cameras send so little that the load does not test the channel
   */
  record Observation(
      double goodputKbps, double lossLevel, double loadKbps, boolean provisional, boolean quiet) {}

  /** Returns the state after {@code observation}. The capacity falls at once, and rises slowly. */
  RadioController addObservation(long nowUs, long elapsedUs, Observation observation) {
    RadioController next = this;
    if (!Double.isNaN(observation.lossLevel)) {
      OverloadDetector detector =
          overloads.addSample(
              nowUs,
              elapsedUs,
              observation.lossLevel,
              observation.loadKbps,
              observation.goodputKbps);
      next =
          detector.failedAtUs() == nowUs
              ? backOff(detector, observation.goodputKbps)
              : recover(nowUs, elapsedUs, detector);
    }
    double risingUs = observation.provisional ? 0 : elapsedUs;
    double startShare =
        Math.min(1, slowStartShare * Math.pow(2, observation.quiet ? 0 : risingUs / SLOW_START_US));
    double targetKbps = startShare * next.budgetShare / next.protection * observation.goodputKbps;
    boolean holding = nowUs - fellAtUs < HOLD_US;
    // Top-ups grow before a load fails, so from half of the tolerable level on nothing rises.
    double gain =
        holding
            ? 0
            : Math.min(1, risingUs / RISE_US) * Math.max(0, 1 - 2 * next.overloads.meanLossLevel());
    boolean starting = slowStartShare < 1;
    boolean falling = !starting && targetKbps < (1 - MIN_FALL_SHARE) * capacityKbps;
    return new RadioController(
        starting
            ? targetKbps
            : Math.min(targetKbps, capacityKbps + gain * (targetKbps - capacityKbps)),
        falling ? nowUs : fellAtUs,
        startShare,
        next.budgetShare,
        next.protection,
        next.failureCount,
        next.overloads);
  }

  /**
   * Misses do not tell congestion from bursts of loss, so the budget and the protection each take
   * half of the step. If a fall of the goodput explains the failure, neither changes.
   */
  private RadioController backOff(OverloadDetector detector, double goodputKbps) {
    double factor = BACKOFF_FACTOR * detector.peakKbps() / (budgetShare / protection * goodputKbps);
    // Phones report on a failed load for seconds, and each such report gives about the same limit.
    boolean repeated = factor > Math.sqrt(BACKOFF_FACTOR);
    factor = Math.min(1, factor);
    double nextProtection = Math.min(MAX_PROTECTION, protection / Math.sqrt(factor));
    return new RadioController(
        capacityKbps,
        fellAtUs,
        slowStartShare,
        budgetShare * factor * nextProtection / protection,
        nextProtection,
        Math.min(MAX_FAILURE_COUNT, failureCount + (repeated ? 0 : 1)),
        detector);
  }

  /** Retraces the steps of {@link #backOff}. */
  private RadioController recover(long nowUs, long elapsedUs, OverloadDetector detector) {
    long ageUs = nowUs - detector.failedAtUs();
    double recoveryUs = Math.max(1, failureCount) * RECOVERY_US;
    double share =
        Math.min(1, budgetShare / protection * (1 + elapsedUs / recoveryUs * ageUs / recoveryUs));
    double nextProtection = Math.min(protection, 1 / Math.sqrt(share));
    return new RadioController(
        capacityKbps,
        fellAtUs,
        slowStartShare,
        share * nextProtection,
        nextProtection,
        ageUs > FAILURE_MEMORY_US ? 0 : failureCount,
        detector);
  }

  /**
   * Returns the frames per source symbol. They exceed {@link #MAX_NEEDED_SHARE} of the airtime only
   * if the source symbols alone do.
   *
   * @param weakShare see {@link Delivery#weakShare}
   * @param protectedShare how much of the protection to apply, from 0 to 1
   */
  double getRedundancy(
      double weakShare, double loadKbps, double airtimeKbps, double protectedShare) {
    double unprotected = REDUNDANCY_FACTOR / weakShare;
    double redundancy = unprotected * (1 + protectedShare * (protection - 1));
    if (loadKbps > capacityKbps) {
      redundancy =
          Math.max(
              unprotected, Math.min(redundancy, OVERLOAD_PROTECTED_SHARE * airtimeKbps / loadKbps));
    }
    // Frames beyond the airtime would only queue, and delay the following segments.
    return Math.max(1, Math.min(redundancy, MAX_NEEDED_SHARE * airtimeKbps / loadKbps));
  }

  static RadioController readFrom(WireReader reader) {
    return new RadioController(
        reader.readFloat32(),
        reader.readInt64(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readUint8(),
        OverloadDetector.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    return overloads.writeTo(
        writer
            .writeFloat32(capacityKbps)
            .writeInt64(fellAtUs)
            .writeFloat32(slowStartShare)
            .writeFloat32(budgetShare)
            .writeFloat32(protection)
            .writeInt8(failureCount));
  }
}
