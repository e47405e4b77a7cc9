package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.airtime.PlanningModel;
import org.gareplay.protocol.airtime.SlotAssigner;
import org.gareplay.protocol.airtime.Zone;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.tower.UplinkMessage;

/** Turns the edges' reports on one zone into its schedule. */
final class ZoneController {

  /** The frames that a phone needs, over the mean that would just suffice. */
  private static final double REDUNDANCY_FACTOR = 1.05;

  /** Proactive frames leave the rest of the usable airtime for repair. */
  private static final double PROACTIVE_AIRTIME_SHARE = 0.93;

  /** After a sudden loss, which may not be over, the backlog of the higher rendition must drain. */
  private static final double DRAINING_SHARE = 0.5;

  /** A new plan reaches most heads within this time. */
  private static final long PLAN_CHANGE_US = 300_000;

  /** Redundancy that only shortens the wait must not build a queue. */
  private static final double OPTIONAL_AIRTIME_SHARE = 0.85;

  /** Optional redundancy per second of cycle, which is what a repair round costs. */
  private static final double REDUNDANCY_PER_CYCLE_SECOND = 1;

  /** The frames of closing generations come all at once, so they leave this much more free. */
  private static final double BURST_AIRTIME_SHARE = 0.15;

  /** A generation that closes its segment gets up to this much more, to save a repair round. */
  private static final double CLOSING_SHARE = 0.8;

  /** Without spatial reuse, heads recode from what they overhear once it has this much surplus. */
  private static final double OVERHEARD_SURPLUS = 1.15;

  /** Live renditions leave replays this share of the capacity while fans ask for them. */
  private static final double REPLAY_SHARE = 0.42;

  /** The share while most edges see a crowd's recovery fall behind: that is a promise. */
  private static final double RECOVERY_SHARE = 0.8;

  /**
   * A replay starts once its first segment has arrived, and its short generations need more margin.
   */
  private static final double REPLAY_SPEED = 2.2;

  /** Blocks relay the streams that are watched within this many radio ranges. */
  private static final double DEMAND_RANGE_FACTOR = 2;

  private final Zone zone;
  private final RadioProfile radio;
  private final Occupancy occupancy;
  private final PlanSelector selector;
  private final CapacityFilter capacity;
  private final LoadLimit loadLimit;
  private AirtimePlan plan;

  /** The latest measurement or prediction; it outlasts an outage. */
  private Delivery lasting;

  private long measuredFromUs;
  private double topKbps;

  /** Continues from the schedule that is in force. */
  ZoneController(long nowUs, Zone zone, RadioProfile radio, ZoneSchedule schedule) {
    this.zone = zone;
    this.radio = radio;
    plan = schedule.plan();
    measuredFromUs = schedule.measuredFromUs();
    occupancy =
        new Occupancy(
            nowUs, zone, DEMAND_RANGE_FACTOR * PlanningModel.getRangeM(radio), schedule.blocks());
    selector = new PlanSelector(zone.blocks().size(), radio);
    lasting = Delivery.assumeDelivery(plan);
    loadLimit = new LoadLimit(nowUs);
    capacity = new CapacityFilter(nowUs, schedule.capacity().kbps());
  }

  /** Returns the schedule that the map alone gives. */
  static ZoneSchedule createFirstSchedule(long nowUs, Zone zone, RadioProfile radio) {
    AirtimePlan plan = PlanSelector.createFirstPlan(zone, radio);
    List<ZoneSchedule.Block> blocks =
        Arrays.stream(new SlotAssigner(zone.blocks()).assignSlots(plan.slotCount()))
            .mapToObj(slot -> new ZoneSchedule.Block(0, Collections.singletonList(slot), 0))
            .collect(Collectors.toList());
    Delivery delivery = Delivery.assumeDelivery(plan);
    double airtimeKbps = delivery.usableShare() * plan.getChannelKbps(radio);
    double redundancy = 1 / delivery.proactiveShare();
    return new ZoneSchedule(
        plan,
        nowUs,
        blocks,
        new ZoneSchedule.Capacity(
            delivery.capacityShare() * airtimeKbps,
            airtimeKbps,
            delivery.proactiveShare(),
            0,
            0,
            0),
        new Protection(redundancy, 0, 0, redundancy),
        Collections.emptyList(),
        0);
  }

  ZoneSchedule decideSchedule(
      long nowUs, Collection<ZoneReport> reports, Directory directory, RenditionRates rates) {
    updateDelivery(nowUs, reports);
    Delivery delivery = lasting;
    occupancy.updateBlocks(nowUs, reports);
    List<Directory.Entry> streams = listWatchedStreams(directory);
    double airtimeKbps = delivery.usableShare() * plan.getChannelKbps(radio);
    TowerSupply tower = new TowerSupply(reports, occupancy.getBlocks(), plan.slotCount());
    double towerKbps =
        tower.getVideoKbps(
            plan.spatialReuse()
                ? 1 / delivery.proactiveShare()
                : OVERHEARD_SURPLUS / delivery.highShare());
    capacity.addSample(nowUs, Math.min(loadLimit.getShare() * towerKbps, getRadioKbps(delivery)));
    double sheddingKbps = Math.min(towerKbps, delivery.sheddingShare() * airtimeKbps);
    topKbps = streams.stream().mapToDouble(stream -> rates.getRates(stream, 0).kbps()).sum();

    boolean replaying = reports.stream().anyMatch(ZoneReport::replaying);
    boolean recovering =
        2 * reports.stream().filter(ZoneReport::recovering).count() >= Math.max(1, reports.size());
    double reservedKbps = (recovering ? RECOVERY_SHARE : REPLAY_SHARE) * capacity.getKbps();
    StreamAllocator.Result besideReplays =
        StreamAllocator.allocateStreams(
            streams,
            rates,
            capacity.getKbps() - reservedKbps,
            sheddingKbps,
            directory.playoutDelayMs());
    StreamAllocator.Result live =
        replaying
            ? besideReplays
            : StreamAllocator.allocateStreams(
                streams, rates, capacity.getKbps(), sheddingKbps, directory.playoutDelayMs());
    loadLimit.addReports(
        nowUs,
        reports,
        live.rates().kbps(),
        Math.min(towerKbps, delivery.capacityShare() * airtimeKbps));
    ZoneSchedule schedule =
        new ZoneSchedule(
            plan,
            measuredFromUs,
            occupancy.getBlocks(),
            new ZoneSchedule.Capacity(
                capacity.getKbps(),
                airtimeKbps,
                delivery.proactiveShare(),
                live.rates().kbps(),
                topKbps / Math.max(1, getRadioKbps(delivery)),
                topKbps / Math.max(1, towerKbps)),
            getProtection(live, delivery, tower, airtimeKbps, replaying),
            live.allocations(),
            getReplayKbps(capacity.getKbps() - besideReplays.rates().kbps()));
    return schedule;
  }

  /** Applies the measurements, and corrects the plan by them. */
  private void updateDelivery(long nowUs, Collection<ZoneReport> reports) {
    Delivery measured = Delivery.measureDelivery(reports, measuredFromUs);
    double change = Delivery.getRecentChange(reports);
    if (measured != null && change != 1) {
      // Windows that span the change would mix both channels for seconds.
      lasting = measured.scaleShares(change);
      measuredFromUs = nowUs - UplinkMessage.DeliveryReport.EPOCH_US * 3;
      if (change > 1) {
        loadLimit.onDeliveryRise(nowUs);
      } else if (!loadLimit.isRecentlyRaised(nowUs)) {
        capacity.addSample(
            nowUs, Math.max(DRAINING_SHARE, change * change) * getRadioKbps(lasting));
      }
      return;
    }
    lasting = measured == null ? lasting : measured;
    AirtimePlan selected =
        selector.selectPlan(nowUs, plan, measured, topKbps, getRadioKbps(lasting), reports);
    if (!selected.equals(plan)) {
      lasting = selector.predictDelivery(plan, selected, lasting, reports);
      if (selected.slotCount() != plan.slotCount()) {
        occupancy.setHomeSlots(new SlotAssigner(zone.blocks()).assignSlots(selected.slotCount()));
      }
      plan = selected;
      measuredFromUs = nowUs + PLAN_CHANGE_US;
    }
  }

  /** Returns the bitrate that live video may take on the radio. */
  private double getRadioKbps(Delivery delivery) {
    return loadLimit.getShare()
        * delivery.capacityShare()
        * delivery.usableShare()
        * plan.getChannelKbps(radio);
  }

  /** Rounds down to steps of a quarter octave, because every change is sent to every head. */
  private static int getReplayKbps(double spareKbps) {
    int kbps = (int) Math.max(4, Math.min(0xffff, spareKbps / REPLAY_SPEED));
    return kbps - kbps % (Integer.highestOneBit(kbps) / 4);
  }

  private List<Directory.Entry> listWatchedStreams(Directory directory) {
    int mask =
        occupancy.getBlocks().stream()
            .mapToInt(ZoneSchedule.Block::relayedMask)
            .reduce(0, (first, second) -> first | second);
    return directory.streams().stream()
        .filter(
            stream -> !stream.stopped() && (mask >> directory.getRank(stream.streamId()) & 1) != 0)
        .collect(Collectors.toList());
  }

  /** Spends airtime on the measured loss first, then on the margin, then on a shorter wait. */
  private Protection getProtection(
      StreamAllocator.Result live,
      Delivery delivery,
      TowerSupply tower,
      double airtimeKbps,
      boolean replaying) {
    Bitrates rates = live.rates();
    double kbps = Math.max(1, rates.kbps() + (Protection.KEY_LAYER_FACTOR - 1) * rates.keyKbps());
    double needed = REDUNDANCY_FACTOR / delivery.proactiveShare();
    // Frames beyond the airtime would expire unsent, and then be measured as further loss.
    double redundancy =
        Math.max(
            Math.min(1 / delivery.sheddingShare(), airtimeKbps / kbps),
            Math.min(needed, PROACTIVE_AIRTIME_SHARE * airtimeKbps / kbps));
    redundancy =
        live.shedding()
            ? Math.min(redundancy, REDUNDANCY_FACTOR / delivery.sheddingShare())
            : redundancy;
    double spareKbps = Math.max(0, OPTIONAL_AIRTIME_SHARE * airtimeKbps - redundancy * kbps);
    double marginFactor = Math.min(needed, spareKbps / Math.max(1, rates.marginKbps()));
    spareKbps = replaying || live.shedding() ? 0 : spareKbps - marginFactor * rates.marginKbps();
    double optional =
        Math.min(needed * REDUNDANCY_PER_CYCLE_SECOND * plan.getCycleUs() / 1e6, spareKbps / kbps);
    redundancy += optional;
    double closingRedundancy =
        Math.max(
            0,
            Math.min(
                CLOSING_SHARE * needed,
                (spareKbps - optional * kbps - BURST_AIRTIME_SHARE * airtimeKbps)
                    / Math.max(1, rates.closingKbps())));
    double supplyRatio =
        plan.spatialReuse()
            ? redundancy
            : Math.min(redundancy, OVERHEARD_SURPLUS / delivery.highShare());
    return new Protection(
        redundancy,
        marginFactor,
        closingRedundancy,
        Math.max(OVERHEARD_SURPLUS, tower.limitRatio(supplyRatio, kbps)));
  }
}
