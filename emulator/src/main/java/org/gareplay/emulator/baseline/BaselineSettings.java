package org.gareplay.emulator.baseline;

import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * The radio parameters of a baseline, from the searches in journal/baselines.md.
 *
 * @param airtimeShare the share of time to which a sender paces its video frames
 * @param redundancy symbols sent per source symbol before any feedback
 * @param repairFactor symbols sent per symbol of reported deficit
 * @param flushIntervalUs time between a sender's requests for feedback
 * @param flushCount unanswered requests after which a sender considers a generation delivered
 */
record BaselineSettings(
    Rate rate,
    double airtimeShare,
    double redundancy,
    double repairFactor,
    long flushIntervalUs,
    int flushCount) {
  private static final double RADIO_RANGE_M = 45;
  private static final int MAX_STAND_CLUSTER_COUNT = 16;

  /** Selects by the number of clusters that share the air with {@code block}, itself included. */
  static BaselineSettings selectSettings(ProtocolKind kind, VenueMap venue, int block) {
    VenueMap.Block centre = venue.blocks().get(block);
    long clusterCount =
        venue.blocks().stream().filter(other -> centre.getDistanceM(other) < RADIO_RANGE_M).count();
    if (kind == ProtocolKind.FLOOD) {
      return new BaselineSettings(Rate.MBPS_18, 1, 1, 1.2, 15_000, 12);
    }
    if (clusterCount == 1) {
      return new BaselineSettings(Rate.MBPS_36, 1, 1.4, 1.2, 15_000, 12);
    }
    if (clusterCount <= MAX_STAND_CLUSTER_COUNT) {
      return new BaselineSettings(Rate.MBPS_54, 1.2 / clusterCount, 1.5, 1.2, 70_000, 30);
    }
    return new BaselineSettings(Rate.MBPS_36, 0.035, 1.5, 1.5, 70_000, 30);
  }
}
