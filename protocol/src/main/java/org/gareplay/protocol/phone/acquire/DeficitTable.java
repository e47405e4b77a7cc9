package org.gareplay.protocol.phone.acquire;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.Urgency;

/**
 * A snapshot of the generations that windows span, in one array. A generation lies in many windows,
 * and a matching reads its objects only once. See journal/window-matching.md.
 */
final class DeficitTable {
  /** The status of a generation that can use window symbols. That of a complete one is 0. */
  static final int INCOMPLETE = 1;

  /** The status of an incomplete generation that is inactive or has missed its deadline. */
  private static final int ABANDONED = 2;

  // The fields of a row. A row is addressed by the offset of its first field.
  private static final int REFERENCE_COUNT = 0;
  private static final int STATUS = 1;
  private static final int OWN_DEFICIT = 2;
  private static final int SURPLUS_COUNT = 3;
  private static final int MATCHED_COUNT = 4;
  private static final int FIELD_COUNT = 5;

  /** An element is null if no window references its row. */
  private GenerationState[] generations = new GenerationState[0];

  private int[] fields = new int[0];

  /** No later row is referenced. */
  private int rowCount;

  static int getStatus(GenerationState generation, long nowUs) {
    if (generation.complete) {
      return 0;
    }
    return generation.active && generation.getUrgency(nowUs) != Urgency.REPLAY
        ? INCOMPLETE
        : ABANDONED;
  }

  /** Returns the row of each generation. They stay valid until {@link #releaseRows}. */
  int[] acquireRows(List<GenerationState> window) {
    int[] rows = new int[window.size()];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = FIELD_COUNT * findOrInsert(window.get(index));
      fields[rows[index] + REFERENCE_COUNT]++;
    }
    return rows;
  }

  private int findOrInsert(GenerationState generation) {
    int freeIndex = rowCount;
    for (int index = rowCount - 1; index >= 0; index--) {
      if (generations[index] == generation) {
        return index;
      }
      freeIndex = generations[index] == null ? index : freeIndex;
    }
    if (freeIndex == generations.length) {
      generations = Arrays.copyOf(generations, 2 * freeIndex + 8);
      fields = Arrays.copyOf(fields, FIELD_COUNT * generations.length);
    }
    rowCount = Math.max(rowCount, freeIndex + 1);
    generations[freeIndex] = generation;
    return freeIndex;
  }

  @SuppressWarnings("NullAway") // Array elements.
  void releaseRows(int[] rows) {
    for (int row : rows) {
      if (--fields[row + REFERENCE_COUNT] == 0) {
        generations[row / FIELD_COUNT].windowSymbolCount = 0;
        generations[row / FIELD_COUNT] = null;
      }
    }
    while (rowCount > 0 && generations[rowCount - 1] == null) {
      rowCount--;
    }
  }

  /** Reads each generation, clears the matching, and returns whether any status has changed. */
  boolean loadGenerations(long nowUs) {
    boolean changed = false;
    for (int index = 0; index < rowCount; index++) {
      GenerationState generation = generations[index];
      if (generation != null) {
        int row = FIELD_COUNT * index;
        int status = getStatus(generation, nowUs);
        changed |= status != fields[row + STATUS];
        fields[row + STATUS] = status;
        fields[row + OWN_DEFICIT] = status == INCOMPLETE ? generation.getOwnDeficit() : 0;
        fields[row + SURPLUS_COUNT] = status == INCOMPLETE ? generation.surplusCount : 0;
        fields[row + MATCHED_COUNT] = 0;
      }
    }
    return changed;
  }

  /** Writes the matching to {@link GenerationState#windowSymbolCount}. */
  void storeMatching() {
    for (int index = 0; index < rowCount; index++) {
      if (generations[index] != null) {
        generations[index].windowSymbolCount = fields[FIELD_COUNT * index + MATCHED_COUNT];
      }
    }
  }

  /** Returns the bitwise OR of the statuses of {@code rows}. */
  int combineStatuses(int[] rows) {
    int statuses = 0;
    for (int row : rows) {
      statuses |= fields[row + STATUS];
    }
    return statuses;
  }

  /** Returns the further symbols that the matching must assign to {@code row}. */
  int countMissing(int row) {
    return fields[row + OWN_DEFICIT] + fields[row + SURPLUS_COUNT] - fields[row + MATCHED_COUNT];
  }

  void addMatchedSymbols(int row, int symbolCount) {
    fields[row + MATCHED_COUNT] += symbolCount;
  }

  /**
   * Returns the sum of {@link GenerationState#getDeficit} over {@code rows}, or at least {@code
   * limit} if it reaches that.
   */
  int sumDeficits(int[] rows, int limit) {
    int sum = 0;
    for (int index = rows.length - 1; index >= 0 && sum < limit; index--) {
      sum += Math.min(fields[rows[index] + OWN_DEFICIT], countMissing(rows[index]));
    }
    return sum;
  }
}
