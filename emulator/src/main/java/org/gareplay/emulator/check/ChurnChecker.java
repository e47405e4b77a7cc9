package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.PhoneFaults;
import org.gareplay.emulator.history.PhoneSegmentJoiner.PhoneSegment;

/**
 * Finds the skips that the loss of a head causes. A skip is charged to a loss if the phone is
 * healthy, a spare phone existed, and the phone was playing under otherwise unchanged conditions.
 */
final class ChurnChecker implements Consumer<HistoryEvent> {
  /** A change of conditions causes skips within the default playout delay and a failover. */
  private static final long BASELINE_US = 3_000_000;

  /** On phones, these take heads away or affect only their targets. */
  private static final Set<String> PHONE_ACTIONS =
      Set.of("crash", "pause", "cut", "walk", "subscribe");

  private record Replacement(long lostAtUs, long replacedAtUs) {}

  private final Consumer<Violation> sink;
  private final PhoneFaults faults = new PhoneFaults();
  private final FailoverTimer timer = new FailoverTimer(this::addReplacement);
  private final Map<Integer, Replacement> replacementsByCluster = new HashMap<>();

  /** By phone, its latest skip that was not charged to a loss. */
  private final Map<Integer, Long> otherSkipTimesUs = new HashMap<>();

  private long conditionsChangedAtUs = Long.MIN_VALUE;
  private long nowUs;
  private long unchargedSkipCount;

  ChurnChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    nowUs = event.timeUs();
    faults.accept(event);
    timer.accept(event);
    if (event instanceof HistoryEvent.TowerCollapsed
        || (event instanceof HistoryEvent.Fault fault
            && !(fault.servers().isEmpty() && PHONE_ACTIONS.contains(fault.action())))) {
      conditionsChangedAtUs = nowUs;
    }
  }

  private void addReplacement(FailoverTimer.Failover failover) {
    replacementsByCluster.merge(
        failover.loss().cluster(),
        new Replacement(failover.loss().timeUs(), nowUs),
        (previous, next) ->
            next.lostAtUs - previous.replacedAtUs < BASELINE_US
                ? new Replacement(Math.min(previous.lostAtUs, next.lostAtUs), nowUs)
                : next);
  }

  /** Judges the skip of a published segment at {@code skippedAtUs}. */
  void addSkip(PhoneSegment scored, long skippedAtUs) {
    long startUs = scored.captured().getStartUs();
    Replacement replacement = replacementsByCluster.get(scored.cluster());
    boolean healthy = faults.isUnaffectedSince(scored.phone(), startUs);
    boolean replaced = replacement != null && replacement.replacedAtUs >= startUs;
    long disturbedAtUs =
        Math.max(
            conditionsChangedAtUs, otherSkipTimesUs.getOrDefault(scored.phone(), Long.MIN_VALUE));
    if (healthy
        && replacement != null
        && replaced
        && replacement.lostAtUs < skippedAtUs
        && disturbedAtUs < replacement.lostAtUs - BASELINE_US) {
      sink.accept(
          Violation.ofPhone(
              Promise.CHURN,
              skippedAtUs,
              scored.phone(),
              "skipped segment %d of stream %s after cluster %d lost a head at %s"
                  .formatted(
                      scored.captured().segment(),
                      scored.captured().stream(),
                      scored.cluster(),
                      Violation.formatMs(replacement.lostAtUs))));
    } else {
      otherSkipTimesUs.put(scored.phone(), skippedAtUs);
      unchargedSkipCount +=
          healthy && (replaced || timer.hasUnreplacedLoss(scored.cluster())) ? 1 : 0;
    }
  }

  /** Returns how many skips of healthy phones followed a loss, but may have another cause. */
  long getUnchargedSkipCount() {
    return unchargedSkipCount;
  }
}
