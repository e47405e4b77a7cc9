package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.FeedbackRound;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Reports deficits: largest first, and only if no neighbour has. Silence does not start a report,
 * because a burst of loss looks the same; the phone must hear that the heads have moved on.
 */
public final class FeedbackSender {
  private static final long MAX_RETRY_US = 600_000;
  private static final long MIN_FRAME_INTERVAL_US = 10_000;

  /** A generation that nobody here needs is completed, for the cache, only within this time. */
  private static final long CACHE_FILL_TIMEOUT_US = 2_500_000;

  /** A deficit is reported after this long even if the heads seem to be busy with earlier work. */
  private static final long EVIDENCE_TIMEOUT_US = 500_000;

  /** A large deficit while heads are busy means a queue; it is reported this much later. */
  private static final long QUEUEING_ALLOWANCE_US = 300_000;

  /** Rounds without progress after which a phone asks members. */
  private static final int MAX_STALL_COUNT = 3;

  /** How much a phone needs a segment. */
  public enum Need {
    /** Only worth caching, if little is missing. */
    NONE,
    /** Heads have been asked for it; feedback covers what their transmission leaves. */
    REPAIR,
    ALL
  }

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final Locality locality;
  private final FrameSender sender;
  private final FeedbackBackoff backoff;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final HeadActivity heads;

  private final Function<SegmentId, Need> needs;
  private long sentAtUs = Times.NEVER_US;

  public FeedbackSender(
      LocalTimer timer,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      FrameSender sender,
      FeedbackBackoff backoff,
      SegmentCache cache,
      RecordRequests requests,
      HeadActivity heads,
      Function<SegmentId, Need> needs) {
    this.timer = timer;
    this.random = random;
    this.counters = counters;
    this.locality = locality;
    this.sender = sender;
    this.backoff = backoff;
    this.cache = cache;
    this.requests = requests;
    this.heads = heads;

    this.needs = needs;
  }

  /** Suppresses this phone's reports that {@code feedback} covers. */
  public void onFeedback(FrameBody.Feedback feedback) {
    if (feedback.relayId() != FrameBody.Feedback.HEADS_ONLY || heads.isCovering()) {
      feedback.records().forEach(requests::onRequestBroadcast);
    }
    for (Deficit reported : feedback.deficits()) {
      GenerationState generation = cache.findGeneration(reported.generationId());
      if (generation == null || generation.complete || !generation.active) {
        continue;
      }
      FeedbackRound round = getRound(generation);
      // Reports that bring nothing may be forged, too weak to reach a head: some phones ignore
      // them.
      boolean distrusted = round.stallCount >= 2 && random.nextInt(16) == 0;
      if (!distrusted
          && timer.getNowUs() - round.reportedAtUs > locality.getSymbolGapUs()
          && isAddressedAlike(feedback.relayId(), getRelayId(generation))
          && 5 * reported.symbolCount() >= 4 * generation.getDeficit()) {
        startRound(generation);
      }
    }
  }

  /** Notes who holds each offered generation, and lets a report that lacked a relay go out now. */
  public void onOffer(int senderId, FrameBody.Offer offer, float snrDb) {
    for (long generationId : offer.generationIds()) {
      GenerationState generation = cache.findGeneration(generationId);
      if (generation != null && generation.active && !generation.complete) {
        if (getRelayId(generation) == FrameBody.Feedback.ANY_MEMBER) {
          getRound(generation).reportedAtUs = Times.NEVER_US;
          timer.scheduleTimer(timer.getNowUs());
        }
        generation.relay.onHolderHeard(timer.getNowUs(), senderId, snrDb, false);
      }
    }
  }

  /** Sends one feedback frame if any report is due, and returns it. */
  public FrameBody.@Nullable Feedback onTimer() {
    if (!timer.pollDeadline(sentAtUs + MIN_FRAME_INTERVAL_US)) {
      return null;
    }
    List<RecordKey> keys = requests.listDueKeys();
    GenerationState due = null;
    List<GenerationState> reportable = new ArrayList<>();
    for (GenerationState generation : cache.getActiveGenerations()) {
      if (generation.complete) {
        continue;
      }
      FeedbackRound round = getRound(generation);
      if (reportable.size() == FrameBody.Feedback.MAX_ENTRY_COUNT
          || !isReportable(generation, round)) {
        round.dueUs = Times.FOREVER_US;
        continue;
      }
      reportable.add(generation);
      if (round.dueUs == Times.FOREVER_US) {
        double weight = Math.min(generation.getDeficit(), 40);
        round.dueUs =
            timer.getNowUs()
                + backoff.drawDelayUs(
                    timer.getNowUs(), locality.getSymbolGapUs(), weight * Math.sqrt(weight));
      }
      due = timer.pollDeadline(round.dueUs) && due == null ? generation : due;
    }
    if (due == null && keys.isEmpty()) {
      return null;
    }
    int recordRelayId =
        heads.isCovering() ? FrameBody.Feedback.HEADS_ONLY : FrameBody.Feedback.ANY_MEMBER;
    int relayId = due == null ? recordRelayId : getRelayId(due);
    reportable.removeIf(generation -> getRelayId(generation) != relayId);
    return sendFeedback(relayId, reportable, keys);
  }

  private boolean isReportable(GenerationState generation, FeedbackRound round) {
    long gapUs = locality.getSymbolGapUs();
    long retryUs =
        Math.min(
            heads.isCovering() || generation.relay.getRelayId(timer.getNowUs()) < 0
                ? MAX_RETRY_US
                : MAX_RETRY_US / 6,
            (3 * gapUs / 2) << Math.min(8, round.stallCount / 2));
    if (!timer.pollDeadline(
        Math.max(generation.progressAtUs + gapUs, round.reportedAtUs + retryUs))) {
      return false;
    }
    long sinceUs = Math.max(generation.progressAtUs, round.reportedAtUs + gapUs / 2);
    boolean headsFinished =
        !heads.isCovering()
            || heads.getIdleAtUs() > sinceUs
            || timer.getNowUs() - sinceUs > EVIDENCE_TIMEOUT_US;
    boolean headsMovedOn =
        heads.getOtherWorkAtUs(generation.getUrgency(timer.getNowUs())) > sinceUs + gapUs / 2;
    if (!headsFinished && !headsMovedOn) {
      timer.scheduleTimer(timer.getNowUs() + gapUs / 3);
      return false;
    }
    Need need = needs.apply(generation.segment.id);
    double missingShare = (double) generation.getDeficit() / generation.symbolCount;
    if ((need != Need.ALL && !generation.isRepairable())
        || (need == Need.NONE
            && (generation.getUrgency(timer.getNowUs()) == Urgency.REPLAY
                || timer.getNowUs() - generation.activatedAtUs > CACHE_FILL_TIMEOUT_US))) {
      return false;
    }
    // With nothing received, the heads may still be downloading it.
    long allowanceUs = generation.buffer == null ? QUEUEING_ALLOWANCE_US / 4 : 0;
    allowanceUs = missingShare > 0.4 && !headsFinished ? QUEUEING_ALLOWANCE_US : allowanceUs;
    if (heads.isCovering() && timer.getNowUs() < generation.progressAtUs + allowanceUs) {
      timer.scheduleTimer(timer.getNowUs() + gapUs);
      return false;
    }
    return true;
  }

  private FrameBody.Feedback sendFeedback(
      int relayId, List<GenerationState> generations, List<RecordKey> keys) {
    keys.forEach(requests::onRequestBroadcast);
    List<Deficit> deficits = new ArrayList<>();
    for (GenerationState generation : generations) {
      startRound(generation);

      deficits.add(new Deficit(generation.info.id(), generation.getDeficit()));
    }
    FrameBody.Feedback feedback = new FrameBody.Feedback(relayId, deficits, keys);
    sender.sendControlFrame(feedback, sender.getLocalPowerDbm());
    backoff.countRequest(timer.getNowUs());
    counters.increment("feedback_frames_sent");
    sentAtUs = timer.getNowUs();
    timer.scheduleTimer(sentAtUs + MIN_FRAME_INTERVAL_US);
    return feedback;
  }

  private int getRelayId(GenerationState generation) {
    return needsMembers(generation)
        ? generation.relay.getRelayId(timer.getNowUs())
        : FrameBody.Feedback.HEADS_ONLY;
  }

  /** Heads also answer a request for offers. */
  private static boolean isAddressedAlike(int heardRelayId, int ownRelayId) {
    return heardRelayId == ownRelayId
        || (ownRelayId == FrameBody.Feedback.HEADS_ONLY && heardRelayId < 0);
  }

  /** Members are asked if heads do not reach this phone, or are idle and still do not help. */
  private boolean needsMembers(GenerationState generation) {
    if (!heads.isCovering()) {
      return generation.headFrameCount < 0.8 * generation.symbolCount
          || getRound(generation).stallCount > 0;
    }
    return !locality.isDense()
        && getRound(generation).stallCount >= MAX_STALL_COUNT
        && heads.isIdle();
  }

  private static FeedbackRound getRound(GenerationState generation) {
    if (generation.feedbackRound == null) {
      generation.feedbackRound = new FeedbackRound();
    }
    return generation.feedbackRound;
  }

  private void startRound(GenerationState generation) {
    FeedbackRound round = getRound(generation);
    int deficit = generation.getDeficit();
    round.stallCount = deficit > 0.7 * round.reportedDeficit ? round.stallCount + 1 : 0;
    round.reportedDeficit = deficit;
    if (needsMembers(generation)) {
      generation.relay.onRelayAsked(timer.getNowUs());
    }
    round.reportedAtUs = timer.getNowUs();
    round.dueUs = Times.FOREVER_US;
  }
}
