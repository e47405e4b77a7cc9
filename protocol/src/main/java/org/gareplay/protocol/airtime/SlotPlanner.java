package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Divides a zone's round among its blocks. Each block gets one slot, in an order that sweeps around
 * the venue, so that a late frame contends with its neighbours and not with hidden senders. All
 * further airtime goes to the blocks that help the worst-served ones most.
 */
public final class SlotPlanner {
  /** The senders of a slot keep this share of the reuse distance; curved stands shorten it. */
  private static final double MIN_DISTANCE_SHARE = 0.72;

  /** A block that fits no slot may come this near to a sender before it gets a slot of its own. */
  private static final double FORCED_DISTANCE_SHARE = 0.6;

  /** At this share of the reuse distance, half of a sender's frames survive the others. */
  private static final double HEARING_DISTANCE_SHARE = 0.33;

  /** The cost of a block is its airtime to this negative power, so the worst-served dominate. */
  private static final int FAIRNESS_EXPONENT = 4;

  private final List<VenueMap.Block> blocks;
  private final double reuseDistanceM;
  private final List<List<Integer>> sendersBySlot = new ArrayList<>();

  /** For each block, the slots that it hears, each weighted by how well. */
  private final double[] heardSlotCounts;

  private SlotPlanner(List<VenueMap.Block> blocks, double reuseDistanceM) {
    this.blocks = blocks;
    this.reuseDistanceM = reuseDistanceM;
    heardSlotCounts = new double[blocks.size()];
  }

  /** Returns, for each slot of the round, the positions in {@code blocks} of its senders. */
  public static List<List<Integer>> planSlots(List<VenueMap.Block> blocks, double reuseDistanceM) {
    SlotPlanner planner = new SlotPlanner(blocks, reuseDistanceM);
    planner.assignFirstSlots();
    planner.sendersBySlot.forEach(planner::fillSlot);
    planner.appendSlots();
    return planner.sendersBySlot;
  }

  private void assignFirstSlots() {
    long crowdCount =
        blocks.stream()
            .mapToLong(
                block ->
                    blocks.stream()
                        .filter(other -> 2 * block.getDistanceM(other) < reuseDistanceM)
                        .count())
            .max()
            .orElse(1);
    // Rounding up brings the senders of a slot nearer, which curved stands tolerate to a point.
    int sweepCount = (int) ((double) blocks.size() / Math.max(1, crowdCount) + 0.4);
    int slotCount = (blocks.size() + sweepCount - 1) / sweepCount;
    IntStream.range(0, slotCount).forEach(slot -> sendersBySlot.add(new ArrayList<>()));
    double centreX = blocks.stream().mapToDouble(VenueMap.Block::xM).average().orElse(0);
    double centreY = blocks.stream().mapToDouble(VenueMap.Block::yM).average().orElse(0);
    List<Integer> order = IntStream.range(0, blocks.size()).boxed().collect(Collectors.toList());
    order.sort(
        Comparator.comparingDouble(
            block ->
                StrictMath.atan2(
                    blocks.get(block).yM() - centreY, blocks.get(block).xM() - centreX)));
    for (int rank = 0; rank < order.size(); rank++) {
      int block = order.get(rank);
      int preferredSlot = (int) ((long) rank * sweepCount * slotCount / order.size());
      List<Integer> best = sendersBySlot.get(preferredSlot % slotCount);
      for (int step = 1; step < sendersBySlot.size() && !isFree(best, block); step++) {
        List<Integer> senders =
            sendersBySlot.get((preferredSlot % slotCount + step) % sendersBySlot.size());
        best = getClearanceM(senders, block) > getClearanceM(best, block) ? senders : best;
      }
      if (getClearanceM(best, block) < FORCED_DISTANCE_SHARE * reuseDistanceM) {
        best = new ArrayList<>();
        sendersBySlot.add(best);
      }
      addSender(best, block);
    }
  }

  /** Adds senders while there is room, each time the one that lowers the cost most. */
  private void fillSlot(List<Integer> senders) {
    List<Integer> candidates =
        IntStream.range(0, blocks.size()).boxed().collect(Collectors.toList());
    candidates.removeIf(block -> !isFree(senders, block));
    while (!candidates.isEmpty()) {
      double[] weights =
          Arrays.stream(heardSlotCounts)
              .map(count -> StrictMath.pow(count, -FAIRNESS_EXPONENT - 1))
              .toArray();
      double[] gains = new double[blocks.size()];
      for (int block : candidates) {
        for (int listener = 0; listener < weights.length; listener++) {
          gains[block] += getHearing(block, listener) * weights[listener];
        }
      }
      addSender(
          senders, Collections.max(candidates, Comparator.comparingDouble(block -> gains[block])));
      candidates.removeIf(block -> !isFree(senders, block));
    }
  }

  /** Lengthens the round while a slot gains the worst-served blocks far more than it costs all. */
  private void appendSlots() {
    for (int remaining = sendersBySlot.size(); remaining > 0; remaining--) {
      double cost = computeCost();
      List<Integer> senders = new ArrayList<>();
      sendersBySlot.add(senders);
      fillSlot(senders);
      if (computeCost() > cost * (1 - FAIRNESS_EXPONENT / 2.0 / sendersBySlot.size())) {
        sendersBySlot.remove(sendersBySlot.size() - 1);
        return;
      }
    }
  }

  private double computeCost() {
    return Arrays.stream(heardSlotCounts)
        .map(count -> StrictMath.pow(count / sendersBySlot.size(), -FAIRNESS_EXPONENT))
        .sum();
  }

  private void addSender(List<Integer> senders, int block) {
    senders.add(block);
    Arrays.setAll(
        heardSlotCounts, listener -> heardSlotCounts[listener] + getHearing(block, listener));
  }

  private double getHearing(int sender, int listener) {
    double ratio =
        blocks.get(sender).getDistanceM(blocks.get(listener))
            / (HEARING_DISTANCE_SHARE * reuseDistanceM);
    return 1 / (1 + ratio * ratio * ratio * ratio);
  }

  private boolean isFree(List<Integer> senders, int block) {
    return getClearanceM(senders, block) > MIN_DISTANCE_SHARE * reuseDistanceM;
  }

  private double getClearanceM(List<Integer> senders, int block) {
    double distanceM = Double.POSITIVE_INFINITY;
    for (int sender : senders) {
      distanceM = Math.min(distanceM, blocks.get(block).getDistanceM(blocks.get(sender)));
    }
    return distanceM;
  }
}
