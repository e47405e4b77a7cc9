package org.gareplay.emulator.harness;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;

/** Stops and starts the failover clock of each lost head, and records that in the history. */
final class FailoverClocks {
  private final RunContext context;
  private final Predicate<PhoneState> hasVideoToReceive;

  /** When each phone last became unable to serve. */
  private final long[] disabledAtUs;

  FailoverClocks(RunContext context, Predicate<PhoneState> hasVideoToReceive) {
    this.context = context;
    this.hasVideoToReceive = hasVideoToReceive;
    disabledAtUs = new long[context.phones.size()];
  }

  void onPhoneDisabled(PhoneState phone) {
    disabledAtUs[phone.index] = context.getActionTimeUs();
  }

  /** Runs the clock while there is video to send and a candidate that {@code isAvailable}. */
  void updateClock(Vacancies.Vacancy vacancy, IntPredicate isAvailable) {
    setRunning(
        vacancy,
        context.getNowUs(),
        hasVideoToSend(vacancy.loss.cluster()) && hasCandidate(vacancy.loss, isAvailable));
  }

  /**
   * Stops the clock if its cluster has no serviceable phone left, as of the loss of the last one,
   * which may have been detected seconds later.
   */
  void stopClockIfClusterIsDisabled(Vacancies.Vacancy vacancy) {
    List<PhoneState> phones = context.getClusterPhones(vacancy.loss.cluster());
    if (phones.stream().noneMatch(PhoneState::canServe)) {
      long stopUs =
          phones.stream()
              .mapToLong(phone -> disabledAtUs[phone.index])
              .reduce(Math.max(vacancy.loss.timeUs(), context.getActionTimeUs()), Math::max);
      setRunning(vacancy, stopUs, false);
    }
  }

  boolean hasVideoToSend(int cluster) {
    return context.driver.getOriginLeader().isPresent()
        && context.getClusterEdges(cluster).stream()
            .anyMatch(
                edge ->
                    edge.isRunning()
                        && !edge.isCut(Action.Link.TOWER)
                        && !edge.isCutFromAllReplicas())
        && context.getClusterPhones(cluster).stream()
            .anyMatch(
                phone ->
                    hasVideoToReceive.test(phone) && context.getCurrentCluster(phone) == cluster);
  }

  /** A collapse of the tower is the protocol's doing, so it disqualifies no candidate. */
  private boolean hasCandidate(HistoryEvent.HeadLost loss, IntPredicate isAvailable) {
    return context.getClusterPhones(loss.cluster()).stream()
        .anyMatch(
            phone ->
                phone.canServe()
                    && isAvailable.test(phone.index)
                    && (!context.tower.isStalled(phone.index)
                        || context.channel.isInRange(loss.phone(), phone.index))
                    && context.getCurrentCluster(phone) == loss.cluster());
  }

  private void setRunning(Vacancies.Vacancy vacancy, long timeUs, boolean isRunning) {
    if (vacancy.isClockRunning != isRunning) {
      vacancy.isClockRunning = isRunning;
      context.history.accept(
          new HistoryEvent.FailoverClock(
              timeUs, vacancy.loss.phone(), vacancy.loss.cluster(), isRunning));
    }
  }
}
