package org.gareplay.protocol.phone;

import java.util.LinkedHashMap;
import java.util.Map;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.Tuning;

/**
 * Lets a member supply phones that heads do not reach. It answers only feedback that asks members,
 * only with verified generations, after a backoff that favours strong links, and not if another
 * member has started.
 */
final class MemberRelay {
  /** The member that the requester named has this long to start before any other does. */
  private static final long NOMINATION_GRACE_US = 12_000;

  private static final long BACKOFF_WINDOW_US = 40_000;
  private static final long BURST_US = 2000;

  /** A member that served within this time advertises the generations that it completes. */
  private static final long SERVICE_TIMEOUT_US = 1_500_000;

  private static final double FADE_MARGIN_DB = Tuning.get("fade", 5);
  private static final int MAX_OFFER_COUNT = 32;

  private record Offer(int deficit, long dueUs) {}

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SendQueue symbols;
  private final RecordQueue recordQueue = new RecordQueue();
  private final Map<GenerationState, Offer> offers = new LinkedHashMap<>();
  private long recordsDueUs;
  private long burstDueUs = PhoneContext.NEVER_US;
  private long requestedAtUs = PhoneContext.NEVER_US;
  private long nominatedAtUs = PhoneContext.NEVER_US;

  /** A mean of the requesters' SNR that follows weak links faster than strong ones. */
  private double requesterSnrDb;

  MemberRelay(PhoneContext context, SegmentCache cache, RecordStore records, SymbolReceiver receiver) {
    this.context = context;
    this.cache = cache;
    this.records = records;
    symbols = new SendQueue(context, cache, receiver, false);
  }

  private boolean isIdle() {
    return context.nowUs - requestedAtUs > 2 * SERVICE_TIMEOUT_US;
  }

  private boolean isNominated() {
    return context.nowUs - nominatedAtUs < SERVICE_TIMEOUT_US;
  }

  void onFeedback(FrameBody.Feedback feedback, float rssiDbm) {
    if (feedback.relayId() == FrameBody.Feedback.HEADS_ONLY || !context.hasSpareBattery()) {
      return;
    }
    double snrDb = rssiDbm - context.host.getRadioProfile().getNoiseDbm();
    long dueUs = context.nowUs;
    if (feedback.relayId() == context.phoneId) {
      nominatedAtUs = context.nowUs;
    } else {
      double weight = Math.exp(Math.max(0, Math.min(5, (snrDb - 15) / 3))) * (isNominated() ? 20 : 1);
      dueUs += NOMINATION_GRACE_US + FeedbackBackoff.getDelayUs(BACKOFF_WINDOW_US, context.random.nextDouble(), weight);
    }
    if (feedback.relayId() == context.phoneId || !isNominated()) {
      requesterSnrDb = isIdle() ? snrDb : requesterSnrDb + (snrDb < requesterSnrDb ? 0.3 : 0.1) * (snrDb - requesterSnrDb);
    }
    requestedAtUs = context.nowUs;
    for (RecordKey key : feedback.records()) {
      SignedRecord record = records.findRecord(key);
      if (record != null) {
        recordsDueUs = recordQueue.getSize() == 0 ? dueUs : Math.min(recordsDueUs, dueUs);
        recordQueue.addAnswer(record);
      }
    }
    for (Deficit deficit : feedback.deficits()) {
      GenerationState generation = cache.findGeneration(deficit.generationId());
      if (generation != null && generation.complete && offers.size() < MAX_OFFER_COUNT && !records.getDirectory().isStopped(generation.segment.id.streamId())) {
        offers.merge(generation, new Offer(deficit.symbolCount(), dueUs),
            (first, second) -> new Offer(Math.max(first.deficit, second.deficit),  Math.min(first.dueUs, second.dueUs)));
      }
    }
    context.scheduleTimer(dueUs);
  }

  /** Leaves a generation to another member that is sending it. */
  void onMemberData(int senderId, GenerationState generation) {
    if (!isIdle()) {
      offers.remove(generation);
      if (!isNominated() && senderId < context.phoneId) {
        symbols.cancelRepair(generation);
      }
    }
  }

  void onRecordOverheard(SignedRecord record) {
    if (!isIdle()) {
      recordQueue.onRecordOverheard(record);
    }
  }

  /** Tells the phones that depend on this member of a generation or manifest that it now holds. */
  void advertiseRecord(SignedRecord record) {
    if (isNominated()) {
      recordQueue.addBroadcasts(record, 2);
      recordsDueUs = context.nowUs;
      context.scheduleTimer(recordsDueUs);
    }
  }

  void onTimer() {
    if (isIdle()) {
      symbols.clear();
      return;
    }
    offers.entrySet().removeIf(entry -> {
      boolean due = context.isDue(entry.getValue().dueUs);
      if (due) {
        symbols.addRepair(entry.getKey(), entry.getValue().deficit);
      }
      return due;
    });
    if (recordQueue.getSize() > 0 && context.isDue(recordsDueUs)) {
      context.sendControlFrame(recordQueue.removeFrame(), context.getLocalPowerDbm());
      recordsDueUs = context.nowUs + 4 * BURST_US;
      context.scheduleTimer(recordsDueUs);
    }
    if (symbols.hasWork() && context.isDue(burstDueUs)) {
      sendBurst();
    }
  }

  private void sendBurst() {
    Rate rate = context.getControlRate();
    for (Rate candidate : Rate.values()) {
      if (candidate.compareTo(rate) > 0 && candidate.getRequiredSnrDb() + FADE_MARGIN_DB <= requesterSnrDb) {
        rate = context.host.getRadioProfile().limitRate(candidate);
      }
    }
    long durationUs = 0;
    boolean blocked = context.host.getQueuedFrameCount() > 2 * context.host.getRadioProfile().getAggregation();
    while (!blocked && durationUs < BURST_US && symbols.hasWork()) {
      durationUs += symbols.sendAggregate( rate, context.getLocalPowerDbm(), durationUs);
    }
    burstDueUs = context.nowUs + Math.max(durationUs, BURST_US / 2);
    context.scheduleTimer(burstDueUs);
  }
}
