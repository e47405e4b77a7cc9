package org.gareplay.protocol.edge.schedule;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.airtime.Propagation;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Selects one zone's airtime plan from the path loss that this edge's phones measure. Edges that
 * measure almost the same must agree without a coordinator, so an edge also follows the plan that
 * its heads overhear. It does so only near the threshold, which bounds the harm of a forged notice.
 */
final class PlanSelector {
  private static final int MIN_REPORT_COUNT = 30;
  private static final double FOLLOW_TOLERANCE_DB = 1;
  private static final double KEEP_TOLERANCE_DB = 2;

  private final Map<Propagation, List<BlockPlan>> plans;
  private final int zone;
  private Propagation propagation = Propagation.DEFAULT;

  PlanSelector(VenueMap venue, RadioProfile radio, int zone) {
    this.zone = zone;
    plans = PlanCache.getPlans(venue, radio);
  }

  BlockPlan getPlan(int block) {
    return Objects.requireNonNull(plans.get(propagation)).get(block);
  }

  /** Selects the plan, and returns whether it changed. */
  boolean selectPlan(int[] excessLossesDb, Set<Integer> overheardSlotCounts) {
    if (excessLossesDb.length < MIN_REPORT_COUNT) {
      return false;
    }
    // The mean of the central half ignores liars, and resolves fractions of the reported decibels.
    double excessLossDb =
        Arrays.stream(excessLossesDb)
            .sorted()
            .skip(excessLossesDb.length / 4)
            .limit(excessLossesDb.length / 2)
            .average()
            .orElse(0);
    BlockPlan previous = getPlan(zone);
    propagation =
        plans.keySet().stream()
            .filter(
                candidate ->
                    candidate.getMarginDb(excessLossDb)
                            + getToleranceDb(candidate, overheardSlotCounts)
                        >= 0)
            .max(
                Comparator.comparingDouble(
                    candidate ->
                        Math.abs(candidate.getExponent() - Propagation.DEFAULT.getExponent())))
            .orElse(Propagation.DEFAULT);
    return !getPlan(zone).equals(previous);
  }

  private double getToleranceDb(Propagation candidate, Set<Integer> overheardSlotCounts) {
    if (candidate == propagation) {
      return KEEP_TOLERANCE_DB;
    }
    int slotCount = Objects.requireNonNull(plans.get(candidate)).get(zone).slotCount();
    return overheardSlotCounts.contains(slotCount) ? FOLLOW_TOLERANCE_DB : 0;
  }
}
