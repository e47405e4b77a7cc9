package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Derives turns, rate and power from the venue map. The result is a pure function of the map, the
 * radio profile and the exponent, so every edge computes it independently and no coordinator
 * exists.
 */
public final class AirtimePlanner {
  /** Blocks farther apart than this do not disturb each other. */
  private static final double ISOLATION_DISTANCE_M = 130;

  private static final int MAX_SLOT_COUNT = 160;

  /** A longer cycle leaves too few repair rounds, unless interference is the greater loss. */
  private static final int MAX_OPEN_SPACE_SLOT_COUNT = 200;

  /** A zone with at most this many slots works with one plan at any path loss. */
  private static final int MAX_FIXED_SLOT_COUNT = 16;

  private static final int MIN_SLOT_US = 5000;
  private static final int MIN_CYCLE_US = 20_000;

  /** The share of a transmission that one deferral wastes. */
  private static final double DEFERRAL_COST = 0.5;

  /** Above this share of deferrals the senders of a slot contend, and turns lose their effect. */
  private static final double MAX_DEFERRAL_SHARE = 0.3;

  private static final int MAX_SAMPLE_COUNT = 400;
  private static final Rate[] PLANNED_RATES = {Rate.MBPS_18, Rate.MBPS_24};

  /** Only without spatial reuse can edges raise the planned rate, typically to this one. */
  private static final Rate ADAPTED_RATE = Rate.MBPS_36;

  private final List<VenueMap.Block> blocks;
  private final RadioProfile radio;
  private final int maxPowerReductionDb;
  private final int maxSlotCount;

  /** The power ratio from each block to each sampled listener. */
  private final double[][] gains;

  private record Candidate(
      int slotCount,
      List<Integer> slots,
      Rate rate,
      int powerDbm,
      double coverage,
      double framesPerSecond) {}

  private AirtimePlanner(List<VenueMap.Block> blocks, RadioProfile radio, Propagation propagation) {
    double exponent = propagation.getExponent();
    this.blocks = blocks;
    this.radio = radio;
    maxSlotCount =
        propagation == Propagation.EXPONENT_2_2 ? MAX_OPEN_SPACE_SLOT_COUNT : MAX_SLOT_COUNT;
    // At 100 m, each unit of the exponent is 20 dB.
    maxPowerReductionDb =
        9 + (int) Math.max(0, 20 * (Propagation.DEFAULT.getExponent() - exponent));
    double spreadM = PlanningModel.estimateSpreadM(blocks);
    gains = new double[Math.min(blocks.size(), MAX_SAMPLE_COUNT)][];
    for (int sample = 0; sample < gains.length; sample++) {
      VenueMap.Block listener = blocks.get(sample * blocks.size() / gains.length);
      gains[sample] =
          blocks.stream()
              .mapToDouble(sender -> PlanningModel.getGain(listener, sender, spreadM, exponent))
              .toArray();
    }
  }

  /** Returns, for each propagation, the plan of each block of {@code venue}. */
  public static Map<Propagation, List<BlockPlan>> createPlans(VenueMap venue, RadioProfile radio) {
    Map<Propagation, List<BlockPlan>> plans = new EnumMap<>(Propagation.class);
    for (Propagation propagation : Propagation.values()) {
      plans.put(propagation, Arrays.asList(new BlockPlan[venue.blocks().size()]));
    }
    BitSet planned = new BitSet();
    for (int first = 0; first < venue.blocks().size(); first = planned.nextClearBit(first)) {
      List<Integer> zone = findZone(venue.blocks(), first);
      List<VenueMap.Block> zoneBlocks = new ArrayList<>();
      zone.forEach(block -> zoneBlocks.add(venue.blocks().get(block)));
      zone.forEach(planned::set);
      SlotAssigner assigner = new SlotAssigner(zoneBlocks);
      Candidate standard =
          new AirtimePlanner(zoneBlocks, radio, Propagation.DEFAULT).findBestCandidate(assigner);
      plans.forEach(
          (propagation, blockPlans) -> {
            Candidate best =
                propagation == Propagation.DEFAULT || standard.slotCount <= MAX_FIXED_SLOT_COUNT
                    ? standard
                    : new AirtimePlanner(zoneBlocks, radio, propagation)
                        .findBestCandidate(assigner);
            storeZonePlan(zone, best, radio, blockPlans);
          });
    }
    return plans;
  }

  private static void storeZonePlan(
      List<Integer> zone, Candidate best, RadioProfile radio, List<BlockPlan> plans) {
    boolean spatialReuse = best.slotCount < zone.size();
    int slotUs =
        spatialReuse
            ? DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT
                * radio.getTransmissionIntervalUs(best.rate)
            : MIN_SLOT_US;
    for (int index = 0; index < zone.size(); index++) {
      plans.set(
          zone.get(index),
          new BlockPlan(
              zone.get(0),
              best.slots.get(index),
              best.slotCount,
              Math.max(slotUs, MIN_CYCLE_US / best.slotCount),
              spatialReuse,
              best.rate,
              best.powerDbm,
              best.coverage,
              1.0 / best.slotCount));
    }
  }

  /** Returns the connected component of {@code first} in the interference graph, in index order. */
  private static List<Integer> findZone(List<VenueMap.Block> blocks, int first) {
    List<Integer> zone = new ArrayList<>();
    BitSet visited = new BitSet();
    zone.add(first);
    visited.set(first);
    for (int index = 0; index < zone.size(); index++) {
      VenueMap.Block current = blocks.get(zone.get(index));
      for (int other = visited.nextClearBit(first);
          other < blocks.size();
          other = visited.nextClearBit(other + 1)) {
        if (current.getDistanceM(blocks.get(other)) < ISOLATION_DISTANCE_M) {
          visited.set(other);
          zone.add(other);
        }
      }
    }
    Collections.sort(zone);
    return zone;
  }

  /** Tries each number of simultaneous senders, each rate and each power. */
  private Candidate findBestCandidate(SlotAssigner assigner) {
    List<Candidate> candidates = new ArrayList<>();
    int previousSlotCount = Integer.MAX_VALUE;
    for (int senderCount = 1; senderCount <= blocks.size(); senderCount++) {
      int slotCount = (blocks.size() + senderCount - 1) / senderCount;
      if (slotCount > Math.min(maxSlotCount, 0.91 * previousSlotCount)) {
        continue;
      }
      previousSlotCount = slotCount;
      List<Integer> slots = new ArrayList<>();
      Arrays.stream(assigner.assignSlots(slotCount)).forEach(slots::add);
      int maxReductionDb = senderCount == 1 ? 0 : maxPowerReductionDb;
      int firstIndex = candidates.size();
      for (Rate rate : PLANNED_RATES) {
        for (int reductionDb = 0; reductionDb <= maxReductionDb; reductionDb++) {
          candidates.add(
              evaluateCandidate(
                  slotCount, slots, radio.limitRate(rate), radio.maxPowerDbm() - reductionDb));
        }
      }
      Candidate latest = selectBest(candidates.subList(firstIndex, candidates.size()));
      if (latest.framesPerSecond < 0.85 * selectBest(candidates).framesPerSecond) {
        break;
      }
    }
    List<Candidate> exclusive = new ArrayList<>(candidates);
    exclusive.removeIf(candidate -> candidate.slotCount < blocks.size());
    Candidate best = selectBest(candidates);
    boolean adaptedRateWins =
        !exclusive.isEmpty()
            && evaluateCandidate(
                        blocks.size(),
                        exclusive.get(0).slots,
                        radio.limitRate(ADAPTED_RATE),
                        radio.maxPowerDbm())
                    .framesPerSecond
                > best.framesPerSecond;
    return adaptedRateWins ? selectBest(exclusive) : best;
  }

  private static Candidate selectBest(List<Candidate> candidates) {
    return Collections.max(candidates, Comparator.comparingDouble(Candidate::framesPerSecond));
  }

  /** Estimates the frames per second that reach the block at the 5th percentile of coverage. */
  private Candidate evaluateCandidate(int slotCount, List<Integer> slots, Rate rate, int powerDbm) {
    double referenceSnr = PlanningModel.getReferenceSnr(radio, powerDbm);
    double requiredSnr = PlanningModel.toRatio(rate.getRequiredSnrDb());
    double detectionSnr = PlanningModel.toRatio(PlanningModel.DETECTION_SNR_DB);
    double[] coverages = new double[gains.length];
    double[] snrs = new double[blocks.size()];
    double deferralShare = 0;
    for (int sample = 0; sample < coverages.length; sample++) {
      int listener = sample * blocks.size() / coverages.length;
      double[] slotSnrs = new double[slotCount];
      for (int sender = 0; sender < snrs.length; sender++) {
        snrs[sender] = referenceSnr * gains[sample][sender];
        slotSnrs[slots.get(sender)] += snrs[sender];
      }
      for (int sender = 0; sender < snrs.length; sender++) {
        double interference = slotSnrs[slots.get(sender)] - snrs[sender];
        double threshold = Math.max(detectionSnr, requiredSnr * (1 + interference));
        coverages[sample] += PlanningModel.getExceedanceProbability(snrs[sender] / threshold);
        if (sender == listener) {
          deferralShare +=
              PlanningModel.getExceedanceProbability(interference / detectionSnr)
                  / coverages.length;
        }
      }
    }
    Arrays.sort(coverages);
    double coverage = coverages[coverages.length / 20];
    // A sender that senses another sender of its slot defers, and overruns the next turn.
    double framesPerSecond =
        radio.getFramesPerSecond(rate) * (1 - DEFERRAL_COST * deferralShare) * coverage / slotCount;
    return new Candidate(
        slotCount,
        slots,
        rate,
        powerDbm,
        coverage,
        deferralShare > MAX_DEFERRAL_SHARE
            ? framesPerSecond * (1 - deferralShare)
            : framesPerSecond);
  }
}
