package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.gareplay.emulator.check.HistoryChecker;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.HistoryEvent;

/** Scores the time from the loss of a head to its replacement. */
final class FailoverScorer implements Scorer {
  private final FailoverTimer timer = new FailoverTimer(this::scoreFailover);
  private final Durations durations = new Durations();
  private int undecidedCount;

  @Override
  public void accept(HistoryEvent event) {
    timer.accept(event);
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    timer.finishHistory(endUs);
    report.put("failover_p50_ms", durations.getPercentileMs(50));
    report.put("failover_max_ms", durations.getPercentileMs(100));
    report.put("failover_count", durations.getCount());
    report.put("failover_undecided_count", undecidedCount);
  }

  private void scoreFailover(FailoverTimer.Failover failover) {
    if (failover.replaced()) {
      durations.addDuration(failover.durationUs());
    } else if (failover.durationUs() > HistoryChecker.MAX_FAILOVER_US) {
      durations.addInfinite();
    } else {
      undecidedCount++;
    }
  }
}
