package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.airtime.SlotPlanner;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.venue.VenueMap;

/** Gives the blocks of a zone their slots, which move only if they must. */
final class SlotAssigner {
  /**
   * Relative to the next faster rate, a slower one delivers 6 to 26 % more than predicted. Its
   * margin also covers the foreign signals and late frames that the model lacks.
   */
  private static final double SLOWER_RATE_BIAS = 1.13;

  /** A plan with its slot count, and the ascending slots of each block. */
  record Assignment(AirtimePlan plan, Map<Integer, List<Integer>> slotsByBlock) {}

  private final VenueMap venue;
  private final RadioProfile radio;
  private final Topology topology;

  SlotAssigner(VenueMap venue, RadioProfile radio, Topology topology) {
    this.venue = venue;
    this.radio = radio;
    this.topology = topology;
  }

  /** Returns the first plan of a zone. In deep stands, a slower rate with more senders wins. */
  AirtimePlan selectFirstPlan(List<Integer> blockIds) {
    AirtimePlan assumed = AirtimePlan.assumePlan(radio);
    AirtimePlan slower =
        new AirtimePlan(
            1, RateStep.SLOWER.selectRate(assumed.rate(), radio), assumed.reuseDistanceM());
    List<VenueMap.Block> blocks = listBlocks(blockIds);
    return SLOWER_RATE_BIAS * predictKbps(blocks, slower) > predictKbps(blocks, assumed)
        ? slower
        : assumed;
  }

  private double predictKbps(List<VenueMap.Block> blocks, AirtimePlan plan) {
    Rate rate = plan.rate();
    List<List<Integer>> slots = SlotPlanner.planSlots(blocks, plan.reuseDistanceM(), rate);
    return AirtimePlan.getChannelKbps(radio, rate)
        * SlotPlanner.predictWeakShare(blocks, slots, plan.reuseDistanceM(), rate);
  }

  /** Returns the share of the frames that the map predicts for the worst-served blocks. */
  double predictWeakShare(AirtimePlan plan, List<ZoneSchedule.Block> blocks) {
    List<VenueMap.Block> senders = new ArrayList<>();
    List<List<Integer>> slots = new ArrayList<>();
    IntStream.range(0, plan.slotCount()).forEach(slot -> slots.add(new ArrayList<>()));
    for (ZoneSchedule.Block block : blocks) {
      if (block.occupied()) {
        block.slots().forEach(slot -> slots.get(slot).add(senders.size()));
        senders.add(venue.blocks().get(block.id()));
      }
    }
    return SlotPlanner.predictWeakShare(senders, slots, plan.reuseDistanceM(), plan.rate());
  }

  Assignment assignSlots(
      long nowUs, ZoneSchedule previous, AirtimePlan plan, List<Integer> blockIds) {
    List<Integer> occupied =
        blockIds.stream()
            .filter(block -> topology.isOccupied(nowUs, block))
            .collect(Collectors.toList());
    List<Integer> senders = occupied.isEmpty() ? blockIds : occupied;
    List<ZoneSchedule.Block> kept =
        previous.blocks().stream()
            .filter(block -> block.occupied() || occupied.isEmpty())
            .collect(Collectors.toList());
    Map<Integer, List<Integer>> slotsByBlock = new HashMap<>();
    int slotCount = plan.slotCount();
    if (plan.reuseDistanceM() == previous.plan().reuseDistanceM()
        && plan.getSlotRate() == previous.plan().getSlotRate()
        && senders.equals(kept.stream().map(ZoneSchedule.Block::id).collect(Collectors.toList()))) {
      kept.forEach(block -> slotsByBlock.put(block.id(), block.slots()));
    } else {
      List<List<Integer>> slots =
          SlotPlanner.planSlots(listBlocks(senders), plan.reuseDistanceM(), plan.getSlotRate());
      slotCount = slots.size();
      for (int slot = 0; slot < slotCount; slot++) {
        for (int position : slots.get(slot)) {
          slotsByBlock
              .computeIfAbsent(senders.get(position), unused -> new ArrayList<>())
              .add(slot);
        }
      }
    }
    for (int block : blockIds) {
      if (!slotsByBlock.containsKey(block)) {
        slotsByBlock.put(
            block,
            Objects.requireNonNull(slotsByBlock.get(topology.findNearest(block, senders)))
                .subList(0, 1));
      }
    }
    return new Assignment(
        new AirtimePlan(slotCount, plan.rate(), plan.reuseDistanceM()), slotsByBlock);
  }

  private List<VenueMap.Block> listBlocks(List<Integer> blockIds) {
    return blockIds.stream().map(venue.blocks()::get).collect(Collectors.toList());
  }
}
