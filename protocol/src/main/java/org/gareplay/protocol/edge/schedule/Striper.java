package org.gareplay.protocol.edge.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Divides a cluster's share of each generation and of each record's broadcasts among its heads. */
final class Striper {
  /** Copies of a record that should reach a poorly placed phone, before base loss. */
  private static final double ANNOUNCEMENT_COPY_COUNT = 6;

  private static final double RECORD_COPY_COUNT = 9;

  /** Without spatial reuse, heads overhear enough to recode everything above this many copies. */
  private static final double SUPPLIED_COPY_COUNT = 1.3;

  private static final double MAX_MARGIN_SYMBOL_COUNT = 20;
  private static final long HISTORY_US = 1_500_000;

  /** The symbols and the transmit quota that one head received for one generation. */
  private record Share(
      long createdAtUs,
      ContentCatalogue.Entry entry,
      boolean live,
      int quota,
      List<Integer> symbolIds,
      int broadcastCount) {}

  private record Delivery(Head head, long sentAtUs, Share share) {}

  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final SplittableRandom random;
  private final Counters counters;
  private final List<Head> heads;
  private final Deque<Delivery> history = new ArrayDeque<>();

  /** For each failed head that has no replacement yet, the shares that it did not transmit. */
  private final Deque<List<Delivery>> orphans = new ArrayDeque<>();

  private ContentCatalogue.@Nullable Entry latestEntry;
  private int rotation;
  private long suppliedBytes;

  Striper(
      ContentCatalogue catalogue,
      Downlink downlink,
      Supplier<EdgeConfig.Capacity> capacity,
      SplittableRandom random,
      Counters counters,
      List<Head> heads) {
    this.catalogue = catalogue;
    this.downlink = downlink;
    this.capacity = capacity;
    this.random = random;
    this.counters = counters;
    this.heads = heads;
  }

  /** Returns the tower symbols per source symbol that a cluster with {@code plan} needs. */
  static double getSupplyShare(BlockPlan plan, double redundancy) {
    return Math.min(
        1,
        (plan.spatialReuse() ? redundancy : Math.min(redundancy, SUPPLIED_COPY_COUNT))
            / plan.coverage());
  }

  /**
   * Sends one generation to the heads and returns the number of frames that they will transmit.
   *
   * @param holders heads that send it from their caches; if empty, the supplied heads get tower
   *     symbols
   */
  int stripeGeneration(
      long nowUs,
      ContentCatalogue.Entry entry,
      BlockPlan plan,
      double redundancy,
      boolean live,
      List<Head> holders) {
    boolean cached = !holders.isEmpty();
    List<Head> senders = new ArrayList<>(cached ? holders : heads);
    senders.removeIf(head -> !cached && !head.supplied);
    if (live) {
      // A head without supply may have overheard nothing of the generation of its previous test.
      heads.stream().filter(head -> !head.supplied).forEach(head -> sendTestShare(nowUs, head));
      latestEntry = entry;
    }
    int symbolCount = entry.info.getSymbolCount();
    double rounding = random.nextDouble();
    // Losses average out less in a short generation, so it gets a margin.
    double margin =
        Math.min(MAX_MARGIN_SYMBOL_COUNT, 4 + symbolCount / 2.0)
            * (1 - (double) symbolCount / GenerationInfo.MAX_SYMBOL_COUNT);
    int quota = (int) ((symbolCount + margin) * redundancy / plan.coverage() + rounding);
    int supply =
        cached
            ? 0
            : Math.min(
                quota,
                (int)
                    Math.min(
                        symbolCount,
                        (symbolCount + margin) * getSupplyShare(plan, redundancy) + rounding));
    // Each slot of the cycle carries different source symbols; coded symbols fill the rest.
    List<Integer> symbolIds = new ArrayList<>();
    int firstIndex =
        (int)
            Math.floorMod(
                entry.info.id() % plan.slotCount() + plan.slot(), (long) plan.slotCount());
    for (int index = firstIndex; symbolIds.size() < supply; index += plan.slotCount()) {
      symbolIds.add(index < symbolCount ? index : ContentEngine.drawCodedSymbolId(random));
    }
    int broadcastCount =
        drawBroadcastCount(live ? ANNOUNCEMENT_COPY_COUNT : ANNOUNCEMENT_COPY_COUNT / 2, plan);
    // Whole aggregates keep each head's transmissions full.
    int unit = capacity.get().radio().getAggregation();
    for (int position = 0; position < senders.size(); position++) {
      List<Integer> headSymbolIds = new ArrayList<>();
      int headQuota = 0;
      for (int index = 0; index < quota; index++) {
        if ((rotation + index) / unit % senders.size() == position) {
          headQuota++;
          if (index < supply) {
            headSymbolIds.add(symbolIds.get(index));
          }
        }
      }
      sendShare(
          nowUs,
          senders.get(position),
          new Share(
              nowUs, entry, live, headQuota, headSymbolIds, divideCount(broadcastCount, position)));
    }
    rotation = (rotation + quota) % (unit * heads.size());
    return quota;
  }

  /** Returns and resets the size of the symbols sent to heads. */
  long takeSuppliedBytes() {
    long bytes = suppliedBytes;
    suppliedBytes = 0;
    return bytes;
  }

  /** Sends a record to every head, and has some of them broadcast it. */
  void broadcastRecord(SignedRecord record, BlockPlan plan) {
    int broadcastCount = drawBroadcastCount(RECORD_COPY_COUNT, plan);
    for (int position = 0; position < heads.size(); position++) {
      downlink.sendRecord(
          heads.get(position).session, record, divideCount(broadcastCount, position));
    }
  }

  private int drawBroadcastCount(double copyCount, BlockPlan plan) {
    return (int) Math.min(40, copyCount / plan.coverage() + random.nextDouble());
  }

  private int divideCount(int count, int position) {
    return (count + (position + rotation) % heads.size()) / heads.size();
  }

  /** Keeps the shares that {@code head} did not transmit for its replacement. */
  void onHeadFailed(Head head) {
    List<Delivery> lost = new ArrayList<>();
    for (Delivery delivery : history) {
      if (delivery.head == head
          && delivery.sentAtUs >= Math.min(head.transmittedUpToUs, head.witnessedAtUs)) {
        lost.add(delivery);
      }
    }
    orphans.addLast(lost);
    if (orphans.size() > DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT) {
      orphans.removeFirst();
    }
  }

  /** Tests the whole path of a new head at once, and passes on the work of a failed one. */
  void onHeadAppointed(long nowUs, Head head) {
    sendTestShare(nowUs, head);
    List<Delivery> lost = orphans.pollLast();
    if (lost == null) {
      return;
    }
    Head successor =
        head.supplied
            ? head
            : heads.stream()
                .filter(other -> other.supplied && other.assignment != null)
                .findFirst()
                .orElse(null);
    for (Delivery delivery : lost) {
      if (successor != null
          && delivery.share.live
          && nowUs - delivery.share.createdAtUs < HISTORY_US) {
        sendShare(nowUs, successor, delivery.share);
      }
    }
  }

  /** Has {@code head} transmit one frame of the newest generation. */
  private void sendTestShare(long nowUs, Head head) {
    if (latestEntry != null && catalogue.isDistributable(latestEntry.info.segment().streamId())) {
      List<Integer> symbolIds =
          head.supplied
              ? Collections.singletonList(ContentEngine.drawCodedSymbolId(random))
              : Collections.emptyList();
      sendShare(nowUs, head, new Share(nowUs, latestEntry, false, 1, symbolIds, 0));
    }
  }

  private void sendShare(long nowUs, Head head, Share share) {
    if (head.getQueueDelayUs(nowUs)
        > (share.entry.info.keyLayer() ? 2 : 1) * Session.CONGESTION_LAG_US) {
      counters.increment("stripes_withheld");
      return;
    }
    List<byte[]> symbols = new ArrayList<>();
    share.symbolIds.forEach(symbolId -> symbols.add(share.entry.encodeSymbol(symbolId)));
    suppliedBytes += symbols.isEmpty() ? 0 : (long) symbols.size() * symbols.get(0).length;
    downlink.sendRecord(head.session, share.entry.record, share.broadcastCount);
    downlink.sendStripe(
        head.session,
        new DownlinkMessage.Stripe(share.entry.info.id(), nowUs, share.live, share.quota, symbols));
    head.unreportedSymbolCount += share.live ? share.entry.info.getSymbolCount() : 0;
    history.addLast(new Delivery(head, nowUs, share));
    while (nowUs - history.getFirst().sentAtUs > HISTORY_US) {
      history.removeFirst();
    }
  }
}
