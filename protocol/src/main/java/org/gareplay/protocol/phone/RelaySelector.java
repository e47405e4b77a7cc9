package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.wire.Tuning;

/** Chooses the one member that this phone asks when heads do not reach it. */
final class RelaySelector {
  private static final long OFFER_TIMEOUT_US = 1_000_000;

  /** A relay that has sent nothing useful for this long after a request is replaced. */
  private static final long RELAY_TIMEOUT_US = (long) Tuning.get("relayTimeout", 250_000);

  /** A member that already relays is preferred by this much, so that neighbours share relays. */
  private static final float ACTIVE_RELAY_BONUS_DB = 12;

  /** A stronger link than this carries no faster rate. */
  private static final float SUFFICIENT_SNR_DB = (float) Tuning.get("suff", 28);

  private final PhoneContext context;
  private int relayId = FrameBody.Feedback.ANY_MEMBER;
  private float relayScoreDb;
  private long usefulAtUs = PhoneContext.NEVER_US;
  private long heardAtUs = PhoneContext.NEVER_US;
  private long unansweredSinceUs = PhoneContext.FOREVER_US;

  RelaySelector(PhoneContext context) {
    this.context = context;
  }

  /** Considers a member that offered a record, or that sent a useful symbol. */
  void onMemberHeard(int senderId, float rssiDbm, boolean usefulSymbol) {
    float scoreDb = Math.min(rssiDbm - (float) context.host.getRadioProfile().getNoiseDbm(), SUFFICIENT_SNR_DB) + (usefulSymbol ? ACTIVE_RELAY_BONUS_DB : 0);
    if (!hasRelay() || (senderId != relayId && scoreDb > relayScoreDb + (context.nowUs - usefulAtUs > RELAY_TIMEOUT_US / 4 ? -3 : 3))) {
      relayId = senderId;
      relayScoreDb = scoreDb;
      unansweredSinceUs = PhoneContext.FOREVER_US;
    }
    if (senderId == relayId) {
      heardAtUs = context.nowUs;
      if (usefulSymbol) {
        usefulAtUs = context.nowUs;
        relayScoreDb += 0.1f * (scoreDb - relayScoreDb);
        unansweredSinceUs = PhoneContext.FOREVER_US;
      }
    }
  }

  boolean hasRelay() {
    return context.nowUs - heardAtUs < OFFER_TIMEOUT_US && context.nowUs - unansweredSinceUs < RELAY_TIMEOUT_US;
  }

  /** Returns whether {@code feedback} asks whom this phone would ask. */
  boolean isAddressedBy(FrameBody.Feedback feedback) {
    return feedback.relayId() == (hasRelay() ? relayId : FrameBody.Feedback.ANY_MEMBER);
  }

  /** Returns the member to name in a request that is about to be sent, or {@code ANY_MEMBER}. */
  int selectRelay() {
    if (!hasRelay()) {
      return FrameBody.Feedback.ANY_MEMBER;
    }
    unansweredSinceUs = Math.min(unansweredSinceUs, context.nowUs);
    return relayId;
  }
}
