package org.gareplay.protocol.edge.coordinator;

/**
 * The bitrates of some live video.
 *
 * @param marginKbps what {@link Protection#getMarginSymbolCount} adds
 * @param closingKbps of the generations that close a segment
 */
record Bitrates(double kbps, double keyKbps, double marginKbps, double closingKbps) {
  static final Bitrates ZERO = new Bitrates(0, 0, 0, 0);

  /** Returns this plus {@code weight} times {@code other}. */
  Bitrates addWeighted(Bitrates other, double weight) {
    return new Bitrates(
        kbps + weight * other.kbps,
        keyKbps + weight * other.keyKbps,
        marginKbps + weight * other.marginKbps,
        closingKbps + weight * other.closingKbps);
  }
}
