package org.gareplay.emulator.check;

import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.PhoneSegmentJoiner;
import org.gareplay.protocol.phone.Outcome;

/**
 * Finds the failures that explicit skips would hide: a tower collapse, skips after the loss of a
 * head, and a run in which nothing plays. The last is a violation only without a fault.
 */
final class DeliveryChecker implements HistoryAnalyser {
  private final Verdict verdict;
  private final ChurnChecker churn;
  private final PhoneSegmentJoiner joiner = new PhoneSegmentJoiner(this::countSegment);
  private long nowUs;
  private boolean hasFault;
  private boolean hasSkipAfterPublication;
  private long scoredCount;
  private long unpublishedCount;
  private long skipCount;

  DeliveryChecker(Verdict verdict) {
    this.verdict = verdict;
    churn = new ChurnChecker(verdict::addViolation);
  }

  @Override
  public void accept(HistoryEvent event) {
    joiner.accept(event);
    nowUs = event.timeUs();
    churn.accept(event);
    hasFault |= event instanceof HistoryEvent.Fault;
    if (event instanceof HistoryEvent.TowerCollapsed) {
      verdict.addViolation(new Violation(Promise.TOWER, nowUs, "a sector collapsed"));
    }
  }

  @Override
  public void finishHistory(long endUs) {
    joiner.finishHistory(endUs);
    if (churn.getUnchargedSkipCount() > 0) {
      verdict.addFinding(
          "Healthy phones skipped "
              + churn.getUnchargedSkipCount()
              + " segments after the loss of a head, beside other faults or skips.");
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

  private void countSegment(PhoneSegmentJoiner.PhoneSegment scored) {
    if (scored.published() == null) {
      unpublishedCount++;
      return;
    }
    scoredCount++;
    if (scored.played() != null && scored.played().outcome() == Outcome.SKIPPED) {
      skipCount++;
      hasSkipAfterPublication |= scored.played().timeUs() >= scored.published().timeUs();
      churn.addSkip(scored, scored.played().timeUs());
    }
  }
}
