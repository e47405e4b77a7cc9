package org.gareplay.protocol.phone.store;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.Times;

/** Chooses, among the members known to hold one generation, the one that this phone asks for it. */
public final class RelaySelector {
  /** A relay that has sent nothing for this long after a request is replaced. */
  private static final long RELAY_TIMEOUT_US = 250_000;

  /** A member that is already sending is preferred by this much, so that neighbours share it. */
  private static final float ACTIVE_RELAY_BONUS_DB = 8;

  /** A stronger link than this carries no faster rate, so neighbours agree on the first offer. */
  private static final float SUFFICIENT_SNR_DB = 28;

  private static final float HYSTERESIS_DB = 4;

  private int relayId = FrameBody.Feedback.ANY_MEMBER;
  private float relayScoreDb;
  private long unansweredSinceUs = Times.NEVER_US;

  /** Considers a member that offered the generation, or that is {@code sending} its symbols. */
  public void onHolderHeard(long nowUs, int senderId, float snrDb, boolean sending) {
    float scoreDb = Math.min(snrDb, SUFFICIENT_SNR_DB) + (sending ? ACTIVE_RELAY_BONUS_DB : 0);
    if (getRelayId(nowUs) == FrameBody.Feedback.ANY_MEMBER
        || (senderId != relayId && scoreDb > relayScoreDb + HYSTERESIS_DB)) {
      relayId = senderId;
      relayScoreDb = scoreDb;
      unansweredSinceUs = Times.FOREVER_US;
    } else if (senderId == relayId && sending) {
      relayScoreDb += 0.3f * (scoreDb - relayScoreDb);
      unansweredSinceUs = Times.FOREVER_US;
    }
  }

  /** Returns the member to name in a request, or {@code ANY_MEMBER} to ask for offers. */
  public int getRelayId(long nowUs) {
    return nowUs - unansweredSinceUs < RELAY_TIMEOUT_US ? relayId : FrameBody.Feedback.ANY_MEMBER;
  }

  /** Notes that this phone or a neighbour has asked the relay. */
  public void onRelayAsked(long nowUs) {
    unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
  }
}
