package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;

/**
 * What a phone knows of one lease, in local time. Each time only advances, so evidence from the
 * radio and from the edge can arrive in any order.
 */
final class LeaseView {
  private int holderId = HeadAssignment.VACANT;

  /** The last holder that this phone heard. */
  private int heardHolderId;

  /** The head that a takeover replaces: the holder, unless that has not relieved a lost one yet. */
  private int replacedId;

  /** The phone that has taken over, until the holder is heard again. */
  private int deputyId = HeadAssignment.VACANT;

  private long assignedAtUs = Times.NEVER_US;
  private long heardAtUs = Times.NEVER_US;
  private long receivingAtUs = Times.NEVER_US;
  private long impairedSinceUs = Times.NEVER_US;

  /** Whether the latest report at this position was that of a phone without a receiver. */
  private boolean receiverLost;

  /** When this phone found the lease overdue. */
  private long queriedSinceUs = Times.FOREVER_US;

  LeaseView(int holderId) {
    heardHolderId = holderId;
    replacedId = holderId;
  }

  int getHolderId() {
    return holderId;
  }

  /** Sets the holder. A new one renews the lease only by being heard. */
  void setHolderId(long nowUs, int holderId, boolean handedOver) {
    assignedAtUs = holderId == this.holderId ? assignedAtUs : nowUs;
    replacedId = handedOver ? holderId : replacedId;
    this.holderId = holderId;
  }

  int getReplacedId() {
    return replacedId;
  }

  /** Notes a frame of a head, which renews the lease if that head holds it or covers for it. */
  void onHeadFrame(int senderId, long timeUs) {
    if (senderId == holderId && heardHolderId != holderId) {
      heardHolderId = holderId;
      onReception(timeUs, false);
    }
    replacedId = senderId == holderId ? holderId : replacedId;
    if (senderId == holderId || senderId == deputyId) {
      onTransmission(timeUs);
    }
    deputyId = senderId == holderId ? HeadAssignment.VACANT : deputyId;
  }

  /** Notes the report of a phone that transmits here, and last received {@code silenceUs} ago. */
  void onReport(int senderId, long timeUs, long silenceUs, boolean impaired) {
    long reportedUs = timeUs - silenceUs;
    if (impaired && senderId != holderId && senderId != deputyId && reportedUs < assignedAtUs) {
      return; // A former holder's fault says nothing about its successor.
    }
    // The holder knows best, unless a deputy has taken over since.
    if (senderId == holderId && impaired && receivingAtUs < reportedUs + OVERDUE_US) {
      receivingAtUs = reportedUs;
      impairedSinceUs = reportedUs;
    }
    deputyId = senderId == holderId ? deputyId : impaired ? HeadAssignment.VACANT : senderId;
    onTransmission(timeUs);
    onReception(reportedUs, impaired);
  }

  /** Notes whether the latest report at this position shows a fault of the receiver. */
  void setReceiverLost(boolean receiverLost) {
    this.receiverLost = receiverLost;
  }

  /** Notes that somebody heard a head transmit at this position. */
  void onTransmission(long timeUs) {
    heardAtUs = Math.max(heardAtUs, timeUs);
    // The holder may be out of this phone's range.
    if (holderId != HeadAssignment.VACANT && timeUs > assignedAtUs + OVERDUE_US) {
      replacedId = holderId;
    }
  }

  /** Notes when that head last received from radio and tower, and whether it has stopped since. */
  void onReception(long timeUs, boolean impaired) {
    receivingAtUs = Math.max(receivingAtUs, timeUs);
    impairedSinceUs = impaired ? Math.max(impairedSinceUs, timeUs) : impairedSinceUs;
  }

  boolean isKnown() {
    return heardAtUs != Times.NEVER_US;
  }

  long getHeardAtUs() {
    return heardAtUs;
  }

  /**
   * Returns when a head last served. Frames alone prove that, unless it is known as impaired. A
   * head without a tower link is no worse than an observer that is not {@code linked} either.
   */
  long getServedAtUs(boolean linked) {
    boolean impaired =
        (linked || receiverLost)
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
