package org.gareplay.protocol.phone.store;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;

/** Chooses, among the members known to hold one generation, the one that this phone asks for it. */
public final class RelaySelector {
  /** A relay is replaced after this many requests in a row have brought no symbol. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  /** About the fading of a link; a smaller advantage is no reason to change the relay. */
  private static final float HYSTERESIS_DB = 4;

  /** A stronger link carries no faster rate. Unmeasured links count as this strong. */
  private static final float SUFFICIENT_SNR_DB =
      (float) Rate.MBPS_54.getRequiredSnrDb() + HYSTERESIS_DB;

  private int relayId;
  private float relayScoreDb;
  private int unansweredCount = MAX_UNANSWERED_COUNT;

  /**
   * Considers a member that offered the generation, or that is {@code sending} its symbols. The
   * latter is preferred, so that neighbours share one relay.
   */
  public void onHolderHeard(int senderId, float snrDb, boolean sending) {
    float scoreDb =
        (snrDb < SUFFICIENT_SNR_DB ? snrDb : SUFFICIENT_SNR_DB) + (sending ? 2 * HYSTERESIS_DB : 0);
    if (unansweredCount >= MAX_UNANSWERED_COUNT
        || (senderId == relayId ? sending : scoreDb > relayScoreDb + HYSTERESIS_DB)) {
      relayScoreDb = senderId == relayId ? (3 * relayScoreDb + scoreDb) / 4 : scoreDb;
      relayId = senderId;
      unansweredCount = 0;
    }
  }

  /** Returns the member to name in a request, or {@code ANY_MEMBER} to ask for offers. */
  public int getRelayId() {
    return unansweredCount < MAX_UNANSWERED_COUNT ? relayId : FrameBody.Feedback.ANY_MEMBER;
  }

  /** Notes that this phone or a neighbour has asked the relay. */
  public void onRelayAsked() {
    unansweredCount++;
  }
}
