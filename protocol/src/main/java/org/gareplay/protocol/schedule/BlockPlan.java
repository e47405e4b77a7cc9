package org.gareplay.protocol.schedule;

import org.gareplay.protocol.radio.Rate;

/**
 * One cluster's part of the venue's airtime plan.
 *
 * @param zone identifies the group of blocks that interfere with each other and share a cycle
 * @param spatialReuse whether other blocks of the zone transmit during the same slot
 * @param coverage expected number of clusters whose frames a poorly placed phone of the zone
 *     receives, before base loss; each cluster carries the inverse share of the transmissions
 */
public record BlockPlan(int zone, int slot, int slotCount, int slotUs, boolean spatialReuse, Rate rate, int powerDbm, double coverage) {
  public Turn getTurn() {
    return new Turn(slotCount * slotUs, slot * slotUs, slotUs);
  }
}
