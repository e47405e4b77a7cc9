package org.gareplay.protocol.edge.schedule;

import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;

/** One cluster's part of its zone's schedule. */
record ClusterPart(ZoneSchedule zone, ZoneSchedule.Block block, RadioProfile radio) {
  double getSlotShare() {
    return zone.getSlotShare(block);
  }

  /** Returns the bitrate that the cluster's heads download of live video. */
  double getSupplyKbps() {
    return zone.getSupplyShare(block) * zone.load().kbps();
  }

  /** Returns whether a frame outside the turns finds idle air, or at least defers to every head. */
  boolean hasSpareAirtime() {
    return zone.load().spare().contentionPercent() > 0 || !zone.hasSpatialReuse();
  }

  ClusterSchedule createSchedule(int watchedMask) {
    AirtimePlan plan = zone.plan();
    return new ClusterSchedule(
        plan.slotCount(),
        DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT * plan.getTurnUs(radio),
        block.slots(),
        plan.rate(),
        radio.maxPowerDbm(),
        watchedMask,
        zone.probeInterval(),
        zone.load().spare());
  }

  /** Returns the channel time of one frame of {@code generation}. */
  int getFrameUs(GenerationInfo generation) {
    return AirtimePlan.getTransmissionUs(radio, zone.plan().rate(), generation.getSymbolBytes())
        / radio.getAggregation();
  }
}
