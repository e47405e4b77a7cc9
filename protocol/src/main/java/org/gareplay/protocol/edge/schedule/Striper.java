package org.gareplay.protocol.edge.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;

/** Divides a cluster's share of each generation and of each record's broadcasts among its heads. */
final class Striper {
  /**
   * Copies of a record that a poorly placed phone should receive; a burst of loss takes several.
   */
  private static final double ANNOUNCEMENT_COPY_COUNT = 4.2;

  private static final double RECORD_COPY_COUNT = 6.3;

  /** A lost share is sent again while it is younger than this; later it would miss its deadline. */
  private static final long HISTORY_US = 1_500_000;

  /** Stripes run at most this far ahead of the cluster's tower bandwidth. */
  private static final long MAX_BURST_US = 60_000;

  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887;

  /** Tower symbols of one generation, and the frames and record broadcasts that go with them. */
  private record Share(
      long createdAtUs,
      ContentCatalogue.Entry entry,
      boolean live,
      int quota,
      List<Integer> symbolIds,
      int broadcastCount) {}

  private record Delivery(Head head, long sentAtUs, Share share) {}

  private final Downlink downlink;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final SplittableRandom random;
  private final Counters counters;
  private final List<Head> heads;
  private final HeadLinks links;
  private final Deque<Delivery> history = new ArrayDeque<>();

  /** The live shares that lost heads did not transmit. */
  private final List<Share> lostShares = new ArrayList<>();

  /** Shares wait here for the tower, in whose queue they would delay every lease renewal. */
  private final Deque<Delivery> pending = new ArrayDeque<>();

  /** Live key layers leave before {@link #pending}. */
  private final Deque<Delivery> pendingKeys = new ArrayDeque<>();

  private double towerKbps = Double.POSITIVE_INFINITY;
  private long towerBusyUntilUs = Times.NEVER_US;
  private int rotation;
  private double rounding;
  private long suppliedBytes;

  Striper(
      Downlink downlink,
      Supplier<EdgeConfig.Capacity> capacity,
      SplittableRandom random,
      Counters counters,
      List<Head> heads,
      HeadLinks links) {
    this.downlink = downlink;
    this.capacity = capacity;
    this.random = random;
    this.counters = counters;
    this.heads = heads;
    this.links = links;
    rounding = random.nextDouble();
  }

  /**
   * Sends a cluster's part of one generation to its heads, and returns the number of frames that
   * they will transmit.
   *
   * @param frameCount the frames of the whole zone, of which the tower supplies {@code supplyCount}
   * @param senders at least one head
   */
  int stripeGeneration(
      long nowUs,
      ContentCatalogue.Entry entry,
      ClusterPart part,
      double frameCount,
      double supplyCount,
      boolean live,
      List<Head> senders) {
    // Golden-ratio rounding spreads the fractions evenly over the generations.
    rounding = (rounding + GOLDEN_RATIO_FRACTION) % 1;
    int quota = (int) (frameCount * part.getSlotShare() + rounding);
    int supply =
        (int) Math.min(entry.info.getSymbolCount(), supplyCount * part.getSlotShare() + rounding);
    boolean manifestFollows =
        entry.record.getBody() instanceof GenerationAnnouncement announcement
            && announcement.segmentComplete();
    int broadcastCount =
        live && manifestFollows
            ? 0
            : drawBroadcastCount(
                live ? ANNOUNCEMENT_COPY_COUNT : ANNOUNCEMENT_COPY_COUNT / 2, part);
    divideShare(
        nowUs,
        new Share(
            nowUs, entry, live, quota, listSymbolIds(entry.info, part, supply), broadcastCount),
        senders);
    return quota;
  }

  /** Each slot of the cycle carries different source symbols; coded symbols fill the rest. */
  private List<Integer> listSymbolIds(GenerationInfo generation, ClusterPart part, int count) {
    int slotCount = part.zone().plan().slotCount();
    List<Integer> symbolIds = new ArrayList<>();
    for (int position = 0; position < count; position++) {
      int slot = part.getSlots().get(position % part.getSlots().size());
      int index =
          (int) Math.floorMod(generation.id() % slotCount + slot, (long) slotCount)
              + position / part.getSlots().size() * slotCount;
      symbolIds.add(
          index < generation.getSymbolCount() ? index : ContentEngine.drawCodedSymbolId(random));
    }
    return symbolIds;
  }

  /**
   * Divides the symbols by downlink rate, and the recoded frames so that the turns are evenly
   * filled.
   */
  private void divideShare(long nowUs, Share share, List<Head> receivers) {
    List<Head> senders = new ArrayList<>(receivers);
    if (share.live) {
      // A head without a downloader slot still recodes what it overhears.
      heads.stream()
          .filter(head -> !head.supplied && head.session.assignment != null)
          .forEach(senders::add);
    }
    List<List<Integer>> symbolIds = new ArrayList<>();
    senders.forEach(head -> symbolIds.add(new ArrayList<>()));
    int[] quotas = new int[senders.size()];
    // Whole aggregates keep each head's transmissions full.
    int unit = capacity.get().radio().getAggregation();
    int supply = share.symbolIds.size();
    for (int start = 0; start < supply; start += unit) {
      List<Integer> aggregate = share.symbolIds.subList(start, Math.min(supply, start + unit));
      int position = links.assignSymbols(receivers, aggregate.size());
      symbolIds.get(position).addAll(aggregate);
      quotas[position] += aggregate.size();
    }
    rotation = (rotation + 1) % heads.size();
    for (int start = supply; start < share.quota; start += unit) {
      int position =
          IntStream.range(0, quotas.length)
              .mapToObj(index -> (index + rotation) % quotas.length)
              .min(
                  Comparator.comparingDouble(
                      index -> quotas[index] / links.getUsableShare(senders.get(index))))
              .orElse(0);
      quotas[position] += Math.min(unit, share.quota - start);
    }
    Deque<Delivery> queue = share.live && share.entry.info.keyLayer() ? pendingKeys : pending;
    for (int position = 0; position < senders.size(); position++) {
      queue.addLast(
          new Delivery(
              senders.get(position),
              nowUs,
              new Share(
                  share.createdAtUs,
                  share.entry,
                  share.live,
                  quotas[position],
                  symbolIds.get(position),
                  divideCount(share.broadcastCount, position, senders.size()))));
    }
    suppliedBytes += (long) supply * share.entry.info.getSymbolBytes();
    sendPendingShares(nowUs);
  }

  /** Sets the bitrate at which shares leave. */
  void setTowerKbps(double towerKbps) {
    this.towerKbps = towerKbps;
  }

  /** Returns whether shares wait for the tower or for another head. */
  boolean hasWork() {
    return !pendingKeys.isEmpty() || !pending.isEmpty() || !lostShares.isEmpty();
  }

  /** Sends the shares for which the tower has bandwidth. */
  void sendPendingShares(long nowUs) {
    while (!(pendingKeys.isEmpty() && pending.isEmpty())
        && towerBusyUntilUs - nowUs < MAX_BURST_US) {
      Delivery next = (pendingKeys.isEmpty() ? pending : pendingKeys).removeFirst();
      long queueDelayUs = next.head.getQueueDelayUs(nowUs);
      boolean congested = queueDelayUs > Session.CONGESTION_LAG_US;
      // A wait here is no sign of congestion: a whole segment may have arrived at once.
      boolean late = nowUs - next.sentAtUs + queueDelayUs > 2 * Session.CONGESTION_LAG_US;
      if (late || (congested && !next.share.entry.info.keyLayer())) {
        counters.increment("stripes_withheld");
      } else if (heads.contains(next.head)) {
        sendShare(nowUs, next.head, next.share);
      } else if (next.share.live) {
        lostShares.add(next.share);
      }
    }
  }

  /** Returns and resets the size of the symbols sent to heads. */
  long takeSuppliedBytes() {
    long bytes = suppliedBytes;
    suppliedBytes = 0;
    return bytes;
  }

  /**
   * Sends a record to every head, and has some of them broadcast it. The next timeline makes up for
   * a lost one.
   */
  void broadcastRecord(SignedRecord record, ClusterPart part) {
    int broadcastCount =
        drawBroadcastCount(
            record.getBody() instanceof Timeline ? RECORD_COPY_COUNT / 2 : RECORD_COPY_COUNT, part);
    rotation++;
    for (int position = 0; position < heads.size(); position++) {
      downlink.sendRecord(
          heads.get(position).session, record, divideCount(broadcastCount, position, heads.size()));
    }
  }

  private int drawBroadcastCount(double copyCount, ClusterPart part) {
    return (int)
        Math.min(
            40,
            copyCount * part.getSlotShare() / part.zone().capacity().deliveryShare()
                + random.nextDouble());
  }

  private int divideCount(int count, int position, int headCount) {
    return (count + Math.floorMod(position + rotation, headCount)) / headCount;
  }

  /** Keeps the live shares that {@code head} did not transmit for the other heads. */
  void onHeadLost(Head head) {
    for (Delivery delivery : history) {
      if (delivery.head == head
          && delivery.share.live
          && delivery.sentAtUs >= head.transmittedUpToUs) {
        lostShares.add(delivery.share);
      }
    }
  }

  /** Divides the shares of lost heads among {@code senders}. */
  void resendLostShares(long nowUs, List<Head> senders) {
    for (Share share : lostShares) {
      if (nowUs - share.createdAtUs < HISTORY_US) {
        divideShare(nowUs, share, senders);
      }
    }
    lostShares.clear();
  }

  private void sendShare(long nowUs, Head head, Share share) {

    List<byte[]> symbols = new ArrayList<>();
    share.symbolIds.forEach(symbolId -> symbols.add(share.entry.encodeSymbol(symbolId)));
    towerBusyUntilUs =
        Math.max(nowUs, towerBusyUntilUs)
            + (long) (8e3 * symbols.size() * share.entry.info.getSymbolBytes() / towerKbps);
    downlink.sendRecord(head.session, share.entry.record, share.broadcastCount);
    downlink.sendStripe(
        head.session,
        new DownlinkMessage.Stripe(share.entry.info.id(), nowUs, share.live, share.quota, symbols));
    links.addQuota(head, share.quota);
    history.addLast(new Delivery(head, nowUs, share));
    while (nowUs - history.getFirst().sentAtUs > HISTORY_US) {
      history.removeFirst();
    }
  }
}
