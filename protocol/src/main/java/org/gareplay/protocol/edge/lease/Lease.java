package org.gareplay.protocol.edge.lease;

import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.jspecify.annotations.Nullable;

/** One position in a cluster's turns. It outlives its holders. */
final class Lease {
  /** Replacements that do not help slow down to about two per minute. */
  private static final long MAX_BACKOFF_US = 32_000_000;

  @Nullable Head head;

  /** The last former holder, and the one before it, which standbys may still regard as such. */
  int predecessorId = HeadAssignment.VACANT;

  int earlierId = HeadAssignment.VACANT;

  /**
   * Whether the predecessor was heard serving for a second; if not, the earlier holder may be lost.
   */
  boolean predecessorServed;

  long vacatedAtUs;
  private long replacedAtUs = Times.NEVER_US;
  private long backoffUs;

  boolean isHeldBy(int phoneId) {
    return head != null && head.session.phoneId == phoneId;
  }

  boolean wasHeldBy(int phoneId) {
    return phoneId >= 0 && (isHeldBy(phoneId) || predecessorId == phoneId || earlierId == phoneId);
  }

  /** Exchanges whom the holders of the two leases replace. */
  void swapPredecessors(Lease other) {
    int phoneId = predecessorId;
    boolean served = predecessorServed;
    predecessorId = other.predecessorId;
    predecessorServed = other.predecessorServed;
    other.predecessorId = phoneId;
    other.predecessorServed = served;
  }

  /**
   * Returns whether the holder may be replaced without proof that its successor is better, and if
   * so triples the wait before the next attempt. A holder that outlasts the wait by far resets it.
   */
  boolean tryReplacement(long nowUs) {
    long heldUs = nowUs - replacedAtUs;
    if (heldUs < backoffUs) {
      return false;
    }
    boolean helped = heldUs > 2 * (backoffUs + FailoverBudget.LIMIT_US);
    backoffUs = helped ? FailoverBudget.LIMIT_US : Math.min(MAX_BACKOFF_US, 3 * backoffUs);
    replacedAtUs = nowUs;
    return true;
  }
}
