package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Asks the edge for the live symbols that the radio leaves missing: once, at the last useful
 * moment, and early as well where that is cheap. One request names all that decodes together. See
 * journal/top-ups.md.
 */
final class TopUpRequests {
  /**
   * An early request follows the publication by a round trip and this share of the playout delay.
   * On a stand, about 2 % of the segments are still incomplete then.
   */
  private static final double EARLY_SHARE = 0.28;

  /**
   * With fewer frames per source symbol, a phone cannot make up for a key frame or a burst of loss
   * before the deadline.
   */
  private static final double MIN_FRAME_RATIO = 1.1;

  /** Each unanswered early request doubles the pause before the next, up to this many times. */
  private static final int MAX_REFUSAL_COUNT = 5;

  private record NeededSegment(SegmentState segment, long deadlineUs, Fallback.Outlook outlook) {}

  /**
   * The symbols that complete the first {@code segmentCount} needed segments.
   *
   * @param blockers generations that will not play, but whose completion frees window symbols
   */
  private record Batch(
      int segmentCount, Map<GenerationState, Integer> deficits, List<GenerationState> blockers) {
    int getSymbolCount() {
      return deficits.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  private final LocalTimer timer;
  private final Ladder ladder;
  private final HeadActivity heads;
  private final EdgeSelector edge;
  private final DirectRequests direct;
  private final SymbolReceiver receiver;
  private final List<NeededSegment> needs = new ArrayList<>();
  private long earlyRequestedAtUs = Times.NEVER_US;
  private int refusalCount;

  TopUpRequests(
      LocalTimer timer,
      Ladder ladder,
      HeadActivity heads,
      EdgeSelector edge,
      DirectRequests direct,
      SymbolReceiver receiver) {
    this.timer = timer;
    this.ladder = ladder;
    this.heads = heads;
    this.edge = edge;
    this.direct = direct;
    this.receiver = receiver;
  }

  /** Adds an incomplete segment, which must follow those added since {@link #sendDueRequests}. */
  void needSegment(SegmentState segment, long deadlineUs, Fallback.Outlook outlook) {
    needs.add(new NeededSegment(segment, deadlineUs, outlook));
  }

  void sendDueRequests() {
    if (!needs.isEmpty()) {
      if (!sendLateRequest() && isEarlyRequestDue()) {
        sendEarlyRequest();
      }
      needs.clear();
    }
  }

  /** Asks as late as the deadlines allow, and returns whether it did. */
  private boolean sendLateRequest() {
    long leadUs = getLeadUs();
    List<GenerationState> requested = new ArrayList<>();
    int dueCount = 0;
    for (int index = 0; index < needs.size(); index++) {
      NeededSegment need = needs.get(index);
      for (GenerationState generation : need.segment.generations) {
        if (pollRequest(need, generation, getLateStartUs(need, generation, leadUs))) {
          requested.add(generation);
          dueCount = index + 1;
        }
      }
    }
    if (dueCount == 0) {
      return false;
    }
    Batch batch = planBatch(dueCount);
    for (NeededSegment need : needs.subList(0, batch.segmentCount)) {
      for (GenerationState generation : need.segment.generations) {
        if (!requested.contains(generation) && pollRequest(need, generation, Times.NEVER_US)) {
          requested.add(generation);
        }
      }
    }
    sendRequest(batch, requested, false);
    return true;
  }

  private boolean pollRequest(NeededSegment need, GenerationState generation, long startUs) {
    // The key layer plays alone; a dependent generation is of use only with all the others.
    int symbolCount =
        generation.info.keyLayer() ? generation.getDeficit() : need.segment.getDeficit();
    return !generation.complete
        && direct.pollRequest(
            generation, startUs, need.deadlineUs, symbolCount * generation.symbolBytes);
  }

  /** Returns the transfer time of what the radio has left missing of the segments due next. */
  private long getLeadUs() {
    int byteCount = 0;
    for (int index = 0; index < needs.size(); index++) {
      NeededSegment need = needs.get(index);
      if (index > 0 && timer.getNowUs() < getHalfTimeUs(need)) {
        break;
      }
      for (GenerationState generation : need.segment.generations) {
        byteCount +=
            timer.getNowUs() > getRadioEndUs(need, generation)
                ? DirectRequests.getMissingBytes(generation)
                : 0;
      }
    }
    return direct.getTransferUs(Math.min(byteCount, UplinkMessage.SymbolRequest.MAX_LAYER_BYTES));
  }

  /**
   * However slow the tower is, a radio that works gets one step after publication, and another
   * after a late record if the edge can still answer then.
   */
  private long getLateStartUs(NeededSegment need, GenerationState generation, long leadUs) {
    // If a miss cut short the time in which windows repair, it would cause more top-ups and misses.
    boolean stalled =
        need.outlook == Fallback.Outlook.UNLIKELY
            || (need.outlook == Fallback.Outlook.DOUBTFUL && !ladder.areWindowsRepairing());
    for (GenerationState other : need.segment.generations) {
      stalled |= !other.complete && other.need.stallCount > 0;
    }
    long stepUs = ladder.getTowerStepUs(need.deadlineUs, leadUs, stalled);
    long lastStepUs =
        need.outlook == Fallback.Outlook.UNLIKELY
            ? Times.NEVER_US
            : need.deadlineUs
                - edge.getRoundTrip().getSmoothedUs()
                - leadUs
                - ladder.getMaxWaitUs() / 3;
    return stepUs == Times.NEVER_US
        ? Times.NEVER_US
        : Math.max(
            Math.max(stepUs, getRadioEndUs(need, generation)),
            Math.min(lastStepUs, generation.activatedAtUs + ladder.getMaxWaitUs()));
  }

  /** Returns when heads have had the time to send the generation, even if its record came late. */
  private long getRadioEndUs(NeededSegment need, GenerationState generation) {
    return Math.min(generation.activatedAtUs, ladder.getPublishedAtUs(need.deadlineUs))
        + ladder.getMaxWaitUs();
  }

  /** Returns the middle between the segment's publication and its deadline. */
  private long getHalfTimeUs(NeededSegment need) {
    return (ladder.getPublishedAtUs(need.deadlineUs) + need.deadlineUs) / 2;
  }

  private boolean isReceptionWeak() {
    return heads.getFrameRatio() < MIN_FRAME_RATIO;
  }

  private long getEarlyStartUs(NeededSegment need) {
    long publishedAtUs = ladder.getPublishedAtUs(need.deadlineUs);
    return publishedAtUs
        + (long) (EARLY_SHARE * (need.deadlineUs - publishedAtUs))
        + edge.getRoundTrip().getMinimumUs();
  }

  /**
   * Returns whether heads have finished the oldest segment on a channel without repair, and a
   * refusal would leave the time for a late request. A weak phone needs the symbols in any case.
   * Another asks only if the answer would halve its wait.
   */
  private boolean isEarlyRequestDue() {
    NeededSegment oldest = needs.get(0);
    if (!ladder.getBudget().isClosed()
        || !direct.isAvailable()
        || oldest.outlook != Fallback.Outlook.GOOD
        || !oldest.segment.isMostlyHeld()) {
      return false;
    }
    long timeoutUs = ladder.getTowerTimeoutUs();
    boolean answered =
        direct.getReceivingUntilUs() > earlyRequestedAtUs + edge.getRoundTrip().getMarginUs();
    refusalCount = answered ? 0 : refusalCount;
    long dueUs =
        Math.max(
            getEarlyStartUs(oldest),
            answered ? Times.NEVER_US : earlyRequestedAtUs + (timeoutUs << refusalCount));
    for (GenerationState generation : oldest.segment.generations) {
      if (!generation.complete && generation.need.towerDueUs != Times.NEVER_US) {
        return false;
      }
      dueUs = Math.max(dueUs, ladder.getSilentAtUs(generation));
    }
    long answerUs = Math.max(dueUs, timer.getNowUs()) + timeoutUs;
    return (isReceptionWeak() || answerUs < getHalfTimeUs(oldest))
        && answerUs < ladder.getTowerStepUs(oldest.deadlineUs, getLeadUs(), false)
        && timer.pollDeadline(dueUs);
  }

  private void sendEarlyRequest() {
    earlyRequestedAtUs = timer.getNowUs();
    refusalCount = Math.min(MAX_REFUSAL_COUNT, refusalCount + 1);
    Batch batch = planBatch(1);
    List<GenerationState> requested = new ArrayList<>();
    for (NeededSegment need : needs.subList(0, batch.segmentCount)) {
      for (GenerationState generation : need.segment.generations) {
        if (!generation.complete && ladder.pollUntimedRequest(generation.need)) {
          requested.add(generation);
        }
      }
    }
    sendRequest(batch, requested, true);
  }

  /**
   * Returns the batch with the fewest symbols that completes at least {@code dueCount} segments.
   * The surplus of a later segment's windows counts only once it is complete too. If no later
   * frames will make up for them, it also covers all finished segments, so that the slot is held
   * once.
   */
  private Batch planBatch(int dueCount) {
    int minCount = dueCount;
    while (minCount < needs.size()
        && (isReceptionWeak() || !ladder.getBudget().isClosed())
        && needs.get(minCount).segment.isMostlyHeld()
        && timer.getNowUs() > getEarlyStartUs(needs.get(minCount))) {
      minCount++;
    }
    List<GenerationState> generations = new ArrayList<>();
    Batch best = null;
    for (int count = 1; count <= needs.size(); count++) {
      generations.addAll(needs.get(count - 1).segment.generations);
      if (count >= minCount) {
        best = selectCheaper(best, createBatch(count, generations, Collections.emptyList()));
        List<GenerationState> blockers = receiver.listBlockers(generations);
        if (!blockers.isEmpty()) {
          best = selectCheaper(best, createBatch(count, generations, blockers));
        }
      }
    }
    return Objects.requireNonNull(best);
  }

  private static Batch selectCheaper(@Nullable Batch best, Batch other) {
    return best == null || other.getSymbolCount() <= best.getSymbolCount() ? other : best;
  }

  private Batch createBatch(
      int segmentCount, List<GenerationState> generations, List<GenerationState> blockers) {
    Map<GenerationState, Integer> deficits = new LinkedHashMap<>();
    blockers.forEach(blocker -> deficits.put(blocker, blocker.getOwnDeficit()));
    for (GenerationState generation : generations) {
      if (!generation.complete) {
        deficits.put(generation, generation.getOwnDeficit());
      }
    }
    receiver.subtractWindowSymbols(deficits);
    return new Batch(segmentCount, deficits, blockers);
  }

  /** Asks for the symbols of {@code batch} that belong to {@code requested}, or to a blocker. */
  private void sendRequest(Batch batch, List<GenerationState> requested, boolean early) {
    // Window symbols that suffice by their count, and have not decoded, are not relied on.
    boolean undecodable = batch.getSymbolCount() == 0;
    List<Deficit> deficits = new ArrayList<>();
    List<Deficit> ownDeficits = new ArrayList<>();
    batch.deficits.forEach(
        (generation, deficit) -> {
          boolean needed = requested.contains(generation);
          int count = undecodable ? generation.getOwnDeficit() : deficit;
          if (count > 0
              && (needed
                  || (batch.blockers.contains(generation)
                      && ladder.pollUntimedRequest(generation.need)))) {
            deficits.add(new Deficit(generation.info.id(), count));
          }
          if (needed && !early) {
            ownDeficits.add(new Deficit(generation.info.id(), generation.getOwnDeficit()));
          }
        });
    if (!deficits.isEmpty()) {
      edge.sendMessage(
          new UplinkMessage.SymbolRequest(
              needs.get(batch.segmentCount - 1).segment.id,
              limitLength(deficits),
              limitLength(ownDeficits),
              early,
              false));
      edge.pingSilentEdge();
    }
  }

  /** The generations beyond one message's limit are asked for after their timeout. */
  private static List<Deficit> limitLength(List<Deficit> deficits) {
    return deficits.subList(0, Math.min(deficits.size(), Manifest.MAX_GENERATION_COUNT));
  }
}
