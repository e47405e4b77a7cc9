package org.gareplay.protocol.phone.acquire;

import java.util.Collections;
import java.util.Iterator;
import java.util.function.IntSupplier;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** The last step of the escalation for symbols: asks the edge for what can still arrive in time. */
public final class DirectRequests {
  /** Until it is measured, the downlink is assumed to carry one stream. */
  private static final int ASSUMED_KBPS = 4000;

  private final LocalTimer timer;
  private final RepairEscalation escalation;
  private final DutyBudget duty;
  private final EdgeSelector edge;
  private final IntSupplier downlinkKbps;

  /** Until then, a repeated request could duplicate symbols that are still in the downlink. */
  private long receivingUntilUs = Times.NEVER_US;

  /** Creates the step; {@code downlinkKbps} returns the measured rate, or 0. */
  public DirectRequests(
      LocalTimer timer,
      RepairEscalation escalation,
      DutyBudget duty,
      EdgeSelector edge,
      IntSupplier downlinkKbps) {
    this.timer = timer;
    this.escalation = escalation;
    this.duty = duty;
    this.edge = edge;
    this.downlinkKbps = downlinkKbps;
  }

  /** Keeps requests pending for as much of the first missing generations as fills the downlink. */
  void needSavedSegments(Iterator<SegmentState> segments, boolean forClip) {
    int remainingBytes = getWindowBytes();
    while (remainingBytes > 0 && segments.hasNext()) {
      for (GenerationState generation : segments.next().generations) {
        if (remainingBytes > 0 && !generation.complete) {
          needGeneration(generation, forClip);
          remainingBytes -= getMissingBytes(generation);
        }
      }
    }
  }

  /** Returns until when the symbols of the latest download may still be arriving. */
  long getReceivingUntilUs() {
    return receivingUntilUs;
  }

  /** Returns whether the phone reaches an edge, and may use mobile data. */
  boolean isAvailable() {
    return edge.isConnected() && duty.hasMobileData();
  }

  /** Asks for one generation now, unless the previous request for it may still be answered. */
  public void needGeneration(GenerationState generation) {
    needGeneration(generation, false);
  }

  private void needGeneration(GenerationState generation, boolean forClip) {
    int symbolCount = generation.getDeficit();
    if (symbolCount > 0
        && pollRequest(
            generation, Times.NEVER_US, Times.FOREVER_US, symbolCount * generation.symbolBytes)) {
      edge.sendMessage(
          new UplinkMessage.SymbolRequest(
              generation.segment.id,
              Collections.singletonList(new Deficit(generation.info.id(), symbolCount)),
              Collections.emptyList(),
              false,
              forClip));
    }
  }

  /** Notes symbols of a direct download. If they do not suffice, the rest can be asked for soon. */
  public void onSymbols(GenerationState generation) {
    receivingUntilUs = timer.getNowUs() + edge.getRoundTrip().getMarginUs();
    generation.need.towerRequestCount = 1;
    generation.need.towerDueUs = receivingUntilUs;
  }

  /** Returns whether a request for {@code generation} is due, and counts it as sent. */
  boolean pollRequest(GenerationState generation, long startUs, long deadlineUs, int byteCount) {
    long idleAtUs = generation.need.towerRequestCount == 0 ? startUs : receivingUntilUs;
    return duty.hasMobileData()
        && escalation.pollTowerRequest(
            generation.need, Math.max(startUs, idleAtUs), deadlineUs, getTransferUs(byteCount));
  }

  /**
   * Returns what the downlink carries in a round trip and one step, so live video waits no more.
   */
  private int getWindowBytes() {
    long windowUs = edge.getRoundTrip().getMinimumUs() + escalation.getMaxWaitUs();
    return (int) Math.min(UplinkMessage.SymbolRequest.MAX_LAYER_BYTES, windowUs * getKbps() / 8000);
  }

  long getTransferUs(int byteCount) {
    return 8000L * byteCount / getKbps();
  }

  private int getKbps() {
    int measuredKbps = downlinkKbps.getAsInt();
    return measuredKbps == 0 ? ASSUMED_KBPS : measuredKbps;
  }

  static int getMissingBytes(GenerationState generation) {
    return generation.getDeficit() * generation.symbolBytes;
  }
}
