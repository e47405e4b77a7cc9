package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.SpareAirtime;

/**
 * Divides a zone's airtime: needed live frames first, then replays, contention and optional frames.
 */
final class LoadPlanner {
  /** What key layers, small symbols and a segment's variation in size leave of the goodput. */
  static final double EFFICIENCY = 0.93;

  /** However many phones wait for saved video, live video keeps a fifth. */
  private static final double MAX_REPLAY_SHARE = 0.8;

  /** A phone that waits for saved video weighs this much more than one that watches live. */
  private static final double REPLAY_WEIGHT = 1.5;

  /** A replay starts once its first segment has arrived, so it must arrive faster than it plays. */
  private static final double REPLAY_SPEED = 2;

  /** Optional frames span windows, and so serve the phones whose requests nobody hears. */
  private static final double MIN_OPTIONAL_SHARE = 0.75;

  private LoadPlanner() {}

  /**
   * Returns the load that serves {@code demands}.
   *
   * @param previous the zone's schedule with the previous load
   * @param audienceShare the share of the phones that wait for saved segments
   * @param reportCount the blocks that have reported, which they do before their phones are counted
   */
  static Load planLoad(
      ZoneSchedule previous,
      RadioProfile radio,
      ZoneDemands demands,
      RenditionRates rates,
      double towerKbps,
      double audienceShare,
      int reportCount) {
    Delivery delivery = previous.delivery();
    double airtimeKbps = getAirtimeKbps(previous.plan(), delivery, radio);
    RadioController controller = previous.controller();
    double radioKbps = controller.capacityKbps();
    double replayShare = Math.min(MAX_REPLAY_SHARE, REPLAY_WEIGHT * audienceShare);
    double capacityKbps = Math.min(radioKbps, EFFICIENCY * towerKbps);
    double sheddingKbps = Math.min(towerKbps, EFFICIENCY * delivery.quartileShare() * airtimeKbps);
    Load last = previous.load();
    StreamAllocator.Result live =
        StreamAllocator.allocateStreams(
            demands,
            rates,
            new StreamAllocator.Result(last.allocations(), last.clipGrants(), last.kbps()),
            (1 - replayShare) * capacityKbps,
            sheddingKbps);
    double kbps = Math.max(1, live.kbps());
    // While layers are shed, more redundancy would only delay the key layers. It also takes the
    // airtime that the rendition has left to saved video.
    double redundancy =
        controller.getRedundancy(
            delivery.weakShare(),
            kbps,
            airtimeKbps,
            Allocation.isAnyShed(live.allocations()) ? 0 : 1 - replayShare / MAX_REPLAY_SHARE);
    // The airtime that a slow start withholds is not spare: requests and relays would congest it.
    double neededShare = redundancy * kbps / airtimeKbps / controller.slowStartShare();
    double topKbps =
        demands.streams().stream().mapToDouble(stream -> rates.getKbps(stream, 0)).sum();
    SupplyPlanner.Supply supply =
        SupplyPlanner.planSupply(
            previous,
            new SupplyPlanner.RadioLoad(kbps, topKbps, redundancy, neededShare, replayShare),
            towerKbps);
    int contentionPercent = supply.contentionPercent();
    double fullKbps = Math.min(airtimeKbps / redundancy, towerKbps);
    // A full bowl carries only the pushed clip. Elsewhere, two clips share the air.
    double replayKbps =
        (fullKbps - kbps)
            / (REPLAY_SPEED * (contentionPercent == 0 && previous.hasSpatialReuse() ? 1 : 2));
    return new Load(
        live.allocations(),
        live.clipGrants(),
        live.kbps(),
        capacityKbps,
        replayShare * capacityKbps,
        org.gareplay.protocol.Dbg.p("head", 1) * Math.max(0, fullKbps - Math.max(capacityKbps, kbps)),
        topKbps / Math.max(1, radioKbps / controller.slowStartShare()),
        topKbps / Math.max(1, towerKbps),
        delivery.measured()
            ? redundancy
            : controller.getRedundancy(
                getCautiousShare(previous, reportCount), kbps, airtimeKbps, 0),
        supply.ratio(),
        supply.factor(),
        // After misses, some of the idle turns are of more use to repair and member relays.
        (1 - contentionPercent / 200.0)
            * Math.max(MIN_OPTIONAL_SHARE * (1 - neededShare), controller.budgetShare()),
        new SpareAirtime(contentionPercent, roundDown(replayKbps)));
  }

  /**
   * Returns an assumed {@link Delivery#weakShare}, lowered for the slots of other blocks, which may
   * be far. The airtime that the slow start withholds then carries redundancy instead of repair.
   */
  private static double getCautiousShare(ZoneSchedule zone, int reportCount) {
    double ownShare = 1.0 / Math.max(1, reportCount);
    return zone.delivery().weakShare()
        * (ownShare + (1 - ownShare) * zone.controller().slowStartShare());
  }

  /** Returns the bitrate of frames that the heads can transmit in all slots together. */
  static double getAirtimeKbps(AirtimePlan plan, Delivery delivery, RadioProfile radio) {
    return delivery.usableShare() * AirtimePlan.getChannelKbps(radio, plan.rate());
  }

  /**
   * Returns a replay bitrate in steps of a quarter octave, because every change is sent to every
   * head.
   */
  private static int roundDown(double replayKbps) {
    int kbps = (int) Math.max(4, Math.min(0xffff, replayKbps));
    return kbps - kbps % (Integer.highestOneBit(kbps) / 4);
  }
}
