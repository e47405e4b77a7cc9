package org.gareplay.protocol.edge;

import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** The soft state that an edge holds about one enrolled phone. */
final class Session {
  /** A time earlier than any event that is still safe to subtract from. */
  static final long NEVER_US = Long.MIN_VALUE / 4;

  final int connectionId;
  final int phoneId;
  UplinkMessage.Status status;
  long heardAtUs;
  long statusRequestedAtUs = NEVER_US;
  long dismissedAtUs = NEVER_US;

  /** When the phone became a standby, or {@link #NEVER_US} if it is none. */
  long standbySinceUs = NEVER_US;

  /** The phone failed as a head, and is a last resort until this time. */
  long penalisedUntilUs;

  /** When the phone's radio last failed, or {@link #NEVER_US} if it has passed a check since. */
  long radioFailedAtUs;

  long radioPassedAtUs = NEVER_US;
  long headDutyUs;

  /** Whether the ticket is for another sector, to which the phone may still be attached. */
  boolean visitor;

  /** Keeps one phone from using up the direct-download budget of the others. */
  final TokenBucket downloadAllowance;

  /** Limits the work and the control bytes that this phone's messages can cause. */
  final TokenBucket messageAllowance;

  /** Limits the content bytes for which this phone receives checksums. */
  final TokenBucket checksumAllowance;

  /** Creates a session that continues the limits and the record of the phone's previous one. */
  Session(int connectionId, UplinkMessage.Status status, @Nullable Session previous) {
    penalisedUntilUs = previous == null ? NEVER_US : previous.penalisedUntilUs;
    radioFailedAtUs = previous == null ? NEVER_US : previous.radioFailedAtUs;
    headDutyUs = previous == null ? 0 : previous.headDutyUs;
    downloadAllowance = previous == null ? new TokenBucket() : previous.downloadAllowance;
    messageAllowance = previous == null ? new TokenBucket() : previous.messageAllowance;
    checksumAllowance = previous == null ? new TokenBucket() : previous.checksumAllowance;
    this.connectionId = connectionId;
    this.status = status;
    phoneId = status.ticket().phoneId();
  }

  /** Returns whether the phone has not answered the latest request for proof of life. */
  boolean isStatusPending() {
    return heardAtUs < statusRequestedAtUs;
  }

  boolean hasLowBattery() {
    return status.batteryPercent() < UplinkMessage.Status.LOW_BATTERY_PERCENT;
  }

  boolean isDisplaced() {
    return status.radio().placement() == Placement.DISPLACED;
  }

  boolean isRemote() {
    return status.radio().placement() == Placement.REMOTE;
  }
}
