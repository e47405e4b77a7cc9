package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;

/**
 * What a phone knows of one lease, in local time. Each time only advances, so evidence from the
 * radio and from the edge can arrive in any order.
 */
final class LeaseView {
  private int holderId = HeadAssignment.VACANT;

  /** The last holder that this phone heard, or else the first one. */
  private int heardHolderId;

  private long heardAtUs = Times.NEVER_US;
  private long receivingAtUs = Times.NEVER_US;
  private long impairedSinceUs = Times.NEVER_US;

  /** When this phone found the lease overdue. */
  private long queriedSinceUs = Times.FOREVER_US;

  LeaseView(int holderId) {
    heardHolderId = holderId;
  }

  int getHolderId() {
    return holderId;
  }

  /** Sets the holder. A new one renews the lease only by being heard. */
  void setHolderId(int holderId) {
    this.holderId = holderId;
  }

  int getHeardHolderId() {
    return heardHolderId;
  }

  void onHolderHeard(long timeUs) {
    if (heardHolderId != holderId) {
      heardHolderId = holderId;
      onReception(timeUs, false);
    }
    onTransmission(timeUs);
  }

  /** Notes that somebody heard a head transmit at this position. */
  void onTransmission(long timeUs) {
    heardAtUs = Math.max(heardAtUs, timeUs);
  }

  /** Notes when that head last received from radio and tower, and whether it has stopped since. */
  void onReception(long timeUs, boolean impaired) {
    receivingAtUs = Math.max(receivingAtUs, timeUs);
    impairedSinceUs = impaired ? Math.max(impairedSinceUs, timeUs) : impairedSinceUs;
  }

  boolean isKnown() {
    return heardAtUs != Times.NEVER_US;
  }

  /** Returns when a head last served. Frames alone prove that, unless it is known as impaired. */
  long getServedAtUs(boolean heedImpairment) {
    boolean impaired =
        heedImpairment
            && impairedSinceUs != Times.NEVER_US
            && receivingAtUs < impairedSinceUs + SILENCE_US;
    return impaired ? Math.min(heardAtUs, receivingAtUs) : heardAtUs;
  }

  /** Records whether the lease is overdue now, and returns since when it has been found so. */
  long updateQuery(long nowUs, boolean overdue) {
    queriedSinceUs = overdue ? Math.min(queriedSinceUs, nowUs) : Times.FOREVER_US;
    return queriedSinceUs;
  }
}
