package org.gareplay.emulator.check;

import java.util.function.Consumer;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;

/** Checks that a replacement for each lost head transmits within 1 s of the fault. */
final class FailoverChecker implements HistoryAnalyser {
  private final FailoverTimer timer;

  FailoverChecker(Consumer<Violation> sink) {
    timer =
        new FailoverTimer(
            failover -> {
              if (failover.durationUs() > HistoryChecker.MAX_FAILOVER_US
                  && !failover.loss().withholding()) {
                HeadLost loss = failover.loss();
                String result =
                    failover.replaced()
                        ? "replaced after " + Violation.formatMs(failover.durationUs())
                        : "never replaced";
                sink.accept(
                    Violation.ofPhone(
                        Promise.FAILOVER,
                        loss.timeUs(),
                        loss.phone(),
                        "was lost as a head of cluster " + loss.cluster() + " and " + result));
              }
            });
  }

  @Override
  public void accept(HistoryEvent event) {
    timer.accept(event);
  }

  @Override
  public void finishHistory(long endUs) {
    timer.finishHistory(endUs);
  }
}
