package org.gareplay.protocol.roster;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.time.Times;

/**
 * What one node knows of a block's phones, on the turn clock. Every time is merged by maximum, so
 * loss, duplication and the order of messages can only leave it older than the truth.
 */
public final class Evidence {
  /** When each phone last transmitted as a sender that receives from radio and tower. */
  private final Map<Integer, Long> servedAtUsById = new HashMap<>();

  /** When each phone sent the newest heartbeat that an edge accepted. No frame can change it. */
  private final Map<Integer, Long> confirmedAtUsById = new HashMap<>();

  /** When an edge last reported the confirmations. A phone without reports finds none overdue. */
  private long reportedAtUs = Times.NEVER_US;

  public void recordService(int phoneId, long timeUs) {
    servedAtUsById.merge(phoneId, timeUs, Math::max);
  }

  public void recordConfirmation(int phoneId, long timeUs) {
    confirmedAtUsById.merge(phoneId, timeUs, Math::max);
  }

  public void recordReport(long timeUs) {
    reportedAtUs = Math.max(reportedAtUs, timeUs);
  }

  /** Merges another node's times, limited to {@code nowUs} in case that node's clock is ahead. */
  public void mergeEvidence(Evidence other, long nowUs) {
    other.servedAtUsById.forEach((id, timeUs) -> recordService(id, Math.min(nowUs, timeUs)));
    other.confirmedAtUsById.forEach(
        (id, timeUs) -> recordConfirmation(id, Math.min(nowUs, timeUs)));
    recordReport(Math.min(nowUs, other.reportedAtUs));
  }

  public void retainPhones(Collection<Integer> phoneIds) {
    servedAtUsById.keySet().retainAll(phoneIds);
    confirmedAtUsById.keySet().retainAll(phoneIds);
  }

  /**
   * Returns when a phone stops counting as a sender. A missed turn alone is loss, and an overdue
   * heartbeat alone is a stall, so only both together shorten the timeout.
   */
  public long getExpiryUs(int phoneId, Timeouts timeouts) {
    long servedAtUs = servedAtUsById.getOrDefault(phoneId, Times.NEVER_US);
    long overdueAtUs =
        confirmedAtUsById.getOrDefault(phoneId, Times.NEVER_US) + timeouts.heartbeatUs();
    long expiryUs = servedAtUs + timeouts.evidenceUs();
    return overdueAtUs < reportedAtUs
        ? Math.min(expiryUs, Math.max(servedAtUs + timeouts.turnUs(), overdueAtUs))
        : expiryUs;
  }
}
