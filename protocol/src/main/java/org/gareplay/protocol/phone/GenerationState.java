package org.gareplay.protocol.phone;

import java.util.Collections;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** What one phone knows and holds of one authenticated generation. */
final class GenerationState {
  final GenerationInfo info;
  final SegmentState segment;
  final int symbolCount;
  final int symbolBytes;
  final RelaySelector relay = new RelaySelector();

  /** The announcement or manifest that authenticates {@link #info}. */
  SignedRecord record;

  @Nullable GenerationBuffer buffer;
  boolean complete;

  /** False for content found in the store after a restart, until its hash has been checked. */
  boolean verified;

  /** Whether it is in the cache's list of generations in progress. */
  boolean active;

  long activatedAtUs;

  /** When the first symbol of the current or the decoded buffer arrived. */
  long firstSymbolAtUs = PhoneContext.NEVER_US;

  /** When the newest useful symbol arrived, or else when the generation became active. */
  long progressAtUs;

  /** Frames of this generation that the phone has heard or sent, useful or not. */
  int headFrameCount;

  int memberFrameCount;

  /** Whether this phone, as a head, received a live stripe of it. */
  boolean striped;

  /** When this phone, as a head, last received tower symbols of it to relay. */
  long suppliedAtUs = PhoneContext.NEVER_US;

  /** Whether its reception has been counted towards coverage and redundancy estimates. */
  boolean assessed;

  /** The most symbols that a fetch has seen held; redundant symbols are no progress. */
  int fetchedSymbolCount;

  int largestReportedDeficit;
  long directRequestAtUs = PhoneContext.NEVER_US;
  FeedbackSender.@Nullable Round feedbackRound;

  GenerationState(GenerationInfo info, SegmentState segment, SignedRecord record) {
    this.info = info;
    this.segment = segment;
    this.record = record;
    symbolCount = info.getSymbolCount();
    symbolBytes = info.getSymbolBytes();
  }

  Urgency getUrgency(PhoneContext context) {
    if (context.nowUs > segment.liveUntilUs) {
      return Urgency.REPLAY;
    }
    return info.keyLayer() ? Urgency.LIVE_KEY : Urgency.LIVE_DEPENDENT;
  }

  void countFrame(boolean fromHead) {
    if (fromHead) {
      headFrameCount++;
    } else {
      memberFrameCount++;
    }
  }

  /** Returns a request for the missing symbols, and notes its time. */
  UplinkMessage.SymbolRequest createDirectRequest(long nowUs) {
    directRequestAtUs = nowUs;
    return new UplinkMessage.SymbolRequest(
        segment.id, Collections.singletonList(new Deficit(info.id(), getDeficit())));
  }

  /** Returns whether so little is missing that feedback, not a replay request, asks for it. */
  boolean isRepairable() {
    return 2 * getDeficit() <= symbolCount;
  }

  int getDeficit() {
    if (complete) {
      return 0;
    }
    return buffer == null ? symbolCount : buffer.getDeficit();
  }
}
