package org.gareplay.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;

/**
 * The phones that may transmit for a block. The first {@code senderCount} are its <em>heads</em>,
 * whose index is their position in the turns, and the others its <em>standbys</em>.
 *
 * @param term rises when an edge takes the block over; no two edges use the same one
 * @param version rises with each change within a term
 * @param phoneIds by rank, the preferred first
 */
public record Roster(long term, long version, List<Integer> phoneIds, int senderCount) {
  public Roster {
    phoneIds = Collections.unmodifiableList(new ArrayList<>(phoneIds));
    if (senderCount < 1
        || senderCount > Math.min(phoneIds.size(), HeadAssignment.MAX_HEAD_COUNT)
        || phoneIds.size() - senderCount > HeadAssignment.MAX_STANDBY_COUNT
        || new HashSet<>(phoneIds).size() != phoneIds.size()) {
      throw new IllegalArgumentException(
          "expected 1 to "
              + HeadAssignment.MAX_HEAD_COUNT
              + " heads and at most "
              + HeadAssignment.MAX_STANDBY_COUNT
              + " standbys, all distinct, but senderCount is "
              + senderCount
              + " and phoneIds are "
              + phoneIds);
    }
  }

  public boolean isNewerThan(Roster other) {
    return term != other.term ? term > other.term : version > other.version;
  }

  public List<Integer> getHeadIds() {
    return phoneIds.subList(0, senderCount);
  }

  public List<Integer> getStandbyIds() {
    return phoneIds.subList(senderCount, phoneIds.size());
  }

  /** Returns the same ranks in the next term of edge {@code edgeIndex} of the block's sector. */
  public Roster startTerm(int edgeIndex, int edgeCount) {
    return new Roster((term / edgeCount + 1) * edgeCount + edgeIndex, 0, phoneIds, senderCount);
  }

  /**
   * Returns the next version, in which a standby has the position of a head that now ranks last.
   * The standby must already serve, because a head without evidence counts as expired.
   */
  public Roster replaceHead(int headId, int standbyId) {
    if (!getHeadIds().contains(headId) || !getStandbyIds().contains(standbyId)) {
      throw new IllegalArgumentException(
          "expected head " + headId + " and standby " + standbyId + " in " + this);
    }
    List<Integer> reorderedIds = new ArrayList<>(phoneIds);
    reorderedIds.remove(Integer.valueOf(standbyId));
    reorderedIds.set(phoneIds.indexOf(headId), standbyId);
    reorderedIds.add(headId);
    return new Roster(term, version + 1, reorderedIds, senderCount);
  }
}
