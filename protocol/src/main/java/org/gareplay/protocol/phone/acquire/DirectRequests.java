package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** The last step of the ladder for symbols: asks the edge for what a segment lacks. */
public final class DirectRequests {
  /** 4 Mbit/s: a downlink that is slower than the stream cannot replace the radio anyway. */
  private static final int TRANSFER_US_PER_BYTE = 2;

  private final LocalTimer timer;
  private final Ladder ladder;
  private final DutyBudget duty;
  private final EdgeSelector edge;

  /** Until then, a repeated request could duplicate symbols that are still in the downlink. */
  private long receivingUntilUs = Times.NEVER_US;

  public DirectRequests(LocalTimer timer, Ladder ladder, DutyBudget duty, EdgeSelector edge) {
    this.timer = timer;
    this.ladder = ladder;
    this.duty = duty;
    this.edge = edge;
  }

  /**
   * Asks for the deficits of a live segment in time for {@code deadlineUs}. Generations that the
   * radio has not been asked for are probably on their way, and wait until the last moment.
   */
  void needSegment(SegmentState segment, long deadlineUs) {
    int reportedBytes = 0;
    boolean stalled = false;
    for (GenerationState generation : segment.generations) {
      reportedBytes +=
          isReported(generation) ? generation.getDeficit() * generation.symbolBytes : 0;
      stalled |= !generation.complete && generation.need.stallCount > 0;
    }
    long transferUs = getTransferUs(reportedBytes);
    List<Deficit> deficits = new ArrayList<>();
    for (GenerationState generation : segment.generations) {
      long startUs =
          ladder.getTowerStepUs(deadlineUs, transferUs, stalled && isReported(generation));
      if (!generation.complete && pollRequest(generation, startUs, deadlineUs, transferUs)) {
        deficits.add(new Deficit(generation.info.id(), generation.getDeficit()));
      }
    }
    if (!deficits.isEmpty()) {
      edge.sendMessage(new UplinkMessage.SymbolRequest(segment.id, deficits));
    }
  }

  private static boolean isReported(GenerationState generation) {
    return generation.need.requestedAtUs != Times.NEVER_US;
  }

  /** Keeps requests for the first missing generations pending, up to the size of the largest. */
  void needSavedSegments(Iterator<SegmentState> segments) {
    int byteCount = 0;
    while (segments.hasNext()) {
      for (GenerationState generation : segments.next().generations) {
        byteCount += generation.getDeficit() * generation.symbolBytes;
        if (byteCount > UplinkMessage.SymbolRequest.MAX_LAYER_BYTES) {
          return;
        } else if (!generation.complete) {
          needGeneration(generation);
        }
      }
    }
  }

  /** Notes symbols of a direct download. If they do not suffice, the rest can be asked for soon. */
  public void onSymbols(GenerationState generation) {
    receivingUntilUs = timer.getNowUs() + edge.getRoundTrip().getMarginUs();
    generation.need.towerRequestCount = 1;
    generation.need.towerDueUs = receivingUntilUs;
  }

  private boolean pollRequest(
      GenerationState generation, long startUs, long deadlineUs, long transferUs) {
    long idleAtUs = generation.need.towerRequestCount == 0 ? startUs : receivingUntilUs;
    return duty.hasMobileData()
        && ladder.pollTowerRequest(
            generation.need, Math.max(startUs, idleAtUs), deadlineUs, transferUs);
  }

  /** Asks for one generation now, unless the previous request for it may still be answered. */
  public void needGeneration(GenerationState generation) {
    long transferUs = getTransferUs(generation.getDeficit() * generation.symbolBytes);
    if (pollRequest(generation, Times.NEVER_US, Times.FOREVER_US, transferUs)) {
      edge.sendMessage(
          new UplinkMessage.SymbolRequest(
              generation.segment.id,
              Collections.singletonList(
                  new Deficit(generation.info.id(), generation.getDeficit()))));
    }
  }

  private static long getTransferUs(int byteCount) {
    return (long) TRANSFER_US_PER_BYTE
        * Math.min(byteCount, UplinkMessage.SymbolRequest.MAX_LAYER_BYTES);
  }
}
