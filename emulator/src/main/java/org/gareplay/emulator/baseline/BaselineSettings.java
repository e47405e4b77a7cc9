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

  /** A single sender serves the blocks whose centres are within this distance of its block's. */
  private static final double GROUP_RADIUS_M = 32;

  /** Without other senders, 24 Mbit/s reaches the blocks within this distance. */
  private static final double STAND_RADIUS_M = 22;

  static SenderGroups createGroups(ProtocolKind kind, VenueMap venue) {
    return kind == ProtocolKind.SINGLE_SENDER
        ? SenderGroups.coverBlocks(venue, GROUP_RADIUS_M)
        : SenderGroups.separateBlocks(venue);
  }

  /** Selects by the group's size and the number of senders that share the air with it. */
  static BaselineSettings selectSettings(ProtocolKind kind, SenderGroups groups, int groupId) {
    if (kind == ProtocolKind.FLOOD) {
      return new BaselineSettings(Rate.MBPS_18, 1, 1, 1.2, 15_000, 12);
    }
    double radiusM = groups.measureRadiusM(groupId);
    long senderCount = groups.countGroupsInRange(groupId, RADIO_RANGE_M + 2 * radiusM);
    if (radiusM > 0) {
      return senderCount == 1 && radiusM <= STAND_RADIUS_M
          ? new BaselineSettings(Rate.MBPS_24, 1, 1.5, 1.2, 15_000, 30)
          : new BaselineSettings(Rate.MBPS_18, 1, 1.5, 1.2, 40_000, 30);
    }
    if (senderCount == 1) {
      return new BaselineSettings(Rate.MBPS_36, 1, 1.4, 1.2, 15_000, 12);
    }
    if (senderCount <= MAX_STAND_CLUSTER_COUNT) {
      return new BaselineSettings(Rate.MBPS_54, 1.2 / senderCount, 1.5, 1.2, 70_000, 30);
    }
    return new BaselineSettings(Rate.MBPS_36, 0.035, 1.5, 1.5, 70_000, 30);
  }
}
