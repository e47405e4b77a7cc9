package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Asks the edge for the live symbols that the radio leaves missing. A request holds a downloader
 * slot for a second whatever its size, so one batch covers the whole backlog. See
 * journal/top-ups.md.
 */
final class TopUpRequests {
  /**
   * An early request follows the publication by this share of the playout delay. Under the airtime
   * budget, about 2 % of the segments are still incomplete then.
   */
  private static final double EARLY_SHARE = 0.28;

  /** Each unanswered early request doubles the pause before the next, up to this many times. */
  private static final int MAX_REFUSAL_COUNT = 5;

  private record NeededSegment(SegmentState segment, long deadlineUs, Fallback.Outlook outlook) {}

  private final LocalTimer timer;
  private final Ladder ladder;
  private final EdgeSelector edge;
  private final DirectRequests direct;
  private final SymbolReceiver receiver;
  private final List<NeededSegment> needs = new ArrayList<>();
  private long earlyRequestedAtUs = Times.NEVER_US;
  private int refusalCount;

  TopUpRequests(
      LocalTimer timer,
      Ladder ladder,
      EdgeSelector edge,
      DirectRequests direct,
      SymbolReceiver receiver) {
    this.timer = timer;
    this.ladder = ladder;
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
      if (!sendLateRequests() && isEarlyRequestDue()) {
        sendEarlyRequests();
      }
      needs.clear();
    }
  }

  /** Asks as late as the deadlines allow, and returns whether it did. */
  private boolean sendLateRequests() {
    long leadUs = getLeadUs();
    List<GenerationState> requested = new ArrayList<>();
    int segmentCount = 0;
    for (int index = 0; index < needs.size(); index++) {
      NeededSegment need = needs.get(index);
      boolean following = !requested.isEmpty() && need.segment.isMostlyHeld();
      for (GenerationState generation : need.segment.generations) {
        long startUs =
            following && timer.getNowUs() > getRadioEndUs(need, generation)
                ? Times.NEVER_US
                : getLateStartUs(need, generation, leadUs);
        if (pollRequest(need, generation, startUs)) {
          requested.add(generation);
          segmentCount = index + 1;
        }
      }
    }
    if (requested.isEmpty()) {
      return false;
    }
    int cheapestCount = findCheapestCount(segmentCount);
    for (NeededSegment need : needs.subList(segmentCount, cheapestCount)) {
      for (GenerationState generation : need.segment.generations) {
        if (pollRequest(need, generation, Times.NEVER_US)) {
          requested.add(generation);
        }
      }
    }
    Map<GenerationState, Integer> deficits = computeDeficits(cheapestCount);
    deficits.keySet().retainAll(requested);
    deficits.forEach((generation, deficit) -> generation.need.answered |= deficit == 0);
    sendRequests(deficits, false);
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

  /** Returns the transfer time of what the radio has left missing. */
  private long getLeadUs() {
    int byteCount = 0;
    for (NeededSegment need : needs) {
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
    boolean stalled = need.outlook != Fallback.Outlook.GOOD;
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

  /**
   * Returns whether heads have finished the oldest segment on a channel without repair, and a
   * refusal would leave the time for a late request.
   */
  private boolean isEarlyRequestDue() {
    NeededSegment oldest = needs.get(0);
    if (!ladder.getBudget().isClosed()
        || !direct.isAvailable()
        || oldest.outlook != Fallback.Outlook.GOOD
        || !oldest.segment.isMostlyHeld()) {
      return false;
    }
    long timeoutUs = edge.getRoundTrip().getTimeoutUs();
    boolean answered =
        direct.getReceivingUntilUs() > earlyRequestedAtUs + edge.getRoundTrip().getMarginUs();
    refusalCount = answered ? 0 : refusalCount;
    long publishedAtUs = ladder.getPublishedAtUs(oldest.deadlineUs);
    long dueUs =
        Math.max(
            publishedAtUs + (long) (EARLY_SHARE * (oldest.deadlineUs - publishedAtUs)),
            answered
                ? direct.getReceivingUntilUs()
                : earlyRequestedAtUs + (timeoutUs << refusalCount));
    for (GenerationState generation : oldest.segment.generations) {
      dueUs =
          Math.max(
              dueUs,
              generation.need.towerRequestCount > 0 && !generation.complete
                  ? Times.FOREVER_US
                  : ladder.getSilentAtUs(generation));
    }
    return dueUs != Times.FOREVER_US
        && timer.pollDeadline(dueUs)
        && timer.getNowUs() + timeoutUs
            < ladder.getTowerStepUs(oldest.deadlineUs, getLeadUs(), false);
  }

  private void sendEarlyRequests() {
    earlyRequestedAtUs = timer.getNowUs();
    refusalCount = Math.min(MAX_REFUSAL_COUNT, refusalCount + 1);
    sendRequests(computeDeficits(findCheapestCount(1)), true);
  }

  /**
   * Returns how many of the needed segments, at least {@code minCount}, take the fewest symbols to
   * complete together. The surplus of a later segment's windows counts only once it is complete
   * too.
   */
  private int findCheapestCount(int minCount) {
    int bestCount = minCount;
    int bestDeficit = Integer.MAX_VALUE;
    for (int count = minCount; count <= needs.size(); count++) {
      int deficit = computeDeficits(count).values().stream().mapToInt(Integer::intValue).sum();
      if (deficit <= bestDeficit) {
        bestCount = count;
        bestDeficit = deficit;
      }
    }
    return bestCount;
  }

  /**
   * Returns the symbols that complete the first {@code segmentCount} needed segments. A key layer
   * must play even if the rest is refused, and a top-up that fell short shows a dependent window
   * symbol, so neither relies on windows.
   */
  private Map<GenerationState, Integer> computeDeficits(int segmentCount) {
    Map<GenerationState, Integer> deficits = new LinkedHashMap<>();
    for (NeededSegment need : needs.subList(0, segmentCount)) {
      for (GenerationState generation : need.segment.generations) {
        if (!generation.complete) {
          deficits.put(generation, generation.getOwnDeficit());
        }
      }
    }
    receiver.subtractWindowSymbols(
        deficits, generation -> !generation.info.keyLayer() && !generation.need.answered);
    return deficits;
  }

  private void sendRequests(Map<GenerationState, Integer> deficits, boolean early) {
    for (NeededSegment need : needs) {
      List<Deficit> listed = new ArrayList<>();
      for (GenerationState generation : need.segment.generations) {
        int deficit = deficits.getOrDefault(generation, 0);
        if (deficit > 0) {
          listed.add(new Deficit(generation.info.id(), deficit));
        }
      }
      if (!listed.isEmpty()) {
        edge.sendMessage(new UplinkMessage.SymbolRequest(need.segment.id, listed, early));
      }
    }
  }
}
