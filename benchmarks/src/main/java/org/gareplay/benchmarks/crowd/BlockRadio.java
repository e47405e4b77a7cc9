package org.gareplay.benchmarks.crowd;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.tower.UplinkMessage.DeliveryReport;
import org.gareplay.protocol.tower.UplinkMessage.HearingReport;
import org.gareplay.protocol.tower.UplinkMessage.RecordVersions;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Replaces the radio of one block: what one phone receives, all know at once. It and its phones are
 * confined to {@link #loop}.
 */
final class BlockRadio {
  private static final double RANGE_M = 45;
  private static final long GENERATION_RETENTION_MS = 20_000;

  final int block;
  final EventLoop loop;
  final List<HeadDuty> heads = new ArrayList<>();

  /** The heads, and the former ones whose beacons may continue. */
  final List<HeadDuty> audibleSenders = new ArrayList<>();

  private final CrowdWorker worker;
  private final Map<Integer, Integer> heardRatesByBlock = new HashMap<>();
  private final NavigableMap<Integer, Double> frameCountsByEpoch = new TreeMap<>();
  private final Map<Integer, Integer> latestNumbersByStreamId = new HashMap<>();

  /** The signing time of each recent generation, negated after its first stripe. */
  private final Map<Long, Long> signingTimesMs = new HashMap<>();

  private Directory directory = Directory.EMPTY;
  private int clipSequence;
  private long timelineMs;
  private int probeInterval = 1;

  BlockRadio(CrowdWorker worker, int block, EventLoop loop) {
    this.worker = worker;
    this.block = block;
    this.loop = loop;
    List<VenueMap.Block> blocks = worker.venueMap.blocks();
    for (int other = 0; other < blocks.size(); other++) {
      double distanceM = blocks.get(block).getDistanceM(blocks.get(other));
      if (distanceM < RANGE_M) {
        heardRatesByBlock.put(other, (int) (1000 - 15 * distanceM));
      }
    }
  }

  /** Returns the stream at {@code rank} in the directory, or 0 if there is none. */
  int getStreamId(int rank) {
    return rank < directory.streams().size() ? directory.streams().get(rank).streamId() : 0;
  }

  /** Returns a fan's cut that ends with the newest segment of a stream. */
  FanCut createCut(int rank) {
    int streamId = getStreamId(rank);
    return new FanCut(
        streamId == 0 ? "unknown" : directory.streams().get(rank).name(),
        latestNumbersByStreamId.getOrDefault(streamId, FanCut.LATEST));
  }

  RecordVersions getVersions(int streamId, int keyEpoch) {
    return new RecordVersions(
        0,
        directory.version(),
        clipSequence,
        latestNumbersByStreamId.getOrDefault(streamId, -1),
        timelineMs,
        directory.matchId(),
        keyEpoch);
  }

  void onRecord(SignedRecord record) {
    long signedAtMs = record.getSignedAtMs();
    if (record.getBody() instanceof Directory update && update.version() > directory.version()) {
      directory = update;
    } else if (record.getBody() instanceof ClipEntry clip) {
      clipSequence = Math.max(clipSequence, clip.sequence());
    } else if (record.getBody() instanceof Timeline && signedAtMs > timelineMs) {
      if (signedAtMs / GENERATION_RETENTION_MS != timelineMs / GENERATION_RETENTION_MS) {
        signingTimesMs.values().removeIf(ms -> signedAtMs - Math.abs(ms) > GENERATION_RETENTION_MS);
      }
      timelineMs = signedAtMs;
    } else if (record.getBody() instanceof GenerationAnnouncement announcement) {
      signingTimesMs.putIfAbsent(announcement.generation().id(), signedAtMs);
    } else if (record.getBody() instanceof Manifest manifest) {
      manifest.generations().forEach(info -> signingTimesMs.putIfAbsent(info.id(), signedAtMs));
      latestNumbersByStreamId.merge(
          manifest.segment().streamId(), manifest.segment().number(), Math::max);
    }
    if (directory.version() > Directory.EMPTY.version()) {
      worker.verifyRecord(record, directory.matchId());
    }
  }

  /** Notes a live stripe that a head has received at match time {@code matchUs}. */
  void onStripe(long matchUs, Stripe stripe, ClusterSchedule schedule) {
    // The other clusters of the zone are assumed to fill their slots as well as this one.
    double frameCount = (double) stripe.quota() * schedule.slotCount() / schedule.slots().size();
    int epoch = DeliveryReport.getEpoch(matchUs);
    frameCountsByEpoch.merge(epoch, frameCount, Double::sum);
    frameCountsByEpoch.headMap(epoch - DeliveryReport.EPOCH_COUNT).clear();
    probeInterval = Math.max(1, schedule.probeInterval());
    long signedAtMs = signingTimesMs.getOrDefault(stripe.generationId(), 0L);
    if (signedAtMs > 0 && !stripe.symbols().isEmpty()) {
      signingTimesMs.put(stripe.generationId(), -signedAtMs);
      worker.recordEvent(
          Event.Kind.FIRST_STRIPE, block, stripe.optional() ? 1 : 0, matchUs - 1000 * signedAtMs);
    }
  }

  /** Returns whether a head transmitted within the second before {@code epoch} ended. */
  boolean isAudible(int epoch) {
    return frameCountsByEpoch.higherKey(epoch - 4) != null;
  }

  /** Returns the report of a phone that receives {@code deliveryRatio} of all frames. */
  DeliveryReport createDeliveryReport(int lastEpoch, double deliveryRatio) {
    List<Integer> frameCounts = new ArrayList<>();
    int recentCount = 0;
    for (int epoch = lastEpoch - DeliveryReport.EPOCH_COUNT + 1; epoch <= lastEpoch; epoch++) {
      int frameCount = (int) (deliveryRatio * frameCountsByEpoch.getOrDefault(epoch, 0.0));
      frameCounts.add(Math.min(0xffff, frameCount));
      recentCount += lastEpoch - epoch < 4 ? frameCount : 0;
    }
    // Frames at the next faster rate arrive less often, so the edge keeps its rate.
    int probeCount = recentCount / probeInterval;
    List<Integer> probeCounts =
        List.of(probeCount, Math.max(0, recentCount - 2 * probeCount), 3 * probeCount / 4);
    return new DeliveryReport(lastEpoch, frameCounts, probeCounts, false, false);
  }

  HearingReport createHearingReport(double sentFrameRate) {
    return HearingReport.createReport(
        sentFrameRate,
        heardRatesByBlock.size(),
        heardRatesByBlock,
        sentFrameRate * heads.size() / 1000);
  }
}
