package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.record.GenerationInfo;

/**
 * How many frames the slots of a zone together carry for a generation.
 *
 * @param redundancy frames per source symbol
 * @param marginFactor frames per symbol of {@link #getMarginSymbolCount}
 * @param closingRedundancy further frames per source symbol of a generation that closes its
 *     segment; phones wait for its repair, whereas earlier ones are repaired during capture
 * @param supplyRatio tower symbols per source symbol; heads recode the other frames
 */
public record Protection(
    double redundancy, double marginFactor, double closingRedundancy, double supplyRatio) {
  /** Key layers get this much more than dependent layers. */
  static final double KEY_LAYER_FACTOR = 1.1;

  /** About the frames that one burst of loss takes. */
  private static final double MAX_MARGIN_SYMBOL_COUNT = 20;

  /** Losses average out less in a short generation, so it is treated as this much longer. */
  static double getMarginSymbolCount(int symbolCount) {
    return Math.min(MAX_MARGIN_SYMBOL_COUNT, 4 + symbolCount / 2.0)
        * (1 - (double) symbolCount / GenerationInfo.MAX_SYMBOL_COUNT);
  }

  public double getFrameCount(GenerationInfo generation, boolean closing) {
    int symbolCount = generation.getSymbolCount();
    return (generation.keyLayer() ? KEY_LAYER_FACTOR : 1) * redundancy * symbolCount
        + (closing ? closingRedundancy * symbolCount : 0)
        + marginFactor * getMarginSymbolCount(symbolCount);
  }

  /** Returns how many of those frames the tower supplies. */
  public double getSupplyCount(GenerationInfo generation, boolean closing) {
    return supplyRatio >= redundancy
        ? getFrameCount(generation, closing)
        : getFrameCount(generation, false) * supplyRatio / redundancy;
  }
}
