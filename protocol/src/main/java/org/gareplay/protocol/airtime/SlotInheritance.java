package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Passes the slots of empty blocks to occupied ones, so that no airtime stays unused. */
public final class SlotInheritance {
  /** An heir keeps this share of the planned distance from the other senders of the slot. */
  private static final double MIN_DISTANCE_SHARE = 0.75;

  /** Each slot that an heir's heads already fill counts as this much distance: half a block. */
  private static final double LOAD_DISTANCE_M = 4;

  private SlotInheritance() {}

  /**
   * Returns the slots of each block of {@code zone}, its home slot first.
   *
   * @param headCounts the number of heads of each block; 0 if it is empty
   */
  public static List<List<Integer>> listSlots(Zone zone, int[] homeSlots, int[] headCounts) {
    double reuseDistanceM = SlotAssigner.getReuseDistanceM(zone.blocks(), homeSlots);
    List<List<Integer>> slots = new ArrayList<>();
    Map<Integer, List<Integer>> sendersBySlot = new HashMap<>();
    List<Integer> occupied = new ArrayList<>();
    List<Integer> empty = new ArrayList<>();
    for (int block = 0; block < homeSlots.length; block++) {
      slots.add(new ArrayList<>(Collections.singleton(homeSlots[block])));
      List<Integer> senders =
          sendersBySlot.computeIfAbsent(homeSlots[block], slot -> new ArrayList<>());
      (headCounts[block] > 0 ? occupied : empty).add(block);
      if (headCounts[block] > 0) {
        senders.add(block);
      }
    }
    // Blocks beside occupied ones go first: a slot that moves far may exclude a nearer heir.
    double[] gapsM = new double[homeSlots.length];
    empty.forEach(block -> gapsM[block] = getNearestDistanceM(zone, block, occupied));
    empty.sort(Comparator.comparingDouble(block -> gapsM[block]));
    for (int block : empty) {
      List<Integer> senders = Objects.requireNonNull(sendersBySlot.get(homeSlots[block]));
      int heir = -1;
      double lowestCost = Double.POSITIVE_INFINITY;
      for (int candidate : occupied) {
        double load =
            (double) slots.get(candidate).size()
                * DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT
                / headCounts[candidate];
        // Without spatial reuse a slot is equally free everywhere.
        double cost =
            LOAD_DISTANCE_M * load
                + (Double.isInfinite(reuseDistanceM) ? 0 : zone.getDistanceM(block, candidate));
        if (cost < lowestCost
            && !senders.contains(candidate)
            && getNearestDistanceM(zone, candidate, senders)
                >= MIN_DISTANCE_SHARE * reuseDistanceM) {
          lowestCost = cost;
          heir = candidate;
        }
      }
      if (heir >= 0) {
        senders.add(heir);
        slots.get(heir).add(homeSlots[block]);
      }
    }
    return slots;
  }

  private static double getNearestDistanceM(Zone zone, int block, List<Integer> others) {
    double distanceM = Double.POSITIVE_INFINITY;
    for (int other : others) {
      distanceM = Math.min(distanceM, zone.getDistanceM(block, other));
    }
    return distanceM;
  }
}
