package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntSupplier;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** The last step of the ladder for symbols: asks the edge for what can still arrive in time. */
public final class DirectRequests {
  /** Until it is measured, the downlink is assumed to carry one stream. */
  private static final int ASSUMED_KBPS = 4000;

  private final LocalTimer timer;
  private final Ladder ladder;
  private final DutyBudget duty;
  private final EdgeSelector edge;
  private final IntSupplier downlinkKbps;

  /** Until then, a repeated request could duplicate symbols that are still in the downlink. */
  private long receivingUntilUs = Times.NEVER_US;

  /** The time of the current pass over the live segments, and of the last one that asked. */
  private long passAtUs = Times.NEVER_US;

  private long requestedAtUs = Times.NEVER_US;

  /** What the radio has left missing, in the current pass and in the previous one. */
  private int backlogBytes;

  private int previousBacklogBytes;

  /** Creates the step; {@code downlinkKbps} returns the measured rate, or 0. */
  public DirectRequests(
      LocalTimer timer,
      Ladder ladder,
      DutyBudget duty,
      EdgeSelector edge,
      IntSupplier downlinkKbps) {
    this.timer = timer;
    this.ladder = ladder;
    this.duty = duty;
    this.edge = edge;
    this.downlinkKbps = downlinkKbps;
  }

  /**
   * Asks for the deficits of a live segment as late as the deadline allows. A request holds a
   * downloader slot for a second whatever its size, so the following segments, which are declared
   * next, ask along with it for what the radio has left missing.
   *
   * @param outlook what the radio is expected to bring
   */
  void needSegment(SegmentState segment, long deadlineUs, Fallback.Outlook outlook) {
    long nowUs = timer.getNowUs();
    if (passAtUs != nowUs) {
      passAtUs = nowUs;
      previousBacklogBytes = backlogBytes;
      backlogBytes = 0;
    }
    int missingBytes = 0;
    boolean stalled = outlook != Fallback.Outlook.GOOD;
    for (GenerationState generation : segment.generations) {
      missingBytes += getMissingBytes(generation);
      backlogBytes +=
          nowUs > getRadioEndUs(generation, deadlineUs) ? getMissingBytes(generation) : 0;
      stalled |= !generation.complete && generation.need.stallCount > 0;
    }
    long leadUs =
        getTransferUs(
            Math.min(
                Math.max(backlogBytes, previousBacklogBytes),
                UplinkMessage.SymbolRequest.MAX_LAYER_BYTES));
    long stepUs = ladder.getTowerStepUs(deadlineUs, leadUs, stalled);
    long lastStepUs =
        outlook == Fallback.Outlook.UNLIKELY
            ? Times.NEVER_US
            : deadlineUs - edge.getRoundTrip().getSmoothedUs() - leadUs - ladder.getMaxWaitUs() / 3;
    boolean following = requestedAtUs == nowUs && segment.isMostlyHeld();
    List<Deficit> deficits = new ArrayList<>();
    for (GenerationState generation : segment.generations) {
      // However slow the tower is, a radio that works gets one step after publication, and another
      // after a late record if the edge can still answer then.
      long radioEndUs = getRadioEndUs(generation, deadlineUs);
      long startUs =
          stepUs == Times.NEVER_US || (following && nowUs > radioEndUs)
              ? Times.NEVER_US
              : Math.max(
                  Math.max(stepUs, radioEndUs),
                  Math.min(lastStepUs, generation.activatedAtUs + ladder.getMaxWaitUs()));
      // If a top-up has not completed it, its windows reach back to video that this phone never
      // had.
      // Slots are scarcer than a few bytes, so a short top-up does not rely on windows at all.
      int windowBytes =
          (generation.getOwnDeficit() - generation.getDeficit()) * generation.symbolBytes;
      int deficit =
          generation.need.answered || getTransferUs(windowBytes) < ladder.getMaxWaitUs() / 5
              ? generation.getOwnDeficit()
              : generation.getDeficit();
      // The key layer plays alone; a dependent generation is of use only with all the others.
      int byteCount = generation.info.keyLayer() ? getMissingBytes(generation) : missingBytes;
      if (!generation.complete && pollRequest(generation, startUs, deadlineUs, byteCount)) {

        generation.need.answered |= deficit == 0;
        requestedAtUs = nowUs;
        if (deficit > 0) {
          deficits.add(new Deficit(generation.info.id(), deficit));
        }
      }
    }
    if (!deficits.isEmpty()) {
      edge.sendMessage(new UplinkMessage.SymbolRequest(segment.id, deficits));
    }
  }

  /** Keeps requests pending for as much of the first missing generations as fills the downlink. */
  void needSavedSegments(Iterator<SegmentState> segments) {
    int remainingBytes = getWindowBytes();
    while (remainingBytes > 0 && segments.hasNext()) {
      for (GenerationState generation : segments.next().generations) {
        if (remainingBytes > 0 && !generation.complete) {
          needGeneration(generation);
          remainingBytes -= getMissingBytes(generation);
        }
      }
    }
  }

  /** Returns whether the phone reaches an edge, and may use mobile data. */
  boolean isAvailable() {
    return edge.isConnected() && duty.hasMobileData();
  }

  /** Asks for one generation now, unless the previous request for it may still be answered. */
  public void needGeneration(GenerationState generation) {
    int symbolCount = generation.getDeficit();
    if (symbolCount > 0
        && pollRequest(
            generation, Times.NEVER_US, Times.FOREVER_US, symbolCount * generation.symbolBytes)) {
      edge.sendMessage(
          new UplinkMessage.SymbolRequest(
              generation.segment.id,
              Collections.singletonList(new Deficit(generation.info.id(), symbolCount))));
    }
  }

  /** Notes symbols of a direct download. If they do not suffice, the rest can be asked for soon. */
  public void onSymbols(GenerationState generation) {
    receivingUntilUs = timer.getNowUs() + edge.getRoundTrip().getMarginUs();
    generation.need.answered = true;
    generation.need.towerRequestCount = 1;
    generation.need.towerDueUs = receivingUntilUs;
  }

  private boolean pollRequest(
      GenerationState generation, long startUs, long deadlineUs, int byteCount) {
    long idleAtUs = generation.need.towerRequestCount == 0 ? startUs : receivingUntilUs;
    return duty.hasMobileData()
        && ladder.pollTowerRequest(
            generation.need, Math.max(startUs, idleAtUs), deadlineUs, getTransferUs(byteCount));
  }

  /**
   * Returns what the downlink carries in a round trip and one step, so live video waits no more.
   */
  private int getWindowBytes() {
    long windowUs = edge.getRoundTrip().getMinimumUs() + ladder.getMaxWaitUs();
    return (int) Math.min(UplinkMessage.SymbolRequest.MAX_LAYER_BYTES, windowUs * getKbps() / 8000);
  }

  private long getTransferUs(int byteCount) {
    return 8000L * byteCount / getKbps();
  }

  private int getKbps() {
    int measuredKbps = downlinkKbps.getAsInt();
    return measuredKbps == 0 ? ASSUMED_KBPS : measuredKbps;
  }

  /** Returns when heads have had the time to send the generation, even if its record came late. */
  private long getRadioEndUs(GenerationState generation, long deadlineUs) {
    return Math.min(generation.activatedAtUs, ladder.getPublishedAtUs(deadlineUs))
        + ladder.getMaxWaitUs();
  }

  private static int getMissingBytes(GenerationState generation) {
    return generation.getDeficit() * generation.symbolBytes;
  }
}
