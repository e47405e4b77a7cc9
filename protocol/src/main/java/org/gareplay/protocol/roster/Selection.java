package org.gareplay.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.gareplay.protocol.time.Times;

/**
 * The phones that transmit for a block.
 *
 * @param positionsById each sender's position in the turns
 * @param validUntilUs without new evidence, the selection stays the same before this time
 */
public record Selection(Map<Integer, Integer> positionsById, long validUntilUs) {
  /**
   * Selects the senders. Phones and edges call this pure function, each with its own evidence.
   *
   * <p>The first {@code senderCount} phones that have not expired send. While there are fewer, the
   * expired heads continue, and for each missing sender one more standby starts per rank step. A
   * standby that serves therefore precedes an idle one of any rank, and stops once enough better
   * ranks serve.
   */
  public static Selection selectSenders(
      Roster roster, Evidence evidence, Timeouts timeouts, long nowUs) {
    List<Integer> senderIds = new ArrayList<>();
    List<Integer> idleStandbyIds = new ArrayList<>();
    // The senderCount latest expiries. Each is the time from which one more sender is missing.
    PriorityQueue<Long> startTimesUs = new PriorityQueue<>();
    long validUntilUs = Times.FOREVER_US;
    for (int rank = 0; rank < roster.phoneIds().size(); rank++) {
      int phoneId = roster.phoneIds().get(rank);
      long expiryUs = evidence.getExpiryUs(phoneId, timeouts);
      startTimesUs.add(expiryUs);
      if (rank >= roster.senderCount()) {
        startTimesUs.remove();
      }
      if (expiryUs > nowUs && senderIds.size() < roster.senderCount()) {
        senderIds.add(phoneId);
        validUntilUs = Math.min(validUntilUs, expiryUs);
      } else if (rank >= roster.senderCount()) {
        idleStandbyIds.add(phoneId);
      }
    }
    boolean isComplete = senderIds.size() == roster.senderCount();
    for (int standbyId : idleStandbyIds) {
      long startUs = startTimesUs.remove();
      if (startUs > nowUs) {
        validUntilUs = Math.min(validUntilUs, startUs);
        break;
      }
      senderIds.add(standbyId);
      startTimesUs.add(startUs + timeouts.rankStepUs());
    }
    Map<Integer, Integer> positionsById = assignPositions(roster, senderIds);
    for (int position = 0; !isComplete && position < roster.senderCount(); position++) {
      positionsById.put(roster.phoneIds().get(position), position);
    }
    assert !isComplete || positionsById.size() == roster.senderCount()
        : "surplus senders " + positionsById + " of " + roster;
    assert positionsById.values().stream().distinct().count() == roster.senderCount()
        : "a position has no sender in " + positionsById + " of " + roster;
    assert validUntilUs > nowUs : "validUntilUs " + validUntilUs + " <= nowUs " + nowUs;
    return new Selection(Collections.unmodifiableMap(positionsById), validUntilUs);
  }

  /** Uses no time, so nodes that agree on the senders also agree on their positions. */
  private static Map<Integer, Integer> assignPositions(Roster roster, List<Integer> senderIds) {
    Map<Integer, Integer> positionsById = new LinkedHashMap<>();
    List<Integer> vacantPositions = new ArrayList<>();
    for (int position = 0; position < roster.senderCount(); position++) {
      int headId = roster.phoneIds().get(position);
      if (senderIds.contains(headId)) {
        positionsById.put(headId, position);
      } else {
        vacantPositions.add(position);
      }
    }
    int headCount = positionsById.size();
    for (int index = headCount; index < senderIds.size(); index++) {
      positionsById.put(
          senderIds.get(index), vacantPositions.get((index - headCount) % vacantPositions.size()));
    }
    return positionsById;
  }
}
