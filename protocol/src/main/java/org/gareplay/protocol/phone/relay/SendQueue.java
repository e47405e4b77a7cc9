package org.gareplay.protocol.phone.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;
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

  private final ContentEngine engine;

  private final LocalTimer timer;
  private final Locality locality;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final Counters counters;
  private final FrameSender sender;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final List<SendEntry> entries = new ArrayList<>();
  private final boolean asHead;
  private BooleanSupplier proactiveCounter = () -> false;
  private final SendOrder order;

  SendQueue(
      ContentEngine engine,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      FrameSender sender,
      SegmentCache cache,
      RecordStore records,
      SymbolReceiver receiver,
      boolean asHead) {
    this.engine = engine;
    this.timer = timer;
    this.locality = locality;
    this.clock = clock;
    this.random = random;
    this.counters = counters;
    this.sender = sender;
    this.asHead = asHead;
    this.cache = cache;
    this.receiver = receiver;
    order = new SendOrder(timer, random, locality, records::getDirectory, entries);
  }

  /**
   * Sets what runs for each frame of a live quota; it returns whether the edge will learn of the
   * frame.
   */
  void setProactiveCounter(BooleanSupplier counter) {
    proactiveCounter = counter;
  }

  void clear() {
    entries.clear();
  }

  void addStripe(GenerationState generation, DownlinkMessage.Stripe stripe) {
    SendEntry entry = getOrAddEntry(generation);
    long ageUs = Math.max(0, clock.getTowerTimeUs(timer.getNowUs()) - stripe.edgeTimeUs());
    entry.live |= stripe.live();
    entry.queuedAtUs = entry.quota == 0 ? timer.getNowUs() : entry.queuedAtUs;
    entry.expiresAtUs =
        timer.getNowUs() - ageUs + (entry.live ? LIVE_LIFETIME_US : REPLAY_LIFETIME_US);
    entry.quota += stripe.quota();
    entry.totalQuota += stripe.quota();
    entry.towerSymbols.addAll(stripe.symbols());
  }

  /** Schedules repair; frames that other relays send for the generation count towards it. */
  void addRepair(GenerationState generation, int deficit) {
    SendEntry entry = getOrAddEntry(generation);
    int frameCount =
        (int) (REPAIR_FACTOR * Math.min(deficit, generation.symbolCount) + REPAIR_EXTRA);
    entry.targetFrameCount =
        Math.max(
            entry.isRepairing(timer.getNowUs()) ? entry.targetFrameCount : 0,
            entry.getFrameCount() + frameCount);

    entry.repairExpiresAtUs = timer.getNowUs() + REPAIR_LIFETIME_US;
  }

  /** Returns whether proactive frames of {@code generation} are still waiting here. */
  boolean hasQuota(GenerationState generation) {
    return entries.stream().anyMatch(entry -> entry.generation == generation && entry.quota > 0);
  }

  private SendEntry getOrAddEntry(GenerationState generation) {
    for (SendEntry entry : entries) {
      if (entry.generation == generation && entry.expiresAtUs > timer.getNowUs()) {
        return entry;
      }
    }
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.remove(Collections.min(entries, Comparator.comparingInt(entry -> entry.quota)));
    }
    SendEntry entry = new SendEntry(generation, asHead);
    entry.live = generation.getUrgency(timer.getNowUs()) != Urgency.REPLAY;
    entry.expiresAtUs = timer.getNowUs() + LIVE_LIFETIME_US;
    entries.add(entry);
    return entry;
  }

  int getQueuedByteCount() {
    return entries.stream().mapToInt(entry -> entry.quota * entry.generation.symbolBytes).sum();
  }

  /** Returns how long the oldest live stripe has been waiting. */
  long getBacklogUs() {
    return order.getBacklogUs();
  }

  boolean hasWork() {
    entries.removeIf(
        entry ->
            entry.expiresAtUs <= timer.getNowUs()
                || (entry.live && entry.generation.getUrgency(timer.getNowUs()) == Urgency.REPLAY));
    boolean found = false;
    for (SendEntry entry : entries) {
      entry.heldUntilUs = getHoldEndUs(entry);
      found |=
          (entry.quota > 0 || entry.isRepairing(timer.getNowUs()))
              && timer.pollDeadline(entry.heldUntilUs);
    }
    return found;
  }

  /**
   * Repair waits while other heads still send their quotas, which count towards it. Recoding waits
   * while a head's rank grows, because it would repeat the few symbols that it has just sent.
   */
  private long getHoldEndUs(SendEntry entry) {
    GenerationState generation = entry.generation;
    if (!asHead || !entry.live || !entry.towerSymbols.isEmpty()) {
      return Times.NEVER_US;
    } else if (entry.quota == 0) {
      return generation.proactiveAtUs + locality.getSymbolGapUs();
    }
    return generation.complete
        ? Times.NEVER_US
        : generation.progressAtUs + locality.getSymbolGapUs() / 4;
  }

  /** Queues the most urgent frames as one transmission, and returns the airtime that it takes. */
  int sendAggregate(Rate rate, int powerDbm) {
    RadioProfile radio = sender.getProfile();
    int psduBytes = 0;
    for (int count = 0; count < radio.getAggregation(); count++) {
      FrameBody.Data data = pollFrame();
      if (data != null) {
        psduBytes += data.length() + Frame.OVERHEAD_BYTES;
        sender.sendFrame(data, asHead, rate, powerDbm);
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
      counters.increment(
          entry.quota > 0
              ? "proactive_frames_sent"
              : asHead ? "repair_frames_sent" : "member_frames_sent");
      order.recordFrame(entry);
      boolean proactive = entry.live && entry.quota > 0 && proactiveCounter.getAsBoolean();
      if (entry.quota > 0) {
        entry.quota--;
      } else {
        entry.repairCount++;
      }
      entry.generation.countFrame(asHead);

      return new FrameBody.Data(entry.generation.info.id(), symbol, 0, symbol.length, proactive);
    }
    return null;
  }

  private byte @Nullable [] createSymbol(SendEntry entry) {
    GenerationState generation = entry.generation;
    if (!entry.towerSymbols.isEmpty()) {
      return entry.towerSymbols.removeFirst();
    }
    if (!generation.complete) {
      counters.increment("partial_recodes");
      return generation.buffer == null
          ? null
          : generation.buffer.recodeSymbol(random, receiver.isQuarantined());
    }
    if (entry.encoder == null) {
      byte[] content = cache.loadContent(generation);
      if (content == null) {
        return null;
      }
      entry.encoder = engine.createEncoder(generation.info, content);
    }
    return entry.encoder.encodeSymbol(
        random.nextInt(GenerationInfo.MAX_SYMBOL_COUNT, Integer.MAX_VALUE));
  }
}
