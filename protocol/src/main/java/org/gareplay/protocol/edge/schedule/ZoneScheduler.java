package org.gareplay.protocol.edge.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.Zone;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.ZoneReport;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Applies a zone's schedule to the clusters of one edge, and reports what they measure. */
final class ZoneScheduler {
  /** A cluster that gains heads or viewers receives the live generations of this period. */
  private static final long LIVE_WINDOW_US = 2_000_000;

  /** Trimming leaves this share of the frames; with fewer, repair would cost more than it saves. */
  private static final double MIN_TRIMMED_SHARE = 0.88;

  /** A generation behind more queued airtime than this gets fewer frames, so the queue drains. */
  private static final long MAX_BACKLOG_US = 300_000;

  /** The rate serves the phone at this quantile; weaker phones rely on repair. */
  private static final double RATE_QUANTILE = 0.06;

  /**
   * Each weaker phone causes repair for all, so an edge leaves at most this many below the rate.
   */
  private static final double MAX_WEAKER_PHONE_COUNT = 6;

  private final Zone zone;
  private final Counters counters;
  private final Map<Integer, ClusterScheduler> clustersByIndex = new TreeMap<>();
  private final RenditionChoices choices = new RenditionChoices();
  private final DeliveryLedger ledger = new DeliveryLedger();
  private final Deque<LiveShare> liveWindow = new ArrayDeque<>();
  private @Nullable ZoneSchedule schedule;
  private long liveSequence;
  private long busyUntilUs = Times.NEVER_US;
  private int recoveringPhoneId;
  private long recoveringAtUs = Times.NEVER_US;
  private long crowdRecoveringAtUs = Times.NEVER_US;

  ZoneScheduler(Zone zone, Counters counters) {
    this.zone = zone;
    this.counters = counters;
  }

  void addCluster(int block, ClusterScheduler cluster) {
    clustersByIndex.put(zone.getIndex(block), cluster);
    if (schedule != null) {
      cluster.setSchedule(schedule, zone.getIndex(block));
    }
  }

  void removeCluster(int block) {
    clustersByIndex.remove(zone.getIndex(block));
  }

  void setSchedule(ZoneSchedule update) {
    if (schedule != null && !schedule.plan().equals(update.plan())) {
      counters.increment("plan_changes");
    }
    ledger.discardBefore(update.measuredFromUs());
    schedule = update;
    clustersByIndex.forEach((index, cluster) -> cluster.setSchedule(update, index));
  }

  /** Returns the number of slots that the occupied blocks of {@code sector} fill. */
  int countSlots(int sector) {
    int count = 0;
    for (int index = 0; schedule != null && index < zone.blocks().size(); index++) {
      ZoneSchedule.Block block = schedule.blocks().get(index);
      boolean occupied = block.headCount() > 0 || clustersByIndex.containsKey(index);
      count += occupied && zone.blocks().get(index).sector() == sector ? block.slots().size() : 0;
    }
    return count;
  }

  RenditionChoices getChoices() {
    return choices;
  }

  void onDeliveryReport(int phoneId, UplinkMessage.DeliveryReport report) {
    ledger.addReport(phoneId, report);
  }

  void addTransmissions(long nowUs, int epoch, int frameCount, double cycleShare) {
    ledger.addTransmissions(nowUs, epoch, frameCount, cycleShare);
  }

  /** Stripes a live generation if it belongs to the rendition that {@code agreed} selects. */
  void onLiveGeneration(
      long nowUs,
      ContentCatalogue.Entry entry,
      Directory.Entry stream,
      boolean keyFrame,
      ZoneSchedule agreed) {
    GenerationInfo info = entry.info;
    RenditionChoices.Choice choice =
        choices.fixChoice(
            stream, info.segment().number(), keyFrame, agreed.getAllocation(stream.streamId()));
    if (schedule == null || choice.rendition() != info.segment().rendition()) {
      return;
    }

    boolean closing =
        !(entry.record.getBody() instanceof GenerationAnnouncement announcement)
            || announcement.segmentComplete();
    if (info.keyLayer() || choice.whole()) {
      double share =
          Math.max(
              MIN_TRIMMED_SHARE,
              1 - Math.max(0, busyUntilUs - nowUs - MAX_BACKLOG_US) / (double) LIVE_WINDOW_US);
      double frameCount = share * schedule.protection().getFrameCount(info, closing);
      busyUntilUs =
          Math.min(nowUs + LIVE_WINDOW_US, Math.max(nowUs, busyUntilUs))
              + (long)
                  (8e3 * frameCount * info.getSymbolBytes() / schedule.capacity().airtimeKbps());
      liveWindow.addLast(
          new LiveShare(
              liveSequence++,
              nowUs,
              entry,
              frameCount,
              Math.min(frameCount, schedule.protection().getSupplyCount(info, closing))));
      clustersByIndex.values().forEach(cluster -> cluster.stripeLiveShares(nowUs, liveWindow));
    } else {
      counters.increment("dependent_generations_shed");
    }
  }

  /**
   * Has the heads broadcast a record, unless it is the manifest of a rendition that is not relayed.
   */
  void broadcastRecord(SignedRecord record) {
    if (record.getBody() instanceof Manifest manifest) {
      RenditionChoices.Choice choice =
          choices.findChoice(manifest.segment().streamId(), manifest.segment().number());
      if (manifest.segment().rendition() != (choice == null ? 0 : choice.rendition())) {
        return;
      }
    }
    clustersByIndex.values().forEach(cluster -> cluster.broadcastRecord(record));
  }

  void onTimer(long nowUs) {
    liveWindow.removeIf(share -> nowUs - share.receivedAtUs() > LIVE_WINDOW_US);
    for (ClusterScheduler cluster : clustersByIndex.values()) {
      cluster.stripeLiveShares(nowUs, liveWindow);
      cluster.stripeReplays(nowUs);
    }
  }

  /** Expires old measurements, and returns the others; null if the edge serves no block here. */
  @Nullable ZoneReport takeReport(long nowUs) {
    ledger.expireReports(nowUs);
    if (schedule == null || clustersByIndex.isEmpty()) {
      return null;
    }
    Collection<ClusterScheduler> clusters = clustersByIndex.values();
    List<ZoneReport.Block> blocks = new ArrayList<>();
    clustersByIndex.forEach(
        (index, cluster) ->
            blocks.add(
                new ZoneReport.Block(
                    index, cluster.getSuppliedHeadCount(), cluster.getWatchedMask())));
    List<ClusterScheduler> supplied =
        clusters.stream()
            .filter(cluster -> cluster.getSuppliedHeadCount() > 0)
            .collect(Collectors.toList());
    return new ZoneReport(
        zone.getId(),
        schedule.measuredFromUs(),
        blocks,
        clusters.stream().anyMatch(cluster -> cluster.isReplaying(nowUs)),
        nowUs - crowdRecoveringAtUs < 2 * FrameBody.ReplayRequest.RENEWAL_INTERVAL_US,
        ledger.measureDeliveries(),
        listSuccessPercents(),
        (int)
            (100
                * Quantiles.getTrimmedMean(
                    supplied.stream().flatMapToDouble(ClusterScheduler::streamUsableShares), 1)),
        (int) supplied.stream().mapToDouble(ClusterScheduler::getTowerKbps).sum());
  }

  private List<Integer> listSuccessPercents() {
    List<List<Integer>> reports =
        clustersByIndex.values().stream()
            .flatMap(cluster -> cluster.getSessions().stream())
            .map(session -> session.status.radio().successPercents())
            .collect(Collectors.toCollection(ArrayList::new));
    int sessionCount = reports.size();
    reports.removeIf(percents -> percents.size() != Rate.values().length);
    return IntStream.range(0, 2 * reports.size() > sessionCount ? Rate.values().length : 0)
        .mapToObj(
            index ->
                (int)
                    Quantiles.getQuantile(
                        reports.stream().mapToDouble(percents -> percents.get(index)),
                        Math.min(RATE_QUANTILE, MAX_WEAKER_PHONE_COUNT / reports.size()),
                        0))
        .collect(Collectors.toList());
  }

  /** Notes a phone whose recovery is late. It takes two, so that one phone changes nothing. */
  void onRecoveryRequest(long nowUs, int phoneId) {
    crowdRecoveringAtUs = phoneId == recoveringPhoneId ? crowdRecoveringAtUs : recoveringAtUs;
    recoveringPhoneId = phoneId;
    recoveringAtUs = nowUs;
  }
}
