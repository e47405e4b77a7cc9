package org.gareplay.emulator.check;

import java.util.List;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;

/** Checks a history against the promises. It shares no logic with the phone. */
public final class HistoryChecker implements Consumer<HistoryEvent> {
  public static final long MAX_FAILOVER_US = 1_000_000;

  private final Verdict verdict = new Verdict();
  private final List<HistoryAnalyser> checkers =
      List.of(
          new IntegrityChecker(verdict::addViolation),
          new HashCoverageChecker(verdict::addViolation),
          new DurabilityChecker(verdict::addViolation),
          new PlayoutChecker(verdict::addViolation),
          new FailoverChecker(verdict::addViolation),
          new DeliveryChecker(verdict));
  private boolean started;
  private boolean ended;
  private long lastEventUs;

  @Override
  public void accept(HistoryEvent event) {
    started |= event instanceof RunStarted;
    ended |= event instanceof RunEnded;
    lastEventUs = event.timeUs();
    for (HistoryAnalyser checker : checkers) {
      checker.accept(event);
    }
  }

  /** Returns whether the history has {@code run_started} but no {@code run_ended}. */
  public boolean isTruncated() {
    return started && !ended;
  }

  /**
   * Judges what is still pending. Without {@code run_started} the end of the run is unknown, and
   * every pending obligation counts as missed. Call it once.
   */
  public Verdict finishCheck() {
    checkers.forEach(checker -> checker.finishHistory(started ? lastEventUs : Long.MAX_VALUE));
    return verdict;
  }
}
