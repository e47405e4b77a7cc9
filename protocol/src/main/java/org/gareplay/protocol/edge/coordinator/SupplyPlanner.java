package org.gareplay.protocol.edge.coordinator;

/** Decides how many of a zone's frames the tower supplies, and how much air contention may take. */
final class SupplyPlanner {
  /** From this share on, saved video takes the turns that live video leaves. */
  private static final double MIN_SATURATING_SHARE = 0.2;

  /** Heads decode from what they overhear once it has this much surplus. */
  private static final double OVERHEARD_SURPLUS = 1.15;

  /** Where the median phone gets this share of the frames, nearly all senders hear each other. */
  private static final double SHARED_MEDIUM_SHARE = 0.55;

  /** A copy reaches the air in time although a third of the stripes are late. */
  private static final double MIN_SUPPLY_RATIO = 1.5;

  /** Stripes up to this share of their allowance, a fifth of a sector, leave it room for a rush. */
  private static final double CHEAP_TOWER_SHARE = 0.3;

  /**
   * The requests of a full channel on which top-ups have failed, or most phones would need them.
   */
  private static final int MIN_CONTENTION_PERCENT = 10;

  /** Below this budget share, top-ups have failed to replace feedback. */
  private static final double MIN_TOPPED_UP_BUDGET_SHARE = 0.7;

  /** The share at which phones may ask members although they hear heads. */
  private static final int MEMBER_CONTENTION_PERCENT = 30;

  /** Needed frames up to this share of the airtime leave enough of it for member relays. */
  private static final double MAX_MEMBER_NEEDED_SHARE = 0.5;

  /** Supply beyond the needed one stays within this share of the tower, so it builds no queue. */
  private static final double SPARE_TOWER_SHARE = 0.5;

  /**
   * What the radio is to carry.
   *
   * @param kbps the allocated bitrate, at least 1
   * @param topKbps the bitrate of the watched streams' top renditions
   * @param neededShare the share of the airtime that {@code redundancy} times {@code kbps} takes
   * @param replayShare the share of the capacity that is reserved for saved video
   */
  record RadioLoad(
      double kbps, double topKbps, double redundancy, double neededShare, double replayShare) {}

  /** See {@link Load#supplyRatio}, {@link Load#supplyFactor} and {@link Load#spare}. */
  record Supply(double ratio, double factor, int contentionPercent) {}

  private SupplyPlanner() {}

  static Supply planSupply(ZoneSchedule zone, RadioLoad load, double towerKbps) {
    Delivery delivery = zone.delivery();
    boolean shared = delivery.medianShare() > SHARED_MEDIUM_SHARE;
    // Replays displace the optional frames, so only the tower's symbols can span windows.
    boolean saturated = load.replayShare >= MIN_SATURATING_SHARE;
    boolean windowsSupplied = saturated && load.topKbps < SPARE_TOWER_SHARE * towerKbps;
    // On slower downlinks, further copies of live video would displace saved video.
    double maxSupplyKbps =
        saturated && !windowsSupplied ? 0 : Math.min(load.topKbps, SPARE_TOWER_SHARE * towerKbps);
    return new Supply(
        getSupplyRatio(zone, load, towerKbps, shared && !windowsSupplied),
        // Misses on a channel with idle airtime suggest heads that hear too little to recode.
        Math.max(
            1,
            Math.min(
                zone.controller().protection() / zone.controller().budgetShare(),
                maxSupplyKbps / load.kbps)),
        getContentionPercent(zone, load, shared));
  }

  /**
   * Returns the copies that the radio cannot recode, or more while they are cheap: the tower's
   * symbols are independent and span windows at once, which shortens the wait.
   */
  private static double getSupplyRatio(
      ZoneSchedule zone, RadioLoad load, double towerKbps, boolean shared) {
    double overheardRatio = OVERHEARD_SURPLUS / zone.delivery().blockShare();
    double minRatio =
        Math.min(
            overheardRatio, Math.max(MIN_SUPPLY_RATIO, OVERHEARD_SURPLUS / zone.getInRangeShare()));
    // towerKbps is the bitrate that the tower carries at the previous ratio.
    double cheapRatio = CHEAP_TOWER_SHARE * towerKbps * zone.load().supplyRatio() / load.kbps;
    return Math.min(
        shared ? Math.min(load.redundancy, overheardRatio) : load.redundancy,
        Math.max(minRatio, cheapRatio));
  }

  private static int getContentionPercent(ZoneSchedule zone, RadioLoad load, boolean shared) {
    // A frame outside the turns also destroys frames whose senders do not hear it.
    double spareShare =
        Math.max(0, 1 - load.neededShare / (shared ? 1 : zone.delivery().medianShare()));
    boolean failing = zone.controller().budgetShare() < MIN_TOPPED_UP_BUDGET_SHARE;
    boolean overloaded =
        Allocation.isAnyShed(zone.load().allocations())
            || load.redundancy * zone.delivery().quartileShare() < 1;
    // A slow start only assumes that the channel is full, and a shared one takes requests well.
    boolean starting = shared && zone.controller().slowStartShare() < 1;
    // Repair serves one generation, displaces window frames that serve all, and is repeated by
    // heads that miss it. On a full channel, windows and top-ups serve the tail for less.
    boolean toppedUp = !failing && (zone.hasSpatialReuse() || !(overloaded || starting));
    int percent =
        Math.max(toppedUp ? 0 : MIN_CONTENTION_PERCENT, 10 * (int) (10 * spareShare * spareShare));
    return failing && load.neededShare < MAX_MEMBER_NEEDED_SHARE
        ? Math.max(MEMBER_CONTENTION_PERCENT, percent)
        : percent;
  }
}
