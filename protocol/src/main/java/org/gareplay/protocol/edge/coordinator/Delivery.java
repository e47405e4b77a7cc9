package org.gareplay.protocol.edge.coordinator;

import java.util.Collection;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The shares of a zone's frames that its phones receive.
 *
 * @param recentShare within one second, by the weakest phone that the tower need not top up
 * @param weakShare on average, by the weakest phone that the needed frames serve
 * @param quartileShare by the weakest phone for which dependent layers are shed
 * @param blockShare by the median phone of a weak block, and so by its heads
 * @param usableShare the share of the turns that video can use
 * @param reliableShare the part of the goodput to rely on, given the sample's size and the airtime
 *     of member relays
 * @param measured false while the shares are assumed
 */
public record Delivery(
    double recentShare,
    double weakShare,
    double quartileShare,
    double medianShare,
    double blockShare,
    double usableShare,
    double reliableShare,
    boolean measured) {
  /** Top-ups cost tower bytes even while there are permits for more phones than this. */
  private static final double MAX_TOP_UP_QUANTILE = 0.05;

  /** Under interference, the median phone's mean exceeds its last second by up to this factor. */
  private static final double TREND_TOLERANCE = 1.15;

  /** The tail that optional frames, neighbours and the tower serve at any load. */
  static final double WEAK_QUANTILE = 0.02;

  /** The tower supplies enough for the heads of all but this share of the blocks to decode. */
  private static final double WEAK_BLOCK_QUANTILE = 0.15;

  /** The assumption for senders that take turns: a loss of 35 %. */
  static final Delivery SHARED_MEDIUM = assumeShare(0.65);

  /**
   * What the weakest phones receive of the share that the map predicts, beside bursts of loss and
   * heads that are still random: 0.6 in a clean bowl, and 0.3 with shielded phones and foreign
   * signals. The slow start halves it again.
   */
  private static final double PREDICTED_SHARE = 0.55;

  /** Returns the assumption for concurrent senders, whose map predicts {@code predictedShare}. */
  static Delivery assumeReuse(double predictedShare) {
    return assumeShare(PREDICTED_SHARE * predictedShare);
  }

  private static Delivery assumeShare(double share) {
    return new Delivery(0.7 * share, share, 1.1 * share, 1.2 * share, 1.2 * share, 0.95, 1, false);
  }

  static Delivery measureDelivery(Reception reception, Collection<BlockReport> reports) {
    double quantile =
        Math.max(WEAK_QUANTILE, Math.min(MAX_TOP_UP_QUANTILE, reception.getTopUpShare()));
    double medianShare = reception.getQuantile(BlockReport.Sample::mean, 0.5);
    // The means span several seconds, so a fall that all phones share is applied to them at once.
    double trend =
        Math.min(1, reception.getQuantile(BlockReport.Sample::recent, 0.5) / medianShare);
    // A rise counts only once the mean shows it.
    // During a steep fall, the last second overstates the next, and a backlog has yet to drain.
    return new Delivery(
        Math.min(1, TREND_TOLERANCE * trend)
            * Math.min(
                reception.getQuantile(BlockReport.Sample::recent, quantile),
                reception.getQuantile(BlockReport.Sample::mean, quantile)),
        trend * reception.getQuantile(BlockReport.Sample::mean, WEAK_QUANTILE),
        trend * reception.getQuantile(BlockReport.Sample::mean, 0.25),
        medianShare,
        reception.getBlockQuantile(WEAK_BLOCK_QUANTILE),
        reports.stream().mapToInt(BlockReport::usablePercent).average().orElse(100) / 100,
        reception.getConfidence() * reception.getHeadShare(),
        true);
  }

  /**
   * Returns the assumption for a new plan: no better than this delivery, nor than {@code other}.
   */
  Delivery limitTo(Delivery other) {
    return new Delivery(
        Math.min(recentShare, other.recentShare),
        Math.min(weakShare, other.weakShare),
        Math.min(quartileShare, other.quartileShare),
        Math.min(medianShare, other.medianShare),
        Math.min(blockShare, other.blockShare),
        usableShare,
        reliableShare,
        false);
  }

  /** Returns the delivery if only {@code factor} of the frames can still be heard. */
  Delivery scaleShares(double factor) {
    return new Delivery(
        factor * recentShare,
        factor * weakShare,
        factor * quartileShare,
        factor * medianShare,
        factor * blockShare,
        usableShare,
        reliableShare,
        measured);
  }

  static Delivery readFrom(WireReader reader) {
    return new Delivery(
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readBoolean());
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeFloat32(recentShare)
        .writeFloat32(weakShare)
        .writeFloat32(quartileShare)
        .writeFloat32(medianShare)
        .writeFloat32(blockShare)
        .writeFloat32(usableShare)
        .writeFloat32(reliableShare)
        .writeBoolean(measured);
  }
}
