package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;

/** Assigns blocks to a fixed number of slots so that blocks in one slot are far apart. */
public final class SlotAssigner {
  private static final int NEIGHBOUR_COUNT = 24;
  private static final int STEPS_PER_BLOCK = 1500;

  /** A step costs time per block of a slot, so slots with more blocks than this get fewer. */
  private static final int MAX_STEP_WEIGHT = 8;

  private final List<VenueMap.Block> blocks;

  public SlotAssigner(List<VenueMap.Block> blocks) {
    this.blocks = blocks;
  }

  /** Returns the fewest slots at which the senders of a slot are {@code reuseDistanceM} apart. */
  public int findSlotCount(double reuseDistanceM) {
    int feasibleCount = 1;
    int infeasibleCount = blocks.size() + 1;
    while (infeasibleCount - feasibleCount > 1) {
      int senderCount = (feasibleCount + infeasibleCount) / 2;
      if (getReuseDistanceM(blocks, assignGreedily(getSlotCount(senderCount))) >= reuseDistanceM) {
        feasibleCount = senderCount;
      } else {
        infeasibleCount = senderCount;
      }
    }
    return getSlotCount(feasibleCount);
  }

  private int getSlotCount(int senderCount) {
    return (blocks.size() + senderCount - 1) / senderCount;
  }

  /** Returns the median distance to the nearest block of the same slot; infinite without reuse. */
  public static double getReuseDistanceM(List<VenueMap.Block> blocks, int[] slots) {
    double[] distancesM =
        IntStream.range(0, slots.length)
            .mapToDouble(
                block ->
                    IntStream.range(0, slots.length)
                        .filter(other -> other != block && slots[other] == slots[block])
                        .mapToDouble(other -> blocks.get(block).getDistanceM(blocks.get(other)))
                        .min()
                        .orElse(Double.POSITIVE_INFINITY))
            .filter(distanceM -> !Double.isInfinite(distanceM))
            .sorted()
            .toArray();
    return distancesM.length == 0
        ? Double.POSITIVE_INFINITY
        : distancesM[(distancesM.length - 1) / 2];
  }

  /** Returns each block's slot: a greedy assignment, improved by swaps between nearby blocks. */
  public int[] assignSlots(int slotCount) {
    int[] slots = assignGreedily(slotCount);
    if (slotCount < slots.length) {
      List<List<Integer>> members = createSlotLists(slotCount);
      IntStream.range(0, slots.length).forEach(block -> members.get(slots[block]).add(block));
      improveBySwaps(slots, members);
    }
    return slots;
  }

  private static List<List<Integer>> createSlotLists(int slotCount) {
    return IntStream.range(0, slotCount)
        .<List<Integer>>mapToObj(slot -> new ArrayList<>())
        .collect(Collectors.toList());
  }

  private int[] listNeighbours(VenueMap.Block centre) {
    return IntStream.range(0, blocks.size())
        .boxed()
        .sorted(Comparator.comparingDouble(other -> centre.getDistanceM(blocks.get(other))))
        .limit(NEIGHBOUR_COUNT)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private int[] assignGreedily(int slotCount) {
    int[] slots = new int[blocks.size()];
    List<List<Integer>> members = createSlotLists(slotCount);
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
    return slots;
  }

  /** Threshold accepting: a swap may raise the cost by a margin that shrinks to zero. */
  private void improveBySwaps(int[] slots, List<List<Integer>> members) {
    SplittableRandom random = new SplittableRandom(1);
    int[][] neighbours = blocks.stream().map(this::listNeighbours).toArray(int[][]::new);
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
