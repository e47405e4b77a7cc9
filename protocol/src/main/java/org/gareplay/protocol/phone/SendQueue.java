package org.gareplay.protocol.phone;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.jspecify.annotations.Nullable;

/** Decides which generation a relay transmits next, and produces the symbol. */
final class SendQueue {
  /** Frames to put on the air per missing symbol, as counted by a relay that also loses some. */
  private static final double REPAIR_FACTOR = 1.3;

  private static final double REPAIR_EXTRA = 2;
  private static final long LIVE_LIFETIME_US = 2_500_000;
  private static final long REPLAY_LIFETIME_US = 8_000_000;
  private static final long REPAIR_LIFETIME_US = 700_000;
  private static final long CONGESTION_BACKLOG_US = 200_000;
  private static final int MAX_ENTRY_COUNT = 128;

  /** One frame in this many goes to a waiting replay, before dependent layers. */
  private static final int REPLAY_INTERVAL = 16;

  /** The oldest generations of one priority alternate, which spreads a burst of loss over them. */
  private static final int INTERLEAVE_COUNT = 6;

  private enum Priority {
    LIVE_KEY,
    LIVE_DEPENDENT,
    /** Repair beyond a normal amount, or while new video waits: forged or hopeless feedback. */
    EXCESS_REPAIR,
    REPLAY
  }

  private static final class Entry {
    final GenerationState generation;
    final Deque<byte[]> towerSymbols = new ArrayDeque<>();
    boolean live;
    long queuedAtUs;
    long expiresAtUs;
    int quota;
    int totalQuota;

    /** Repair continues until the generation's frame count reaches this. */
    int targetFrameCount;

    long repairExpiresAtUs;
    int repairCount;
    int repairLimit;
    long sentSequence;
    @Nullable SymbolEncoder encoder;

    Entry(GenerationState generation) {
      this.generation = generation;
    }
  }

  private final PhoneContext context;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final List<Entry> entries = new ArrayList<>();
  private final boolean asHead;
  private int framesSinceReplay;
  private long frameSequence;

  SendQueue(PhoneContext context, SegmentCache cache, SymbolReceiver receiver, boolean asHead) {
    this.context = context;
    this.asHead = asHead;
    this.cache = cache;
    this.receiver = receiver;
  }

  void clear() {
    entries.clear();
  }

  void addStripe(GenerationState generation, DownlinkMessage.Stripe stripe) {
    Entry entry = getOrAddEntry(generation);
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
    Entry entry = getOrAddEntry(generation);
    int frameCount =
        (int) (REPAIR_FACTOR * Math.min(deficit, generation.symbolCount) + REPAIR_EXTRA);
    entry.targetFrameCount =
        Math.max(
            isRepairing(entry) ? entry.targetFrameCount : 0,
            getFrameCount(generation) + frameCount);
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

  private Entry getOrAddEntry(GenerationState generation) {
    for (Entry entry : entries) {
      if (entry.generation == generation && entry.expiresAtUs > context.nowUs) {
        return entry;
      }
    }
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.remove(Collections.min(entries, Comparator.comparingInt(entry -> entry.quota)));
    }
    Entry entry = new Entry(generation);
    entry.live = generation.getUrgency(context) != Urgency.REPLAY;
    entry.expiresAtUs = context.nowUs + LIVE_LIFETIME_US;
    entries.add(entry);
    return entry;
  }

  /** Returns how long the oldest live stripe has been waiting. */
  long getBacklogUs() {
    long backlogUs = 0;
    for (Entry entry : entries) {
      if (entry.live && entry.quota > 0) {
        backlogUs = Math.max(backlogUs, context.nowUs - entry.queuedAtUs);
      }
    }
    return backlogUs;
  }

  boolean hasWork() {
    entries.removeIf(entry -> entry.expiresAtUs <= context.nowUs);
    for (Entry entry : entries) {
      if (entry.quota > 0 || isRepairing(entry)) {
        return true;
      }
    }
    return false;
  }

  private boolean isRepairing(Entry entry) {
    return (asHead || entry.generation.complete)
        && getFrameCount(entry.generation) < entry.targetFrameCount
        && context.nowUs < entry.repairExpiresAtUs
        && entry.repairCount < Math.min(entry.repairLimit, 4 * entry.generation.symbolCount + 16);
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

  /**
   * Returns the frames that count as repair. Phones that ask members do not hear the heads' frames.
   */
  private int getFrameCount(GenerationState generation) {
    return generation.memberFrameCount + (asHead ? generation.headFrameCount : 0);
  }

  private FrameBody.@Nullable Data pollFrame() {
    for (Entry entry = selectEntry(); entry != null; entry = selectEntry()) {
      byte[] symbol = createSymbol(entry);
      if (symbol == null) {
        entries.remove(entry);
        continue;
      }
      context.counters.increment(
          entry.quota > 0
              ? "proactive_frames_sent"
              : asHead ? "repair_frames_sent" : "member_frames_sent");
      if (entry.quota > 0) {
        entry.quota--;
      } else {
        entry.repairCount++;
      }
      entry.generation.countFrame(asHead);
      entry.sentSequence = ++frameSequence;
      framesSinceReplay = entry.live ? framesSinceReplay + 1 : 0;
      return new FrameBody.Data(entry.generation.info.id(), symbol, 0, symbol.length);
    }
    return null;
  }

  private @Nullable Entry selectEntry() {
    long backlogUs = getBacklogUs();
    boolean congested = backlogUs > CONGESTION_BACKLOG_US + 3 * context.getSymbolGapUs();
    Entry best = null;
    Priority bestPriority = Priority.REPLAY;
    Entry replay = null;
    int peerCount = 0;
    boolean published = false;
    for (Entry entry : entries) {
      if (entry.quota > 0 || isRepairing(entry)) {
        Priority priority = getPriority(entry, congested);
        published |= entry.live && entry.generation.segment.manifestRecord != null;
        replay = replay == null && priority == Priority.REPLAY ? entry : replay;
        if (best == null || priority.compareTo(bestPriority) < 0) {
          best = entry;
          bestPriority = priority;
          peerCount = 1;
        } else if (priority == bestPriority
            && peerCount++ < (context.isDense() ? 1 : INTERLEAVE_COUNT)
            && entry.sentSequence < best.sentSequence) {
          best = entry;
        }
      }
    }
    int replayInterval = bestPriority == Priority.EXCESS_REPAIR ? 2 : REPLAY_INTERVAL;
    boolean shared =
        !published
            && !context.isDense()
            && asHead
            && backlogUs < 1000 * org.gareplay.protocol.wire.X.SHARE
            && framesSinceReplay >= 1;
    Entry chosen =
        replay != null
                && bestPriority != Priority.REPLAY
                && (shared
                    || (bestPriority != Priority.LIVE_KEY && framesSinceReplay >= replayInterval))
            ? replay
            : best;
    return chosen != null && !chosen.live && org.gareplay.protocol.wire.X.ORDER > 0
        ? selectReplay()
        : chosen;
  }

  private @Nullable Entry selectReplay() {
    Entry best = null;
    int quotaSum = 0;
    Entry excess = null;
    for (Entry entry : entries) {
      if (entry.live) {
        continue;
      }
      if (entry.quota == 0) {
        if (isRepairing(entry)) {
          if (entry.repairCount < 2 + entry.totalQuota / 2) {
            return entry;
          }
          excess = excess == null || entry.sentSequence < excess.sentSequence ? entry : excess;
        }
        continue;
      }
      var id = entry.generation.segment.id;
      if (best == null
          || (id.streamId() == best.generation.segment.id.streamId()
              && id.number() < best.generation.segment.id.number())) {
        best = entry;
        quotaSum = entry.quota;
      } else if (id.equals(best.generation.segment.id) && org.gareplay.protocol.wire.X.ORDER != 2) {
        quotaSum += entry.quota;
        best =
            (org.gareplay.protocol.wire.X.ORDER == 3
                    ? entry.sentSequence < best.sentSequence
                    : context.random.nextInt(quotaSum) < entry.quota)
                ? entry
                : best;
      }
    }
    return best == null || (excess != null && context.random.nextInt(4) == 0) ? excess : best;
  }

  private Priority getPriority(Entry entry, boolean congested) {
    if (!entry.live) {
      return Priority.REPLAY;
    }
    // A member has no quota, and supplies whole generations to phones that no head covers.
    int normalRepairCount = 2 + (asHead ? entry.totalQuota / 2 : 2 * entry.generation.symbolCount);
    if (entry.generation.info.keyLayer()) {
      return entry.quota > 0 || entry.repairCount < 2 * normalRepairCount
          ? Priority.LIVE_KEY
          : Priority.EXCESS_REPAIR;
    }
    return entry.quota > 0 || (!congested && entry.repairCount < normalRepairCount)
        ? Priority.LIVE_DEPENDENT
        : Priority.EXCESS_REPAIR;
  }

  private byte @Nullable [] createSymbol(Entry entry) {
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
