package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Divides a zone's round among its blocks so that the worst-served ones receive most. Each block
 * gets one slot from the best {@link Sweep}, and further slots go to the blocks that help those
 * most. See journal/slot-planner.md.
 */
public final class SlotPlanner {
  /** The heads of one slot are at least this share of the reuse distance apart. */
  private static final double MIN_DISTANCE_SHARE = 0.45;

  /** Blocks are as wide as their spacing on the map, up to this share of the reuse distance. */
  private static final double MAX_WIDTH_SHARE = 0.15;

  /**
   * The median sender keeps this share of the reuse distance from the others of its slot, and less
   * at a slower rate. The model lacks what nearer ones lose to carrier sense and send jitter.
   */
  private static final double USUAL_DISTANCE_SHARE = 0.72;

  /** The model does not tell plans apart that differ by less, and the simpler one is kept. */
  private static final double MIN_GAIN = 1.01;

  /** More senders or lanes are tried until the score is this far below their best. */
  private static final double MIN_SEARCHED_SHARE = 0.9;

  private final List<VenueMap.Block> blocks;
  private final double reuseDistanceM;
  private final double usualDistanceM;
  private final double minDistanceM;
  private final CoverageModel model;

  private List<List<Integer>> slots = Collections.emptyList();
  private double score;

  private SlotPlanner(List<VenueMap.Block> blocks, double reuseDistanceM, Rate rate) {
    this.blocks = blocks;
    this.reuseDistanceM = reuseDistanceM;
    // Power falls with the cube of the distance, so 30 dB of tolerance are a factor of ten.
    double toleranceDb = AirtimePlan.BASE_RATE.getRequiredSnrDb() - rate.getRequiredSnrDb();
    usualDistanceM = USUAL_DISTANCE_SHARE * reuseDistanceM / StrictMath.pow(10, toleranceDb / 30);
    minDistanceM =
        MIN_DISTANCE_SHARE * reuseDistanceM
            + Math.min(MAX_WIDTH_SHARE * reuseDistanceM, getMedianSpacingM(blocks));
    model = new CoverageModel(blocks, reuseDistanceM, rate);
  }

  /** Returns, for each slot of the round, the positions in {@code blocks} of its senders. */
  public static List<List<Integer>> planSlots(
      List<VenueMap.Block> blocks, double reuseDistanceM, Rate rate) {
    SlotPlanner planner = new SlotPlanner(blocks, reuseDistanceM, rate);
    Sweep.listSweeps(blocks).forEach(planner::trySweep);
    planner.addFurtherSenders();
    return planner.slots;
  }

  /** Returns the share of {@code slots} that the worst-served blocks decode, without base loss. */
  public static double predictWeakShare(
      List<VenueMap.Block> blocks, List<List<Integer>> slots, double reuseDistanceM, Rate rate) {
    return new CoverageModel(blocks, reuseDistanceM, rate).predictWeakShare(slots);
  }

  private static double getMedianSpacingM(List<VenueMap.Block> blocks) {
    return IntStream.range(0, blocks.size())
        .mapToDouble(
            block ->
                IntStream.range(0, blocks.size())
                    .filter(other -> other != block)
                    .mapToDouble(other -> blocks.get(block).getDistanceM(blocks.get(other)))
                    .min()
                    .orElse(0))
        .sorted()
        .toArray()[blocks.size() / 2];
  }

  private void trySweep(Sweep sweep) {
    double bestScore = 0;
    for (int laneCount = 1; laneCount <= blocks.size(); laneCount++) {
      double laneScore = tryLanes(sweep, laneCount);
      bestScore = Math.max(bestScore, laneScore);
      if (laneScore <= MIN_SEARCHED_SHARE * bestScore) {
        return;
      }
    }
  }

  /** Tries ever more senders per lane, and returns their best score; 0 if none fit. */
  private double tryLanes(Sweep sweep, int laneCount) {
    double bestScore = 0;
    for (int senderCount = 1; senderCount * laneCount <= blocks.size(); senderCount++) {
      List<List<Integer>> candidate = sweep.assignSlots(laneCount, senderCount);
      int sweptCount = candidate.size();
      separateSenders(candidate);
      if (!isSpread(candidate)) {
        break;
      }
      double candidateScore = model.predictWeakShare(candidate);
      if (candidateScore > MIN_GAIN * score) {
        slots = candidate;
        score = candidateScore;
      }
      // With this many added slots, a sweep with fewer senders has already been as dense.
      if (2 * candidate.size() > 3 * sweptCount
          || candidateScore < MIN_SEARCHED_SHARE * bestScore) {
        break;
      }
      bestScore = Math.max(bestScore, candidateScore);
    }
    return bestScore;
  }

  /** Returns whether at least half of the senders that share a slot keep the usual distance. */
  private boolean isSpread(List<List<Integer>> candidate) {
    int balance = 0;
    for (List<Integer> senders : candidate) {
      for (int index = 0; index < senders.size() && senders.size() > 1; index++) {
        List<Integer> others = new ArrayList<>(senders);
        int block = others.remove(index);
        balance += isClear(others, block, usualDistanceM) ? 1 : -1;
      }
    }
    return balance >= 0;
  }

  /** Moves each sender that is too near another to the nearest slot with room, or to a new one. */
  private void separateSenders(List<List<Integer>> candidate) {
    List<List<Integer>> displaced = new ArrayList<>();
    for (List<Integer> senders : candidate) {
      List<Integer> swept = new ArrayList<>(senders);
      senders.clear();
      swept.removeIf(block -> isClear(senders, block, minDistanceM) && senders.add(block));
      displaced.add(swept);
    }
    for (int slot = 0; slot < displaced.size(); slot++) {
      for (int block : displaced.get(slot)) {
        findRoom(candidate, slot, block).add(block);
      }
    }
    candidate.removeIf(List::isEmpty);
  }

  private List<Integer> findRoom(List<List<Integer>> candidate, int slot, int block) {
    for (int step = 1; step < candidate.size(); step++) {
      int offset = step % 2 == 1 ? (step + 1) / 2 : -step / 2;
      List<Integer> senders = candidate.get(Math.floorMod(slot + offset, candidate.size()));
      if (isClear(senders, block, minDistanceM)) {
        return senders;
      }
    }
    List<Integer> senders = new ArrayList<>();
    candidate.add(senders);
    return senders;
  }

  /**
   * Fills the slots, and appends one while it gains the worst-served far more than it costs all.
   */
  private void addFurtherSenders() {
    double[] sums = model.sumDeliveries(slots);
    slots.forEach(senders -> fillSlot(senders, sums));
    for (int remaining = slots.size(); remaining > 0; remaining--) {
      double previousScore = CoverageModel.getScore(sums);
      List<Integer> senders = new ArrayList<>();
      fillSlot(senders, sums);
      // An average slot would raise the score by 1 / slots.size().
      if (CoverageModel.getScore(sums) < previousScore * (1 + 1.5 / slots.size())) {
        return;
      }
      slots.add(senders);
    }
  }

  /** Adds the sender that raises the score most, while there is one, and updates {@code sums}. */
  private void fillSlot(List<Integer> senders, double[] sums) {
    List<Integer> candidates =
        IntStream.range(0, blocks.size()).boxed().collect(Collectors.toList());
    while (true) {
      // A sender off the sweep meets those of the adjacent slots too, so no rate lets it come
      // nearer.
      candidates.removeIf(block -> !isClear(senders, block, USUAL_DISTANCE_SHARE * reuseDistanceM));
      double[] previous = model.predictDeliveries(senders);
      double[] bestSums = sums;
      double bestScore = CoverageModel.getScore(sums);
      int best = -1;
      for (int block : candidates) {
        List<Integer> extended = new ArrayList<>(senders);
        extended.add(block);
        double[] next = model.predictDeliveries(extended);
        Arrays.setAll(next, listener -> sums[listener] + next[listener] - previous[listener]);
        double nextScore = CoverageModel.getScore(next);
        if (nextScore > bestScore) {
          best = block;
          bestScore = nextScore;
          bestSums = next;
        }
      }
      if (best < 0) {
        return;
      }
      senders.add(best);
      System.arraycopy(bestSums, 0, sums, 0, sums.length);
    }
  }

  private boolean isClear(List<Integer> senders, int block, double distanceM) {
    for (int sender : senders) {
      if (blocks.get(block).getDistanceM(blocks.get(sender)) <= distanceM) {
        return false;
      }
    }
    return true;
  }
}
