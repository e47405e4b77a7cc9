package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.jspecify.annotations.Nullable;

/** Holds a relay's quotas and repair requests, and produces their frames in {@link SendOrder}. */
final class SendQueue {
  /** Frames to put on the air per missing symbol, as counted by a relay that also loses some. */
  private static final double REPAIR_FACTOR = 1.3;

  private static final double REPAIR_EXTRA = 2;
  private static final long LIVE_LIFETIME_US = 2_500_000;
  private static final long REPLAY_LIFETIME_US = 8_000_000;
  private static final long REPAIR_LIFETIME_US = 700_000;

  private static final int MAX_ENTRY_COUNT = 128;

  private final PhoneContext context;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final List<SendEntry> entries = new ArrayList<>();
  private final boolean asHead;
  private final SendOrder order;

  SendQueue(
      PhoneContext context,
      SegmentCache cache,
      RecordStore records,
      SymbolReceiver receiver,
      boolean asHead) {
    this.context = context;
    this.asHead = asHead;
    this.cache = cache;
    this.receiver = receiver;
    order = new SendOrder(context, records::getDirectory, entries);
  }

  void clear() {
    entries.clear();
  }

  void addStripe(GenerationState generation, DownlinkMessage.Stripe stripe) {
    SendEntry entry = getOrAddEntry(generation);
    long ageUs = Math.max(0, context.clock.getTowerTimeUs(context.nowUs) - stripe.edgeTimeUs());
    entry.live |= stripe.live();
    entry.queuedAtUs = entry.quota == 0 ? context.nowUs : entry.queuedAtUs;
    entry.expiresAtUs =
        context.nowUs - ageUs + (entry.live ? LIVE_LIFETIME_US : REPLAY_LIFETIME_US);
    entry.quota += stripe.quota();
    entry.totalQuota += stripe.quota();
    entry.towerSymbols.addAll(stripe.symbols());
  }

  /**
   * Schedules repair; frames that other relays send for the generation count towards it, and this
   * relay sends at most {@code maxShare} of it.
   */
  void addRepair(GenerationState generation, int deficit, double maxShare) {
    SendEntry entry = getOrAddEntry(generation);
    int frameCount =
        (int) (REPAIR_FACTOR * Math.min(deficit, generation.symbolCount) + REPAIR_EXTRA);
    entry.targetFrameCount =
        Math.max(
            entry.isRepairing(context.nowUs) ? entry.targetFrameCount : 0,
            entry.getFrameCount() + frameCount);
    entry.repairLimit =
        Math.max(
            entry.repairLimit,
            entry.repairCount + (int) Math.ceil(maxShare * frameCount) - entry.quota);
    entry.repairExpiresAtUs = context.nowUs + REPAIR_LIFETIME_US;
  }

  void cancelRepair(GenerationState generation) {
    entries.forEach(
        entry ->
            entry.targetFrameCount = entry.generation == generation ? 0 : entry.targetFrameCount);
  }

  /** Returns whether proactive frames of {@code generation} are still waiting here. */
  boolean hasQuota(GenerationState generation) {
    return entries.stream().anyMatch(entry -> entry.generation == generation && entry.quota > 0);
  }

  private SendEntry getOrAddEntry(GenerationState generation) {
    for (SendEntry entry : entries) {
      if (entry.generation == generation && entry.expiresAtUs > context.nowUs) {
        return entry;
      }
    }
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.remove(Collections.min(entries, Comparator.comparingInt(entry -> entry.quota)));
    }
    SendEntry entry = new SendEntry(generation, asHead);
    entry.live = generation.getUrgency(context) != Urgency.REPLAY;
    entry.expiresAtUs = context.nowUs + LIVE_LIFETIME_US;
    entries.add(entry);
    return entry;
  }

  int sumQuotas() {
    return entries.stream().mapToInt(entry -> entry.quota).sum();
  }

  /** Returns how long the oldest live stripe has been waiting. */
  long getBacklogUs() {
    return order.getBacklogUs();
  }

  boolean hasWork() {
    entries.removeIf(entry -> entry.expiresAtUs <= context.nowUs);
    for (SendEntry entry : entries) {
      if (entry.hasWork(context.nowUs)) {
        return true;
      }
    }
    return false;
  }

  /** Queues the most urgent frames as one transmission, and returns the airtime that it takes. */
  int sendAggregate(Rate rate, int powerDbm, long queueingDelayUs) {
    RadioProfile radio = context.host.getRadioProfile();
    int psduBytes = 0;
    for (int count = 0; count < radio.getAggregation(); count++) {
      FrameBody.Data data = pollFrame();
      if (data != null) {
        psduBytes += data.length() + Frame.OVERHEAD_BYTES;
        context.sendFrame(
            data, asHead, rate, powerDbm, queueingDelayUs + radio.getAirtimeUs(rate, psduBytes));
      }
    }
    return radio.getAirtimeUs(rate, psduBytes) + RadioProfile.MEAN_ACCESS_DELAY_US;
  }

  private FrameBody.@Nullable Data pollFrame() {
    for (SendEntry entry = order.selectEntry(); entry != null; entry = order.selectEntry()) {
      byte[] symbol = createSymbol(entry);
      if (symbol == null) {
        entries.remove(entry);
        continue;
      }
      context.counters.increment(
          entry.quota > 0
              ? "proactive_frames_sent"
              : asHead ? "repair_frames_sent" : "member_frames_sent");
      order.recordFrame(entry);
      if (entry.quota > 0) {
        entry.quota--;
      } else {
        entry.repairCount++;
      }
      entry.generation.countFrame(asHead);
      return new FrameBody.Data(entry.generation.info.id(), symbol, 0, symbol.length);
    }
    return null;
  }

  private byte @Nullable [] createSymbol(SendEntry entry) {
    GenerationState generation = entry.generation;
    if (!entry.towerSymbols.isEmpty()) {
      return entry.towerSymbols.removeFirst();
    }
    if (!generation.complete) {
      context.counters.increment("partial_recodes");
      return generation.buffer == null
          ? null
          : generation.buffer.recodeSymbol(context.random, receiver.isQuarantined());
    }
    if (entry.encoder == null) {
      byte[] content = cache.loadContent(generation);
      if (content == null) {
        return null;
      }
      entry.encoder = context.engine.createEncoder(generation.info, content);
    }
    return entry.encoder.encodeSymbol(
        context.random.nextInt(GenerationInfo.MAX_SYMBOL_COUNT, Integer.MAX_VALUE));
  }
}
