package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** The outcomes of a set of scored phone-segments. */
final class OutcomeCounts {
  private long scoredCount;
  private long fullCount;
  private long reducedCount;
  private long keyOnlyCount;

  void addOutcome(Outcome outcome) {
    scoredCount++;
    fullCount += outcome == Outcome.FULL ? 1 : 0;
    reducedCount += outcome == Outcome.REDUCED ? 1 : 0;
    keyOnlyCount += outcome == Outcome.KEY_ONLY ? 1 : 0;
  }

  long getScoredCount() {
    return scoredCount;
  }

  @Nullable Double getFullShare() {
    return Ratios.divide(fullCount, scoredCount);
  }

  @Nullable Double getMotionShare() {
    return Ratios.divide(fullCount + reducedCount, scoredCount);
  }

  @Nullable Double getKeyShare() {
    return Ratios.divide(fullCount + reducedCount + keyOnlyCount, scoredCount);
  }

  /** Appends the counts of full, key-only, skipped and reduced segments. */
  void appendCounts(ArrayNode row) {
    row.add(fullCount)
        .add(keyOnlyCount)
        .add(scoredCount - fullCount - reducedCount - keyOnlyCount)
        .add(reducedCount);
  }
}
