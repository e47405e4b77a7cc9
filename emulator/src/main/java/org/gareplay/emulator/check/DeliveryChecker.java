package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.PhoneFaults;
import org.gareplay.emulator.history.PhoneSegmentJoiner;
import org.gareplay.protocol.phone.Outcome;

/**
 * Finds the failures that explicit skips would hide: a tower collapse, skips after the loss of a
 * head, and a run in which nothing plays. Only the last is a violation, and only without a fault.
 */
final class DeliveryChecker implements HistoryAnalyser {
  private final Verdict verdict;
  private final PhoneFaults faults = new PhoneFaults();
  private final PhoneSegmentJoiner joiner = new PhoneSegmentJoiner(this::countSegment);
  private final FailoverTimer timer = new FailoverTimer(this::endLoss);
  private final Map<Integer, Long> replacedAtUsByCluster = new HashMap<>();
  private long nowUs;
  private boolean hasFault;
  private boolean hasSkipAfterPublication;
  private int collapseCount;
  private long scoredCount;
  private long unpublishedCount;
  private long skipCount;
  private long headLossSkipCount;

  DeliveryChecker(Verdict verdict) {
    this.verdict = verdict;
  }

  @Override
  public void accept(HistoryEvent event) {
    joiner.accept(event);
    nowUs = event.timeUs();
    faults.accept(event);
    timer.accept(event);
    hasFault |= event instanceof HistoryEvent.Fault;
    collapseCount += event instanceof HistoryEvent.TowerCollapsed ? 1 : 0;
  }

  @Override
  public void finishHistory(long endUs) {
    joiner.finishHistory(endUs);
    if (collapseCount > 0) {
      verdict.addFinding("A tower sector collapsed " + collapseCount + " times.");
    }
    if (headLossSkipCount > 0) {
      verdict.addFinding(
          "Healthy phones skipped " + headLossSkipCount + " segments after the loss of a head.");
    }
    if (scoredCount == 0 && unpublishedCount > 0 && !hasFault) {
      verdict.addViolation(
          new Violation(
              Promise.PLAYOUT, nowUs, "without any fault, no scored segment was published"));
    }
    if (scoredCount > 0 && skipCount == scoredCount) {
      String message = "played none of " + scoredCount + " published, scored segments";
      if (hasFault || !hasSkipAfterPublication) {
        verdict.addFinding("The phones " + message + ".");
      } else {
        verdict.addViolation(
            new Violation(Promise.PLAYOUT, nowUs, "without any fault, the phones " + message));
      }
    }
  }

  private void endLoss(FailoverTimer.Failover failover) {
    replacedAtUsByCluster.put(failover.loss().cluster(), nowUs);
  }

  private void countSegment(PhoneSegmentJoiner.PhoneSegment scored) {
    if (scored.published() == null) {
      unpublishedCount++;
      return;
    }
    scoredCount++;
    if (scored.played() != null && scored.played().outcome() == Outcome.SKIPPED) {
      skipCount++;
      hasSkipAfterPublication |= scored.played().timeUs() >= scored.published().timeUs();
      long startUs = scored.captured().getStartUs();
      boolean followsLoss =
          timer.hasUnreplacedLoss(scored.cluster())
              || replacedAtUsByCluster.getOrDefault(scored.cluster(), Long.MIN_VALUE) >= startUs;
      headLossSkipCount += followsLoss && faults.isUnaffectedSince(scored.phone(), startUs) ? 1 : 0;
    }
  }
}
