package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;

/** Assigns blocks to a fixed number of slots so that blocks in one slot are far apart. */
final class SlotAssigner {
  private static final int NEIGHBOUR_COUNT = 24;
  private static final int STEPS_PER_BLOCK = 1500;

  /** A step costs time per block of a slot, so slots with more blocks than this get fewer. */
  private static final int MAX_STEP_WEIGHT = 8;

  private final List<VenueMap.Block> blocks;
  private final int[][] neighbours;
  private final Map<Integer, int[]> slotsByCount = new HashMap<>();

  SlotAssigner(List<VenueMap.Block> blocks) {
    this.blocks = blocks;
    neighbours = new int[blocks.size()][];
    for (int block = 0; block < blocks.size(); block++) {
      VenueMap.Block centre = blocks.get(block);
      neighbours[block] =
          IntStream.range(0, blocks.size())
              .boxed()
              .sorted(Comparator.comparingDouble(other -> centre.getDistanceM(blocks.get(other))))
              .limit(NEIGHBOUR_COUNT)
              .mapToInt(Integer::intValue)
              .toArray();
    }
  }

  /** Returns each block's slot: a greedy assignment, improved by swaps between nearby blocks. */
  int[] assignSlots(int slotCount) {
    return slotsByCount.computeIfAbsent(slotCount, this::computeSlots);
  }

  private int[] computeSlots(int slotCount) {
    int[] slots = new int[blocks.size()];
    List<List<Integer>> members = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      members.add(new ArrayList<>());
    }
    for (int block = 0; block < slots.length; block++) {
      double lowestCost = Double.MAX_VALUE;
      for (int slot = 0; slot < slotCount; slot++) {
        double cost = getCost(block, members.get(slot), block);
        if (members.get(slot).size() <= block / slotCount && cost < lowestCost) {
          lowestCost = cost;
          slots[block] = slot;
        }
      }
      members.get(slots[block]).add(block);
    }
    if (slotCount < slots.length) {
      improveBySwaps(slots, members);
    }
    return slots;
  }

  /** Threshold accepting: a swap may raise the cost by a margin that shrinks to zero. */
  private void improveBySwaps(int[] slots, List<List<Integer>> members) {
    SplittableRandom random = new SplittableRandom(1);
    int stepCount =
        Math.min(
            1_000_000, STEPS_PER_BLOCK * Math.min(slots.length, MAX_STEP_WEIGHT * members.size()));
    for (int step = 0; step < stepCount; step++) {
      int first = random.nextInt(slots.length);
      int second =
          step % 8 == 0
              ? random.nextInt(slots.length)
              : neighbours[first][random.nextInt(neighbours[first].length)];
      int firstSlot = slots[first];
      int secondSlot = slots[second];
      List<Integer> firstMembers = members.get(firstSlot);
      List<Integer> secondMembers = members.get(secondSlot);
      double before = getCost(first, firstMembers, first) + getCost(second, secondMembers, second);
      double after = getCost(second, firstMembers, first) + getCost(first, secondMembers, second);
      if (firstSlot != secondSlot
          && after < before * (1 + Math.max(0, 0.4 - 0.5 * step / stepCount))) {
        firstMembers.set(firstMembers.indexOf(first), second);
        secondMembers.set(secondMembers.indexOf(second), first);
        slots[first] = secondSlot;
        slots[second] = firstSlot;
      }
    }
  }

  private double getCost(int block, List<Integer> slotMembers, int excludedBlock) {
    double cost = 0;
    for (int other : slotMembers) {
      if (other != excludedBlock) {
        cost += PlanningModel.getGain(blocks.get(block), blocks.get(other));
      }
    }
    return cost;
  }
}
