package org.gareplay.protocol.phone.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.acquire.Ladder;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Holds a relay's quotas and repair requests, and transmits their frames by priority. */
final class SendQueue {
  /** Frames to put on the air per missing symbol, as counted by a relay that also loses some. */
  private static final double REPAIR_FACTOR = 1.3;

  /** The frames of a live stripe can be of use for the longest segment and a quarter more. */
  private static final long LIVE_LIFETIME_US = 1250L * StreamFormat.MAX_SEGMENT_MS;

  /** As far ahead as phones fetch saved video. */
  private static final long REPLAY_LIFETIME_US = 8_000_000;

  /** Repair and optional frames wait for two of the longest cycles; then they are out of date. */
  private static final long SPARE_LIFETIME_US = 700_000;

  /** Suppliers drop their stripes of a generation once members have sent this many copies of it. */
  private static final double MAX_MEMBER_COPY_COUNT = 1.5;

  private static final int MAX_ENTRY_COUNT = 128;

  /** Live video is spread over less than the interval between a camera's chunks. */
  private static final long MAX_SPREAD_US = 180_000;

  /**
   * Recovered generations alternate until they have this many symbols together. A burst of loss
   * would otherwise take most of a short one, and its repair would serve only one phone.
   */
  private static final int INTERLEAVED_SYMBOL_COUNT = 4 * GenerationInfo.MAX_SYMBOL_COUNT;

  private final LocalTimer timer;
  private final Locality locality;
  private final ProtocolClock clock;
  private final Counters counters;
  private final FrameSender sender;
  private final SymbolRecoder recoder;
  private final List<SendEntry> entries = new ArrayList<>();
  private final boolean asHead;
  private Runnable quotaListener = () -> {};
  private long frameSequence;
  private long takenSequence;

  SendQueue(
      ContentEngine engine,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      FrameSender sender,
      SegmentCache cache,
      SymbolReceiver receiver,
      boolean asHead) {
    this.timer = timer;
    this.locality = locality;
    this.clock = clock;
    this.counters = counters;
    this.sender = sender;
    this.asHead = asHead;
    recoder = new SymbolRecoder(engine, timer, random, counters, cache, receiver);
    cache.addReferenceSource(action -> entries.forEach(entry -> action.accept(entry.generation)));
  }

  /** Sets what runs for each frame that is marked with a {@link RateStep}. */
  void setQuotaListener(Runnable listener) {
    quotaListener = listener;
  }

  void clear() {
    entries.clear();
  }

  void addStripe(GenerationState generation, DownlinkMessage.Stripe stripe) {
    SendEntry.Priority live =
        stripe.pushed()
            ? SendEntry.Priority.PUSHED
            : generation.info.keyLayer() ? SendEntry.Priority.KEY : SendEntry.Priority.DEPENDENT;
    SendEntry entry =
        getOrAddEntry(
            generation,
            stripe.optional()
                ? SendEntry.Priority.OPTIONAL
                : stripe.live() ? live : SendEntry.Priority.REQUESTED);
    long ageUs = Math.max(0, clock.getTowerTimeUs(timer.getNowUs()) - stripe.edgeTimeUs());
    entry.queuedAtUs = entry.quota == 0 ? timer.getNowUs() : entry.queuedAtUs;
    entry.expiresAtUs =
        timer.getNowUs()
            + (stripe.optional()
                ? SPARE_LIFETIME_US
                : (stripe.live() ? LIVE_LIFETIME_US : REPLAY_LIFETIME_US) - ageUs);
    entry.quota += stripe.quota();
    entry.towerSymbols.addAll(stripe.symbols());
  }

  /**
   * Schedules repair; frames that other relays send for the generation count towards it. Each stall
   * of the request adds frames, because a short answer is easily lost whole.
   */
  void addRepair(GenerationState generation, int deficit, int stallCount) {
    SendEntry entry = getOrAddEntry(generation, SendEntry.Priority.REQUESTED);
    int frameCount =
        (int) (REPAIR_FACTOR * Math.min(deficit, generation.symbolCount))
            + 2 * (1 + Math.min(Ladder.MAX_ESCALATED_STALL_COUNT, stallCount));
    entry.targetFrameCount =
        Math.max(
            isRepairing(entry) ? entry.targetFrameCount : 0, countFrames(generation) + frameCount);
    entry.repairExpiresAtUs = timer.getNowUs() + SPARE_LIFETIME_US;
  }

  /**
   * Returns the repair frames that this relay has sent for {@code generation} in recent seconds.
   */
  int getRepairCount(GenerationState generation) {
    return entries.stream()
        .filter(entry -> entry.generation == generation && entry.expiresAtUs > timer.getNowUs())
        .mapToInt(entry -> entry.repairCount)
        .sum();
  }

  /** Phones that ask members do not hear the heads' frames, so those are no repair for them. */
  private int countFrames(GenerationState generation) {
    return generation.memberFrameCount + (asHead ? generation.headFrameCount : 0);
  }

  /** The limit on the count bounds what forged feedback can cost. */
  private boolean isRepairing(SendEntry entry) {
    return (asHead || entry.generation.complete)
        && countFrames(entry.generation) < entry.targetFrameCount
        && timer.getNowUs() < entry.repairExpiresAtUs
        && entry.repairCount < 4 * (entry.generation.symbolCount + 8);
  }

  /** Returns whether needed frames of {@code generation} are still waiting here. */
  boolean hasQuota(GenerationState generation) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.generation == generation
                    && entry.quota > 0
                    && entry.priority != SendEntry.Priority.OPTIONAL);
  }

  private SendEntry getOrAddEntry(GenerationState generation, SendEntry.Priority priority) {
    for (SendEntry entry : entries) {
      if (entry.generation == generation
          && entry.priority == priority
          && entry.expiresAtUs > timer.getNowUs()) {
        return entry;
      }
    }
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.remove(Collections.min(entries, Comparator.comparingInt(entry -> entry.quota)));
    }
    SendEntry entry = new SendEntry(generation, priority);
    entry.expiresAtUs = timer.getNowUs() + LIVE_LIFETIME_US;
    entries.add(entry);
    return entry;
  }

  int takeSentFrameCount() {
    int frameCount = (int) Math.min(0xffff, frameSequence - takenSequence);
    takenSequence = frameSequence;
    return frameCount;
  }

  /** Returns the payload of the needed frames that wait. */
  int getQueuedByteCount() {
    return entries.stream()
        .filter(entry -> entry.priority != SendEntry.Priority.OPTIONAL)
        .mapToInt(entry -> entry.quota * entry.generation.symbolBytes)
        .sum();
  }

  /** Returns how long the oldest needed live stripe has been waiting. */
  long getBacklogUs() {
    long backlogUs = 0;
    for (SendEntry entry : entries) {
      if (entry.priority.compareTo(SendEntry.Priority.PUSHED) < 0 && entry.quota > 0) {
        backlogUs = Math.max(backlogUs, timer.getNowUs() - entry.queuedAtUs);
      }
    }
    return backlogUs;
  }

  boolean hasWork() {
    removeExpiredEntries();
    return selectEntry() != null;
  }

  void removeExpiredEntries() {
    entries.removeIf(
        entry ->
            entry.expiresAtUs <= timer.getNowUs()
                || (entry.isLiveQuota()
                    && (entry.quota == 0
                        || (!asHead
                            && entry.generation.memberFrameCount
                                > MAX_MEMBER_COPY_COUNT * entry.generation.symbolCount)
                        || entry.generation.getUrgency(timer.getNowUs()) == Urgency.REPLAY)));
    if (entries.isEmpty()) {
      recoder.releaseContents();
    }
  }

  private @Nullable SendEntry selectEntry() {
    SendEntry best = null;
    SendEntry bestRepair = null;
    SendEntry bestReplay = null;
    SegmentState replaySegment = null;
    int replaySymbolCount = 0;
    for (SendEntry entry : entries) {
      boolean replay = !entry.isLiveQuota() && entry.quota > 0;
      boolean due =
          replay
              ? replaySegment == entry.generation.segment
                  || replaySegment == null
                  || (replaySymbolCount < INTERLEAVED_SYMBOL_COUNT && !isUpload(entry))
              : entry.quota > 0 || isRepairing(entry);
      if (due && timer.pollDeadline(getHoldEndUs(entry))) {
        replaySegment = replay && replaySegment == null ? entry.generation.segment : replaySegment;
        replaySymbolCount += replay ? entry.generation.symbolCount : 0;
        if (entry.quota > 0) {
          best = best == null || entry.precedes(best) ? entry : best;
          bestReplay =
              replay && (bestReplay == null || entry.precedes(bestReplay)) ? entry : bestReplay;
        } else {
          bestRepair = bestRepair == null || precedesRepair(entry, bestRepair) ? entry : bestRepair;
        }
      }
    }
    if (org.gareplay.protocol.Dbg.p("alldefer", 0) > 0 && best != null && best.priority == SendEntry.Priority.REQUESTED) {
      SendEntry opt = null;
      for (SendEntry e : entries) if (e.priority == SendEntry.Priority.OPTIONAL && e.quota > 0 && !e.towerSymbols.isEmpty() && (opt == null || e.precedes(opt))) opt = e;
      if (opt != null) return opt;
    }
    if (best != null && org.gareplay.protocol.Dbg.p("alldefer", 0) == 0
        && bestReplay != null
        && frameSequence % 3 != 0
        && canSpread(best)
        && !isUpload(bestReplay)) {
      return bestRepair != null && frameSequence % 3 == 1 ? bestRepair : bestReplay;
    }
    // Repair and replays alternate, so that forged feedback cannot stop a replay.
    return best == null
            || (bestRepair != null
                && (best.priority == SendEntry.Priority.OPTIONAL
                    || (best.isYieldingAt(timer.getNowUs()) && frameSequence % 2 == 0)))
        ? bestRepair
        : best;
  }

  /**
   * Recovery may take two of three frames from new live video, which then meets more bursts of
   * loss.
   */
  private boolean canSpread(SendEntry entry) {
    return entry.priority.compareTo(SendEntry.Priority.PUSHED) < 0
        && timer.getNowUs() - entry.queuedAtUs < MAX_SPREAD_US;
  }

  /** An upload has no deadline. Its viewers wait for its first segment, so it goes in order. */
  private static boolean isUpload(SendEntry entry) {
    Manifest manifest = entry.generation.segment.getManifest();
    return manifest != null && manifest.deadlineMs() == 0;
  }

  /** Live repair goes first, and by deadline: equal shares would complete no segment. */
  private boolean precedesRepair(SendEntry entry, SendEntry older) {
    long deadlineUs = entry.generation.segment.getLiveUntilUs();
    long olderDeadlineUs = older.generation.segment.getLiveUntilUs();
    boolean live = deadlineUs >= timer.getNowUs();
    if (live != (olderDeadlineUs >= timer.getNowUs())) {
      return live;
    }
    return (live && deadlineUs != olderDeadlineUs)
        ? deadlineUs < olderDeadlineUs
        : entry.precedes(older);
  }

  /**
   * Repair waits while other heads still send their quotas, which count towards it. Recoding waits
   * while a head's rank grows and it has sent what phones can lack of the part that it holds.
   */
  private long getHoldEndUs(SendEntry entry) {
    GenerationState generation = entry.generation;
    if (!asHead || !entry.towerSymbols.isEmpty()) {
      return Times.NEVER_US;
    } else if (entry.quota == 0) {
      return generation.proactiveAtUs + locality.getSymbolGapUs();
    }
    int heldCount = generation.buffer == null ? 0 : generation.buffer.getHeldCount();
    if (generation.canRecode(1)) {
      return Times.NEVER_US;
    }
    return (heldCount == 0 ? timer.getNowUs() : generation.progressAtUs)
        + locality.getSymbolGapUs();
  }

  /**
   * Queues up to {@code frameCount} of the most urgent frames, and returns their bytes on the air.
   *
   * @param probe marks the frames of live quotas, unless the edge does not learn of them
   */
  int sendFrames(int frameCount, Rate rate, int powerDbm, @Nullable RateStep probe) {
    int psduBytes = 0;
    for (int count = 0; count < frameCount; count++) {
      FrameBody.Data data = pollFrame(probe);
      if (data != null) {
        psduBytes += data.length() + Frame.OVERHEAD_BYTES;
        sender.sendFrame(data, asHead, rate, powerDbm);
      }
    }
    return psduBytes;
  }

  private FrameBody.@Nullable Data pollFrame(@Nullable RateStep probe) {
    for (SendEntry entry = selectEntry(); entry != null; entry = selectEntry()) {
      boolean own = !entry.towerSymbols.isEmpty();
      byte[] symbol =
          entry.towerSymbols.isEmpty()
              ? recoder.recodeSymbol(
                  entry.generation,
                  entry.priority == SendEntry.Priority.OPTIONAL
                      || (entry.isLiveQuota() && !entry.generation.info.keyLayer()))
              : entry.towerSymbols.removeFirst();
      if (symbol == null) {
        entries.remove(entry);
        continue;
      }
      counters.increment(
          entry.quota > 0
              ? "proactive_frames_sent"
              : asHead ? "repair_frames_sent" : "member_frames_sent");
      if (locality.getBlock() >= 10 && locality.getBlock() < 30) org.gareplay.protocol.Dbg.add("f" + entry.priority.name().substring(0,3) + (own ? "" : "r"), (timer.getNowUs() - entry.queuedAtUs) / 1000.0);
      entry.sentSequence = ++frameSequence;
      if (entry.quota > 0) {
        entry.quota--;
      } else {
        entry.repairCount++;
      }
      entry.generation.countFrame(asHead, asHead && entry.isLiveQuota());
      RateStep mark = entry.isLiveQuota() ? probe : null;
      if (mark != null) {
        quotaListener.run();
      }
      return new FrameBody.Data(entry.generation.info.id(), symbol, 0, symbol.length, mark);
    }
    return null;
  }
}
