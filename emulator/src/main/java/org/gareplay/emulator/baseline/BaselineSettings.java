package org.gareplay.emulator.baseline;

import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * The radio parameters of a baseline, from the searches in journal/baselines.md.
 *
 * @param powerReductionDb transmit power below the radio's maximum
 * @param airtimeShare the share of time to which a sender paces its video frames
 * @param redundancy symbols sent per source symbol before any feedback
 * @param repairFactor symbols sent per symbol of reported deficit
 * @param flushIntervalUs time between a sender's requests for feedback
 */
record BaselineSettings(
    Rate rate,
    int powerReductionDb,
    double airtimeShare,
    double redundancy,
    double repairFactor,
    long flushIntervalUs) {
  private static final double RADIO_RANGE_M = 45;
  private static final int MAX_STAND_CLUSTER_COUNT = 16;

  /** Selects by the number of clusters that share the air with {@code block}, itself included. */
  static BaselineSettings selectSettings(ProtocolKind kind, VenueMap venue, int block) {
    VenueMap.Block centre = venue.blocks().get(block);
    long clusterCount =
        venue.blocks().stream().filter(other -> centre.getDistanceM(other) < RADIO_RANGE_M).count();
    if (kind == ProtocolKind.FLOOD) {
      return new BaselineSettings(Rate.MBPS_18, 0, 1, 1, 1.2, 15_000);
    }
    if (clusterCount == 1) {
      return new BaselineSettings(Rate.MBPS_36, 0, 1, 1.4, 1.2, 15_000);
    }
    if (clusterCount <= MAX_STAND_CLUSTER_COUNT) {
      return new BaselineSettings(Rate.MBPS_54, 0, 1.2 / clusterCount, 1.4, 1.2, 40_000);
    }
    return new BaselineSettings(Rate.MBPS_54, 0, 0.02, 1.5, 1.3, 150_000);
  }
}
