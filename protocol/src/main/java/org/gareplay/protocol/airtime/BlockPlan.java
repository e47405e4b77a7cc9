package org.gareplay.protocol.airtime;

import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.Turn;

/**
 * One cluster's part of the venue's airtime plan.
 *
 * @param zone identifies the group of blocks that interfere with each other and share a cycle
 * @param spatialReuse whether other blocks of the zone transmit during the same slot
 * @param coverage expected number of clusters whose frames a poorly placed phone of the zone
 *     receives, before base loss; each cluster carries the inverse share of the transmissions
 * @param airtimeShare the share of time in which the cluster may transmit, reclaimed slots included
 */
public record BlockPlan(
    int zone,
    int slot,
    int slotCount,
    int slotUs,
    boolean spatialReuse,
    Rate rate,
    int powerDbm,
    double coverage,
    double airtimeShare) {
  /** Returns the plan for when the cluster's heads hear only {@code usedSlotCount} slots in use. */
  public BlockPlan withUsedSlotCount(int usedSlotCount) {
    int count = Math.min(slotCount, usedSlotCount);
    // Under spatial reuse, a cluster that is heard at all delivers about half of its frames.
    double heardCoverage = spatialReuse ? (1 + count) / 2.0 : count;
    return new BlockPlan(
        zone,
        slot,
        slotCount,
        slotUs,
        spatialReuse,
        rate,
        powerDbm,
        Math.min(coverage, heardCoverage),
        1.0 / (spatialReuse ? slotCount : count));
  }

  public Turn getTurn() {
    return new Turn(slotCount * slotUs, slot * slotUs, slotUs);
  }
}
