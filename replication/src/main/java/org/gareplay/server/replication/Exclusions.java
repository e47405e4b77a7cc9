package org.gareplay.server.replication;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The log's entries that exclude a lost replica or include it again.
 *
 * <p>A leader sends no entry to an excluded replica, from the moment its log holds the exclusion
 * until the inclusion is committed. Every commit in between needs both other replicas. Either of
 * them can therefore prove that the excluded replica holds nothing newer.
 */
final class Exclusions {
  /** In place of a replica id: nobody is excluded. */
  static final int NONE = -1;

  private final NavigableMap<Long, Integer> excludedIdsByIndex = new TreeMap<>();

  /** The operator has overruled the entries up to this index. */
  private long overruledIndex;

  void addEntry(long index, int excludedId) {
    excludedIdsByIndex.put(index, excludedId);
  }

  void truncateFrom(long index) {
    excludedIdsByIndex.tailMap(index, true).clear();
  }

  /**
   * Lets a leader replicate to the excluded replica, because one of the others is lost for good.
   */
  void overruleEntries() {
    overruledIndex = getLastIndex();
  }

  /** Returns the index of the last entry, or 0. */
  long getLastIndex() {
    return excludedIdsByIndex.isEmpty() ? 0 : excludedIdsByIndex.lastKey();
  }

  /** Returns the replica that the last entry excludes, whether or not that is committed. */
  int getLastExcludedId() {
    return excludedIdsByIndex.getOrDefault(getLastIndex(), NONE);
  }

  /** Returns the replica that has provably taken no part in any commit after this log's. */
  int findProvenId(long commitIndex) {
    long index = getLastIndex();
    return overruledIndex < index && index <= commitIndex ? getLastExcludedId() : NONE;
  }

  /** Returns the replica to which a leader with this log must send no entries. */
  int findBlockedId(long commitIndex) {
    long index = getLastIndex();
    if (index > commitIndex && getLastExcludedId() == NONE) {
      index = Objects.requireNonNullElse(excludedIdsByIndex.lowerKey(index), 0L);
    }
    return index > overruledIndex ? excludedIdsByIndex.getOrDefault(index, NONE) : NONE;
  }
}
