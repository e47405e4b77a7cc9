package org.gareplay.emulator.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts all violations of a history, and keeps the first ones of each promise. */
public final class Verdict {
  private static final int MAX_KEPT_COUNT_PER_PROMISE = 100;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<Violation> violations = new ArrayList<>();
  private final List<String> findings = new ArrayList<>();

  void addFinding(String finding) {
    findings.add(finding);
  }

  /** Returns one sentence per failure of delivery that breaks no promise. */
  public List<String> getFindings() {
    return List.copyOf(findings);
  }

  void addViolation(Violation violation) {
    if (counts.merge(violation.promise(), 1L, Long::sum) <= MAX_KEPT_COUNT_PER_PROMISE) {
      violations.add(violation);
    }
  }

  public long getViolationCount(Promise promise) {
    return counts.getOrDefault(promise, 0L);
  }

  /** Returns the kept violations in time order. */
  public List<Violation> getViolations() {
    return violations.stream().sorted(Comparator.comparingLong(Violation::timeUs)).toList();
  }
}
