package org.gareplay.protocol.phone.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.acquire.FeedbackBackoff;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Lets a member supply phones that heads do not reach. Asked as any member, it only says what it
 * holds. It sends symbols, of verified generations alone, when a request names it, so the number of
 * members that transmit cannot grow with loss.
 */
public final class MemberRelay {
  private static final long OFFER_WINDOW_US = 30_000;

  /** The chance of answering a request for offers grows by this factor while no offer is heard. */
  private static final double OFFER_CHANCE_GROWTH = 3;

  private static final double MIN_OFFER_CHANCE = 0.1;
  private static final long BURST_US = 1500;

  /** Members use the airtime that others leave, but wait at most {@link #MAX_DEFERRAL_US}. */
  private static final long IDLE_CHANNEL_US = 6000;

  private static final long MAX_DEFERRAL_US = 120_000;

  /** A member that was named within this time advertises the generations that it completes. */
  private static final long SERVICE_TIMEOUT_US = 1_500_000;

  /** A member heard this well, within about 10 m, reaches the same phones as this one. */
  private static final double SAME_AUDIENCE_SNR_DB = 32;

  private static final double FADE_MARGIN_DB = 5;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Locality locality;
  private final FrameSender sender;
  private final DutyBudget duty;
  private final FeedbackBackoff backoff;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SendQueue symbols;
  private final RecordQueue recordQueue = new RecordQueue();
  private List<Long> offeredIds = new ArrayList<>();
  private double offerChance;
  private long offerRequestedAtUs = Times.NEVER_US;
  private long recordsDueUs;
  private long burstDueUs = Times.NEVER_US;
  private long namedAtUs = Times.NEVER_US;
  private long waitingSinceUs;
  private long memberHeardAtUs = Times.NEVER_US;
  private long channelBusyAtUs = Times.NEVER_US;

  /** A mean of the requesters' SNR that follows weak links faster than strong ones. */
  private double requesterSnrDb;

  public MemberRelay(
      ContentEngine engine,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      FrameSender sender,
      DutyBudget duty,
      FeedbackBackoff backoff,
      SegmentCache cache,
      RecordStore records,
      SymbolReceiver receiver) {
    this.timer = timer;
    this.random = random;
    this.locality = locality;
    this.sender = sender;
    this.duty = duty;
    this.backoff = backoff;
    this.cache = cache;
    this.records = records;
    symbols =
        new SendQueue(
            engine, timer, clock, random, counters, locality, sender, cache, records, receiver,
            false);
  }

  private boolean isServing() {
    return timer.getNowUs() - namedAtUs < SERVICE_TIMEOUT_US;
  }

  public void onFeedback(FrameBody.Feedback feedback, float snrDb) {
    if (feedback.relayId() == sender.getPhoneId() && duty.hasSpareBattery()) {
      serveRequest(feedback, snrDb);
    } else if (feedback.relayId() == FrameBody.Feedback.ANY_MEMBER && duty.hasSpareBattery()) {
      offerService(feedback, snrDb);
    }
  }

  private void serveRequest(FrameBody.Feedback feedback, double snrDb) {
    requesterSnrDb =
        isServing()
            ? requesterSnrDb + (snrDb < requesterSnrDb ? 0.3 : 0.1) * (snrDb - requesterSnrDb)
            : snrDb;
    namedAtUs = timer.getNowUs();
    waitingSinceUs = symbols.hasWork() ? waitingSinceUs : timer.getNowUs();
    records.findRecords(feedback.records()).forEach(recordQueue::addAnswer);
    for (Deficit deficit : feedback.deficits()) {
      GenerationState generation = findServable(deficit);
      // Saved video waits while other members transmit: anyone can name any number of members.
      boolean othersRelaying = timer.getNowUs() - memberHeardAtUs < OFFER_WINDOW_US;
      if (generation != null
          && (generation.getUrgency(timer.getNowUs()) != Urgency.REPLAY
              || (!othersRelaying && !symbols.hasWork()))) {
        symbols.addRepair(generation, deficit.symbolCount(), 1);
      }
    }
    recordsDueUs = timer.getNowUs();
    timer.scheduleTimer(timer.getNowUs());
  }

  private void offerService(FrameBody.Feedback feedback, double snrDb) {
    List<SignedRecord> answers = records.findRecords(feedback.records());
    List<Long> heldIds = new ArrayList<>();
    for (Deficit deficit : feedback.deficits()) {
      GenerationState generation = findServable(deficit);
      if (generation != null && generation.complete) {
        heldIds.add(deficit.generationId());
      }
    }
    if ((answers.isEmpty() && heldIds.isEmpty())
        || timer.getNowUs() - offerRequestedAtUs < OFFER_WINDOW_US) {
      return;
    }
    double minChance = MIN_OFFER_CHANCE / Math.min(10, locality.getNearbyBlockCount());
    offerChance =
        timer.getNowUs() - offerRequestedAtUs > SERVICE_TIMEOUT_US
            ? minChance
            : Math.max(minChance, OFFER_CHANCE_GROWTH * offerChance);
    offerRequestedAtUs = timer.getNowUs();
    if (isServing() || random.nextDouble() < offerChance) {
      offerChance = 0;
      answers.forEach(recordQueue::addAnswer);
      offeredIds = heldIds;
      double weight =
          StrictMath.exp(Math.max(0, Math.min(5, (snrDb - 15) / 3))) * (isServing() ? 100 : 1);
      recordsDueUs =
          timer.getNowUs() + backoff.drawDelayUs(timer.getNowUs(), OFFER_WINDOW_US, weight);
      timer.scheduleTimer(recordsDueUs);
    }
  }

  private @Nullable GenerationState findServable(Deficit deficit) {
    GenerationState generation = cache.findGeneration(deficit.generationId());
    return generation != null && !records.getDirectory().isStopped(generation.segment.id.streamId())
        ? generation
        : null;
  }

  /** Notes video from a head, or from a member that this one yields to. */
  public void onDataFrame(Frame frame, @Nullable GenerationState generation, float snrDb) {
    memberHeardAtUs = frame.fromHead() ? memberHeardAtUs : timer.getNowUs();
    if (!isServing()) {
      return;
    }
    boolean sameAudience = snrDb > SAME_AUDIENCE_SNR_DB;
    if (!frame.fromHead()
        && frame.senderId() < sender.getPhoneId()
        && sameAudience
        && generation != null) {
      symbols.cancelRepair(generation);
    }
    if (frame.fromHead()
        || frame.senderId() < sender.getPhoneId()
        || timer.getNowUs() > burstDueUs) {
      channelBusyAtUs = timer.getNowUs();
    }
  }

  public void onRecordOverheard(SignedRecord record, boolean fromHead) {
    // The requester may not hear what heads send, so only a member's copy replaces an answer.
    if (!fromHead) {
      offerChance /= OFFER_CHANCE_GROWTH;
      recordQueue.onRecordOverheard(record);
    }
  }

  public void onOfferOverheard(FrameBody.Offer offer, float snrDb) {
    if (snrDb > SAME_AUDIENCE_SNR_DB || !isServing()) {
      offerChance /= OFFER_CHANCE_GROWTH;
      offeredIds.removeAll(offer.generationIds());
    }
  }

  public void onGenerationCompleted(GenerationState generation) {
    if (isServing() && offeredIds.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
      offeredIds.add(generation.info.id());
      advertiseRecord(generation.record);
    }
  }

  /** Passes a new record on to the phones that depend on this member. */
  public void advertiseRecord(SignedRecord record) {
    if (isServing()) {
      recordQueue.addBroadcasts(record, record.getBody() instanceof GenerationAnnouncement ? 1 : 2);
      recordsDueUs = timer.getNowUs();
      timer.scheduleTimer(recordsDueUs);
    }
  }

  public void onTimer() {
    if ((recordQueue.getSize() > 0 || !offeredIds.isEmpty()) && timer.pollDeadline(recordsDueUs)) {
      if (recordQueue.getSize() > 0) {
        sender.sendControlFrame(recordQueue.removeFrame(), sender.getLocalPowerDbm());
      }
      if (!offeredIds.isEmpty()) {
        sender.sendControlFrame(new FrameBody.Offer(offeredIds), sender.getLocalPowerDbm());
        offeredIds.clear();
      }
      recordsDueUs = timer.getNowUs() + OFFER_WINDOW_US / 2;
      timer.scheduleTimer(recordsDueUs);
    }
    if (symbols.hasWork()
        && timer.pollDeadline(
            Math.max(
                burstDueUs,
                Math.min(channelBusyAtUs + IDLE_CHANNEL_US, waitingSinceUs + MAX_DEFERRAL_US)))) {
      sendBurst();
    }
  }

  private void sendBurst() {
    Rate rate = sender.getControlRate();
    for (Rate candidate : Rate.values()) {
      if (candidate.compareTo(rate) > 0
          && candidate.getRequiredSnrDb() + FADE_MARGIN_DB <= requesterSnrDb) {
        rate = sender.getProfile().limitRate(candidate);
      }
    }
    long durationUs = 0;
    boolean blocked = sender.getQueuedFrameCount() > 2 * sender.getProfile().getAggregation();
    while (!blocked && durationUs < BURST_US && symbols.hasWork()) {
      durationUs += symbols.sendAggregate(rate, sender.getLocalPowerDbm());
    }
    // On a channel that others are using, a member takes at most a third of the airtime.
    boolean contended = timer.getNowUs() - channelBusyAtUs < IDLE_CHANNEL_US;
    burstDueUs = timer.getNowUs() + Math.max(contended ? 3 * durationUs : durationUs, BURST_US / 2);
    timer.scheduleTimer(burstDueUs);
  }
}
