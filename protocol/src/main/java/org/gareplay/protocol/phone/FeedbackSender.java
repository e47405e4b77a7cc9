package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.Tuning;
import org.jspecify.annotations.Nullable;

/** Reports deficits once a generation's symbols stop: largest first, and only if no neighbour has. */
final class FeedbackSender {
  private static final long MAX_RETRY_US = 600_000;
  private static final long MIN_FRAME_INTERVAL_US = 10_000;

  /** A generation that nobody here needs is completed, for the cache, only within this time. */
  private static final long CACHE_FILL_TIMEOUT_US = 2_500_000;

  /** A large deficit while heads are sending means a queue; it is reported this much later. */
  private static final long QUEUEING_ALLOWANCE_US = (long) Tuning.get("queueing", 300_000);

  private static final double WINDOW_FACTOR = Tuning.get("window", 1);

  /** The feedback state of one generation. */
  static final class Round {
    double uniform;
    long reportedAtUs = PhoneContext.NEVER_US;
    int reportedDeficit = Integer.MAX_VALUE;

    /** Consecutive reports, own or overheard, that brought little progress. */
    int stallCount;

    boolean overheard;
  }

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final RadioSurvey survey;
  private final Function<SegmentId, Need> needs;
  private long sentAtUs = PhoneContext.NEVER_US;

  /** How much a phone needs a segment. */
  enum Need {
    /** Only worth caching, if little is missing. */
    NONE,
    /** Heads have been asked for it; feedback covers what their transmission leaves. */
    REPAIR,
    ALL
  }

  FeedbackSender(PhoneContext context, SegmentCache cache, RecordRequests requests, RadioSurvey survey, Function<SegmentId, Need> needs) {
    this.context = context;
    this.cache = cache;
    this.requests = requests;
    this.survey = survey;
    this.needs = needs;
  }

  /** Suppresses this phone's reports that {@code feedback} covers. */
  void onFeedback(FrameBody.Feedback feedback) {
    boolean reachesMembers = feedback.relayId() != FrameBody.Feedback.HEADS_ONLY;
    if (reachesMembers || survey.isCovered()) {
      feedback.records().forEach(requests::onRequestBroadcast);
    }
    for (Deficit reported : feedback.deficits()) {
      GenerationState generation = cache.findGeneration(reported.generationId());
      if (generation == null || generation.complete || !generation.active) {
        continue;
      }
      Round round = getRound(generation);
      // A report that brought nothing may be forged, so the next one must be this phone's own.
      boolean distrusted = round.overheard && round.stallCount >= 3 && round.uniform < 0.1;
      int deficit = generation.getDeficit();
      if (!distrusted && 5 * reported.symbolCount() >= 4 * deficit && (reachesMembers || !needsMembers(generation))
          && context.nowUs - round.reportedAtUs > context.getSymbolGapUs()) {
        startRound(generation, deficit, true);
      }
    }
  }

  /** Sends one feedback frame if any report is due, and returns it. */
  FrameBody.@Nullable Feedback onTimer() {
    if (!context.isDue(sentAtUs + MIN_FRAME_INTERVAL_US)) {
      return null;
    }
    List<RecordKey> keys = requests.listDueKeys();
    boolean due = !keys.isEmpty();
    List<GenerationState> reportable = new ArrayList<>();
    for (GenerationState generation : cache.getActiveGenerations()) {
      long eligibleAtUs = generation.complete ? PhoneContext.FOREVER_US : getEligibleTimeUs(generation);
      if (context.isDue(eligibleAtUs) && reportable.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
        reportable.add(generation);
        double weight = Math.min(generation.getDeficit(), 40);
        due |= context.isDue(eligibleAtUs + FeedbackBackoff.getDelayUs((long) (WINDOW_FACTOR * context.getSymbolGapUs()), getRound(generation).uniform, weight * Math.sqrt(weight)));
      }
    }
    return due ? sendFeedback(reportable, keys) : null;
  }

  private long getEligibleTimeUs(GenerationState generation) {
    long gapUs = context.getSymbolGapUs();
    Round round = getRound(generation);
    long retryUs = Math.min(MAX_RETRY_US, (3 * gapUs / 2) << Math.min(8, round.stallCount / 2));
    long eligibleAtUs = Math.max(generation.progressAtUs + gapUs, round.reportedAtUs + retryUs);
    if (eligibleAtUs > context.nowUs) {
      return eligibleAtUs;
    }
    Need need = needs.apply(generation.segment.id);
    double missingShare = (double) generation.getDeficit() / generation.symbolCount;
    if ((need != Need.ALL && missingShare > 0.5)
        || (need == Need.NONE && (missingShare > 0.25 || context.nowUs - generation.activatedAtUs > CACHE_FILL_TIMEOUT_US))) {
      return PhoneContext.FOREVER_US;
    }
    if (missingShare > 0.35 && survey.isCovered()) {
      return Math.max(eligibleAtUs, gapUs + Math.min(survey.getHeadDataHeardAtUs(), generation.progressAtUs + QUEUEING_ALLOWANCE_US));
    }
    return eligibleAtUs;
  }

  private FrameBody.Feedback sendFeedback(List<GenerationState> generations, List<RecordKey> keys) {
    boolean membersNeeded = !keys.isEmpty() && (!survey.isCovered() || (!context.isDense() && keys.stream().anyMatch(requests::isUnanswered)));
    keys.forEach(requests::onRequestBroadcast);
    List<Deficit> deficits = new ArrayList<>();
    for (GenerationState generation : generations) {
      int deficit = generation.getDeficit();
      startRound(generation, deficit, false);
      membersNeeded |= needsMembers(generation);
      deficits.add(new Deficit(generation.info.id(), deficit));
    }
    FrameBody.Feedback feedback = new FrameBody.Feedback(membersNeeded ? survey.getRelayId() : FrameBody.Feedback.HEADS_ONLY, deficits, keys);
    context.sendControlFrame(feedback, context.getLocalPowerDbm());
    context.counters.increment("feedback_frames_sent");
    sentAtUs = context.nowUs;
    context.scheduleTimer(sentAtUs + MIN_FRAME_INTERVAL_US);
    return feedback;
  }

  private boolean needsMembers(GenerationState generation) {
    return (!survey.isCovered() && generation.headFrameCount < 0.8 * generation.symbolCount)
        || (!context.isDense() && getRound(generation).stallCount >= 2);
  }

  private Round getRound(GenerationState generation) {
    if (generation.feedbackRound == null) {
      generation.feedbackRound = new Round();
      generation.feedbackRound.uniform = context.random.nextDouble();
    }
    return generation.feedbackRound;
  }

  private void startRound(GenerationState generation, int deficit, boolean overheard) {
    Round round = getRound(generation);
    round.stallCount = deficit > 0.6 * round.reportedDeficit ? round.stallCount + 1 : 0;
    round.reportedDeficit = deficit;
    round.reportedAtUs = context.nowUs;
    round.overheard = overheard;
    round.uniform = context.random.nextDouble();
  }
}
