package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.gareplay.emulator.check.HistoryChecker;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.HistoryEvent;

/** Scores the time from the loss of a head to its replacement. */
final class FailoverScorer implements Scorer {
  private final FailoverTimer timer = new FailoverTimer(this::scoreFailover);
  private final Durations durations = new Durations();
  private final Durations withholdingDurations = new Durations();
  private int undecidedCount;

  @Override
  public void accept(HistoryEvent event) {
    timer.accept(event);
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    timer.finishHistory(endUs);
    writeDuration(report, "failover_p50_ms", durations, 50);
    writeDuration(report, "failover_max_ms", durations, 100);
    report.put("failover_count", durations.getCount());
    report.put("failover_undecided_count", undecidedCount);
    writeDuration(report, "withhold_max_ms", withholdingDurations, 100);
    report.put("withhold_count", withholdingDurations.getCount());
  }

  private void scoreFailover(FailoverTimer.Failover failover) {
    Durations target = failover.loss().withholding() ? withholdingDurations : durations;
    if (failover.replaced()) {
      target.addDuration(failover.durationUs());
    } else if (failover.durationUs() > HistoryChecker.MAX_FAILOVER_US) {
      target.addInfinite();
    } else {
      undecidedCount++;
    }
  }

  /** Writes 0 without a loss, because null means that a head was never replaced. */
  private static void writeDuration(
      ObjectNode report, String key, Durations source, double percent) {
    source.writePercentile(report, key, percent);
    if (source.getCount() == 0) {
      report.put(key, 0.0);
    }
  }
}
