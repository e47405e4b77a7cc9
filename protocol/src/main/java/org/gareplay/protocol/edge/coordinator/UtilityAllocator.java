package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a capacity among cameras and clips so that the sum of audience times the square root of
 * the bitrate is greatest: a multiple-choice knapsack problem. See journal/utility-allocator.md.
 */
public final class UtilityAllocator {
  /** The rendition of a demand that gets nothing. */
  public static final int DECLINED = -1;

  /**
   * The bitrate that a demand already has weighs this much more, so that two similar audiences do
   * not trade renditions whenever a few phones switch.
   */
  static final double RETENTION_WEIGHT = 0.25;

  /** The weight of one position in the list. All positions together weigh less than one phone. */
  private static final double POSITION_WEIGHT = 1e-6;

  /**
   * Bounds the work. The result is exact if all bitrates are multiples of a step of at least this
   * fraction of the capacity; otherwise each demand can waste that fraction.
   */
  private static final int BUCKET_COUNT = 1024;

  /** A rendition for each demand up to one, as a linked list; {@code kbps} is above the floors. */
  private record Selection(long kbps, double utility, double playedKbps, int rendition, @Nullable Selection earlier) {}

  private UtilityAllocator() {}

  /**
   * Returns the rendition of each demand, or {@link #DECLINED}. Demands with a floor first get
   * their lowest rendition and then their floor, each in the order of the list and as far as the
   * capacity allows. That order also breaks ties.
   *
   * @param currentKbps the bitrate that each demand has now, or 0
   */
  public static int[] allocateRenditions(
      List<Demand> demands, int[] currentKbps, double capacityKbps) {
    return allocateRenditions(demands, currentKbps, capacityKbps, kbps -> 1);
  }

  static int[] allocateRenditions(
      List<Demand> demands, int[] currentKbps, double capacityKbps, java.util.function.DoubleUnaryOperator loadWeight) {
    int[] renditions = new int[demands.size()];
    long freeKbps = grantFloors(demands, (long) capacityKbps, renditions);
    @Nullable Selection[] selections = {new Selection(0, 0, 0, DECLINED, null)};
    for (int index = 0; index < demands.size(); index++) {
      Demand demand = demands.get(index);
      double weight = demand.audience() + POSITION_WEIGHT * (demands.size() - index);
      selections =
          extendSelections(
              selections, demand, weight, renditions[index], currentKbps[index], freeKbps);
    }
    Selection best = null;
    double bestUtility = -1;
    long floorKbps = (long) capacityKbps - freeKbps;
    for (Selection selection : selections) {
      double utility = selection == null ? -1 : selection.playedKbps * loadWeight.applyAsDouble((double) (floorKbps + selection.kbps));
      if (utility > bestUtility) {
        best = selection;
        bestUtility = utility;
      }
    }
    for (int index = demands.size() - 1; best != null && index >= 0; index--) {
      renditions[index] = best.rendition;
      best = best.earlier;
    }
    return renditions;
  }

  /** Fills {@code renditions}, and returns the capacity that remains. */
  private static long grantFloors(List<Demand> demands, long capacityKbps, int[] renditions) {
    Arrays.fill(renditions, DECLINED);
    long freeKbps = capacityKbps;
    for (int index = 0; index < demands.size(); index++) {
      Demand demand = demands.get(index);
      int lowest = demand.renditionKbps().size() - 1;
      if (demand.floorKbps() > 0 && demand.getKbps(lowest) <= freeKbps) {
        renditions[index] = lowest;
        freeKbps -= demand.getKbps(lowest);
      }
    }
    for (int index = 0; index < demands.size(); index++) {
      Demand demand = demands.get(index);
      freeKbps += demand.getKbps(renditions[index]);
      while (renditions[index] > 0
          && demand.getKbps(renditions[index]) < demand.floorKbps()
          && demand.getKbps(renditions[index] - 1) <= freeKbps) {
        renditions[index]--;
      }
      freeKbps -= demand.getKbps(renditions[index]);
    }
    return freeKbps;
  }

  /** Returns the best selection of each bucket of bitrate, unless a cheaper one is as good. */
  private static @Nullable Selection[] extendSelections(
      @Nullable Selection[] selections,
      Demand demand,
      double weight,
      int floorRendition,
      int currentKbps,
      long freeKbps) {
    @Nullable Selection[] extended = new Selection[BUCKET_COUNT + 1];
    for (int rendition = DECLINED; rendition < demand.renditionKbps().size(); rendition++) {
      if (floorRendition != DECLINED && (rendition == DECLINED || rendition > floorRendition)) {
        continue;
      }
      int addedKbps = Math.max(0, demand.getKbps(rendition) - demand.getKbps(floorRendition));
      double addedUtility = weight * getUtility(demand.getKbps(rendition), currentKbps);
      double addedPlayedKbps = weight * (demand.getKbps(rendition) + RETENTION_WEIGHT * Math.min(demand.getKbps(rendition), currentKbps));
      for (Selection earlier : selections) {
        if (earlier != null && earlier.kbps + addedKbps <= freeKbps) {
          long kbps = earlier.kbps + addedKbps;
          // Rounding up leaves bucket 0 to the floors, which every later demand can extend.
          int bucket = (int) Math.ceil((double) BUCKET_COUNT * kbps / Math.max(1, freeKbps));
          Selection rival = extended[bucket];
          if (rival == null || earlier.utility + addedUtility > rival.utility) {
            extended[bucket] =
                new Selection(kbps, earlier.utility + addedUtility, earlier.playedKbps + addedPlayedKbps, rendition, earlier);
          }
        }
      }
    }
    removeDominated(extended);
    return extended;
  }

  private static void removeDominated(@Nullable Selection[] selections) {
    double bestUtility = -1;
    for (int bucket = 0; bucket < selections.length; bucket++) {
      Selection selection = selections[bucket];
      if (selection != null && selection.utility > bestUtility) {
        bestUtility = selection.utility;
      } else {
        selections[bucket] = null;
      }
    }
  }

  private static double getUtility(int kbps, int currentKbps) {
    return Math.sqrt(kbps) + RETENTION_WEIGHT * Math.sqrt(Math.min(kbps, currentKbps));
  }
}
