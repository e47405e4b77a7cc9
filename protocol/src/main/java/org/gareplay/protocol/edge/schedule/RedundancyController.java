package org.gareplay.protocol.edge.schedule;

import java.util.List;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.catalogue.StreamLoad;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;

/**
 * Sets how many frames a cluster transmits per source symbol. Reported deficits raise it, their
 * absence lowers it, and airtime and tower capacity cap it. Key layers are never shed.
 */
final class RedundancyController {
  /** Frames that must reach a phone per source symbol: 30 % base loss plus binomial spread. */
  private static final double INITIAL_REDUNDANCY = 1.55;

  private static final double MIN_REDUNDANCY = 1.2;
  private static final double MAX_REDUNDANCY = 3.2;

  /** Below this redundancy most phones would fail, so whole dependent layers are shed instead. */
  private static final double SHEDDING_REDUNDANCY = 1.25;

  private static final double KEY_LAYER_FACTOR = 1.1;

  /** The mean of the largest reported deficit, as a share of the generation, to settle at. */
  private static final double TARGET_DEFICIT_SHARE = 0.05;

  private static final double GAIN_PER_SYMBOL = 1.0 / 4000;

  /** The airtime left for control frames and repair is the rest. */
  private static final double PROACTIVE_AIRTIME_SHARE = 0.93;

  /** The redundancy of the dependent layers that are sent while others are shed. */
  private static final double OVERLOAD_REDUNDANCY = 1.45;

  /** How far, in segment durations, the heads may fall behind and still meet deadlines. */
  private static final double MAX_BACKLOG_SEGMENTS = 0.3;

  private static final double OPTIONAL_AIRTIME_SHARE = 0.87;
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887;

  private final ContentCatalogue catalogue;
  private double redundancy = INITIAL_REDUNDANCY;
  private double receivedFrameRate = 1;
  private double towerSymbolRate = 1;

  RedundancyController(ContentCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  /**
   * Sets the limits.
   *
   * @param receivedFrameRate frames per second that reach a poorly placed phone if all turns are
   *     full
   * @param towerSymbolRate source symbols per second that the tower can supply
   */
  void setCapacity(double receivedFrameRate, double towerSymbolRate) {
    this.receivedFrameRate = PROACTIVE_AIRTIME_SHARE * receivedFrameRate;
    this.towerSymbolRate = towerSymbolRate;
  }

  double getRedundancy() {
    return redundancy;
  }

  /** Returns the redundancy that spends the least airtime, at the cost of more repair rounds. */
  double getLeanRedundancy() {
    return Math.min(redundancy, INITIAL_REDUNDANCY + (redundancy - INITIAL_REDUNDANCY) / 8);
  }

  void recordDeficits(int sourceSymbolCount, int deficitSymbolCount, int cycleUs) {
    // A repair round takes about a cycle, so a long cycle calls for fewer of them.
    double targetShare = TARGET_DEFICIT_SHARE * Math.min(1, 50_000.0 / cycleUs);
    double error = GAIN_PER_SYMBOL * (deficitSymbolCount - targetShare * sourceSymbolCount);
    scaleRedundancy(1 + Math.max(-0.02, Math.min(0.02, error)));
  }

  void scaleRedundancy(double factor) {
    redundancy = Math.max(MIN_REDUNDANCY, Math.min(MAX_REDUNDANCY, redundancy * factor));
  }

  /** Returns the airtime that {@code streamIds} need over the airtime available. */
  double getAirtimeDemand(List<Integer> streamIds) {
    double symbolRate = 0;
    for (int streamId : streamIds) {
      StreamLoad load = catalogue.getLoad(streamId);
      symbolRate += KEY_LAYER_FACTOR * load.keySymbolRate() + load.dependentSymbolRate();
    }
    return symbolRate * Math.min(redundancy, INITIAL_REDUNDANCY) / receivedFrameRate;
  }

  /** Returns the redundancy for a live generation; {@code streamIds} is in rank order. */
  double getRedundancy(GenerationInfo generation, List<Integer> streamIds, boolean replaysWaiting) {
    double redundancy = replaysWaiting ? getLeanRedundancy() : this.redundancy;
    double affordable =
        Math.max(
            SHEDDING_REDUNDANCY,
            getAffordableRedundancy(generation.segment().streamId(), streamIds));
    // Redundancy above the initial value only shortens the wait, so it must not build a queue.
    redundancy =
        Math.min(redundancy, Math.max(INITIAL_REDUNDANCY, OPTIONAL_AIRTIME_SHARE * affordable));
    return generation.keyLayer()
        ? KEY_LAYER_FACTOR * Math.min(redundancy, Math.max(INITIAL_REDUNDANCY, affordable))
        : Math.min(redundancy, affordable > SHEDDING_REDUNDANCY ? affordable : OVERLOAD_REDUNDANCY);
  }

  /**
   * Returns whether to send the dependent layer of {@code segment}. The threshold depends only on
   * the segment number, so that neighbouring clusters shed the same segments without coordination.
   */
  boolean admitsDependentLayer(SegmentId segment, List<Integer> streamIds) {
    double affordable = getAffordableRedundancy(segment.streamId(), streamIds);
    if (affordable <= SHEDDING_REDUNDANCY && !isInSheddingPattern(segment, affordable)) {
      return false;
    }
    double towerShare = getRemainingShare(towerSymbolRate, 1, segment.streamId(), streamIds);
    return segment.number() * GOLDEN_RATIO_FRACTION % 1 < towerShare;
  }

  /** Admits runs of segments that are short enough for their backlog to meet the deadlines. */
  private boolean isInSheddingPattern(SegmentId segment, double affordable) {
    double share = affordable / OVERLOAD_REDUNDANCY;
    if (share < 0.5) {
      return share > 0 && segment.number() % (long) Math.ceil(1 / share) == 0;
    }
    double backlogPerSegment =
        (OVERLOAD_REDUNDANCY - affordable)
            * catalogue.getLoad(segment.streamId()).dependentSymbolRate()
            / receivedFrameRate;
    int runLength = (int) Math.max(1, MAX_BACKLOG_SEGMENTS / backlogPerSegment);
    return segment.number() % (runLength + 1) != 1;
  }

  private double getAffordableRedundancy(int streamId, List<Integer> streamIds) {
    return getRemainingShare(
        receivedFrameRate, Math.min(redundancy, INITIAL_REDUNDANCY), streamId, streamIds);
  }

  /**
   * Returns the capacity left after all key layers and higher-ranked streams, over the dependent
   * symbol rate of {@code streamId}.
   */
  private double getRemainingShare(
      double capacity, double costPerSymbol, int streamId, List<Integer> streamIds) {
    double remaining = capacity;
    boolean higherRank = true;
    for (int otherId : streamIds) {
      StreamLoad load = catalogue.getLoad(otherId);
      higherRank &= otherId != streamId;
      remaining -=
          costPerSymbol
              * (KEY_LAYER_FACTOR * load.keySymbolRate()
                  + (higherRank ? load.dependentSymbolRate() : 0));
    }
    return remaining / Math.max(1, catalogue.getLoad(streamId).dependentSymbolRate());
  }
}
