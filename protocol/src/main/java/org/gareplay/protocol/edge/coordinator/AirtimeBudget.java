package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.airtime.AirtimePlan;

/** What a zone's airtime carries before any overload. See journal/radio-controller.md. */
final class AirtimeBudget {
  /**
   * Without spatial reuse, repair and the backlog after a fault take the rest. With it, the tower
   * completes the weakest phones.
   */
  private static final double SHARED_MEDIUM_SHARE = 0.9;

  /** Within this playout delay, the queue of a large group of pictures drains at the full share. */
  private static final double FULL_SHARE_DELAY_MS = 2000;

  /** A shorter delay needs idle airtime instead, in proportion and up to this share. */
  private static final double MAX_DELAY_RESERVE = 0.24;

  /**
   * Whatever its size, a segment costs about six symbols more: the copies of its records, and the
   * padding and margins of two generations. This is fitted to the loads at which stands fail.
   */
  static final double SEGMENT_OVERHEAD_KILOBITS = 6 * 8e-3 * AirtimePlan.SYMBOL_BYTES;

  /** Under spatial reuse even a small generation has many frames, and so needs less margin. */
  private static final double REUSE_OVERHEAD_SHARE = 0.5;

  private AirtimeBudget() {}

  /**
   * Returns the video bitrate that reaches nearly every phone within the budget. The mean delivery
   * sets it, and the last second's can only lower it.
   */
  static double getGoodputKbps(
      Delivery delivery, double airtimeKbps, boolean spatialReuse, ZoneDemands demands) {
    double budgetShare =
        (spatialReuse ? 1 : SHARED_MEDIUM_SHARE)
            - MAX_DELAY_RESERVE * Math.max(0, 1 - demands.playoutDelayMs() / FULL_SHARE_DELAY_MS);
    double segmentRate =
        demands.streams().stream()
            .mapToDouble(stream -> 1000.0 / stream.format().segmentMs())
            .sum();
    double overheadKbps =
        (spatialReuse ? REUSE_OVERHEAD_SHARE : 1) * segmentRate * SEGMENT_OVERHEAD_KILOBITS;
    double reliableKbps = delivery.reliableShare() * airtimeKbps;
    return Math.max(
        1,
        Math.min(
            delivery.recentShare() * reliableKbps,
            budgetShare * delivery.weakShare() * reliableKbps - overheadKbps));
  }
}
