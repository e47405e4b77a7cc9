package org.gareplay.protocol.edge;

import org.gareplay.protocol.tower.UplinkMessage;

/** The soft state that an edge holds about one enrolled phone. */
final class Session {
  /** A time earlier than any event that is still safe to subtract from. */
  static final long NEVER_US = Long.MIN_VALUE / 4;

  final int connectionId;
  final int phoneId;
  UplinkMessage.Status status;
  long heardAtUs;
  long statusRequestedAtUs = NEVER_US;

  /** When the phone became a standby, or {@link #NEVER_US} if it is none. */
  long standbySinceUs = NEVER_US;

  /** The phone failed as a head, and is a last resort until this time. */
  long penalisedUntilUs = NEVER_US;

  long headDutyUs;

  /** Keeps one phone from using up the direct-download budget of the others. */
  final TokenBucket downloadAllowance = new TokenBucket();

  /** Limits the work and the control bytes that this phone's messages can cause. */
  final TokenBucket messageAllowance = new TokenBucket();

  Session(int connectionId, UplinkMessage.Status status) {
    this.connectionId = connectionId;
    this.status = status;
    phoneId = status.ticket().phoneId();
  }
}
