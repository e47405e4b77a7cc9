package org.gareplay.protocol.edge.schedule;

import java.util.List;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;

/** One cluster's part of its zone's schedule; {@code index} is its position in the zone. */
record ClusterPart(ZoneSchedule zone, int index) {
  List<Integer> getSlots() {
    return zone.blocks().get(index).slots();
  }

  /**
   * Returns the share of the cycle, and therefore of each generation, that the cluster transmits.
   */
  double getSlotShare() {
    return (double) getSlots().size() / zone.plan().slotCount();
  }

  /** Returns the copies of the video that the cluster downloads. */
  double getSupplyShare() {
    return Math.min(1, zone.protection().supplyRatio() * getSlotShare());
  }

  /** Returns the bitrate of frames that the cluster can transmit. */
  double getAirtimeKbps() {
    return zone.capacity().airtimeKbps() * getSlotShare();
  }
}
