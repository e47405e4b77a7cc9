package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.airtime.AirtimePlan;

/** What a zone's airtime carries before any overload. See journal/radio-controller.md. */
final class AirtimeBudget {
  /** Without spatial reuse, the backlog after a key frame or a fault takes the rest. */
  private static final double SHARED_MEDIUM_SHARE = 0.9;

  /** Within this playout delay, the queue of a large group of pictures drains at the full share. */
  private static final double FULL_SHARE_DELAY_MS = 2000;

  /** A shorter delay needs idle airtime instead, in proportion and up to this share. */
  private static final double MAX_DELAY_RESERVE = 0.24;

  /**
   * Whatever its size, a segment costs about six symbols more: the padding and margins of two
   * generations. Four gain 1 to 4 % of the bitrate, but lengthen the waits at a goal by a quarter.
   * See journal/full-frames.md.
   */
  static final double SEGMENT_OVERHEAD_KILOBITS = 6 * 8e-3 * AirtimePlan.SYMBOL_BYTES;

  /**
   * Concurrent senders spread the deliveries widely, so the phones that the tower tops up lack only
   * a little. The next one keeps this margin for a large group of pictures.
   */
  private static final double REUSE_SHARE = org.gareplay.protocol.Dbg.p("reuse", 0.95);

  private AirtimeBudget() {}

  /**
   * Returns the video bitrate that reaches nearly every phone within the budget. The mean delivery
   * sets it, and the last second's can only lower it.
   */
  static double getGoodputKbps(
      Delivery delivery, double airtimeKbps, boolean spatialReuse, ZoneDemands demands) {
    double reserveShare =
        MAX_DELAY_RESERVE * Math.max(0, 1 - demands.playoutDelayMs() / FULL_SHARE_DELAY_MS);
    double reliableKbps = delivery.reliableShare() * airtimeKbps;
    double recentKbps = delivery.recentShare() * reliableKbps;
    double weakKbps = delivery.weakShare() * reliableKbps;
    if (spatialReuse) {
      return Math.max(1, Math.min(REUSE_SHARE * recentKbps, weakKbps) * (1 - reserveShare) * org.gareplay.protocol.Dbg.p("scale", 1) * (1 - org.gareplay.protocol.Dbg.p("res", 0) * (1 - 1.0 / Math.max(1, demands.streams().size() + org.gareplay.protocol.Dbg.p("clips", 0) * demands.clips().size()))));
    }
    double segmentRate =
        demands.streams().stream()
            .mapToDouble(stream -> 1000.0 / stream.format().segmentMs())
            .sum();
    double meanKbps = (SHARED_MEDIUM_SHARE - reserveShare) * weakKbps;
    return Math.max(1, Math.min(recentKbps, meanKbps - segmentRate * SEGMENT_OVERHEAD_KILOBITS));
  }
}
