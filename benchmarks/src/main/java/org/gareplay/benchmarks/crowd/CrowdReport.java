package org.gareplay.benchmarks.crowd;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.gareplay.benchmarks.Report;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.benchmarks.crowd.HistoryChecker.Period;
import org.gareplay.server.transport.VenueFile;

/** Prints the figures of a crowd's merged histories beside their limits. */
final class CrowdReport {
  /** The steady state begins {@link #WARM_UP_S} after the enrolment, and at the latest here. */
  static final int MAX_ENROLMENT_S = 60;

  private static final int WARM_UP_S = 30;

  private static final double MAX_STRIPE_DELAY_MS = 20;
  private static final double MAX_GAP_MS = 1000;
  private static final double MAX_CUT_DELAY_MS = 500;
  private static final double MAX_PUBLICATION_LAG_MS = 100;
  private static final double MAX_SERVER_CORES = 24;

  /** The last generations of a run, and those that a fault interrupts, cannot be decoded. */
  private static final double MAX_UNVERIFIED_PERCENT = 10;

  /** The start of a fault or of its repair, after which each phone may move once. */
  record Fault(String name, long timeUs) {}

  private record Phase(String name, long startUs, int maxMoveCount) {}

  private final VenueFile venue;
  private final HistoryChecker checker;
  private final Report report = new Report();

  CrowdReport(VenueFile venue, List<Event> history) {
    this.venue = venue;
    int blockCount = venue.blocks().size();
    checker = new HistoryChecker(history, blockCount, blockCount * CrowdVenue.PHONES_PER_BLOCK);
  }

  /** Returns whether all limits are met. */
  boolean printFigures(List<Fault> faults) {
    Period run = checker.getRun();
    checker.requireCompleteHistories();
    Optional<Period> rush = checker.findRush();
    List<Phase> phases = listPhases(run, rush, faults);
    System.out.printf(
        "%d phones, %d edges and %d cameras%n",
        venue.blocks().size() * CrowdVenue.PHONES_PER_BLOCK,
        venue.edges().size(),
        CameraWorker.CAMERA_COUNT);
    report.checkCount("failed cameras", checker.countFailedCameras(), 0);
    report.checkLimit("enrolment of all phones, s", checker.getEnrolmentS(), MAX_ENROLMENT_S);
    printActivity(new Period("enrolment", run.startUs(), phases.get(0).startUs));
    for (int index = 0; index < phases.size(); index++) {
      Phase phase = phases.get(index);
      long endUs = index + 1 < phases.size() ? phases.get(index + 1).startUs : run.endUs();
      Period period = new Period(phase.name, phase.startUs, endUs);
      if (index == 0) {
        printSteadyState(period, /* limitingDelay= */ phases.size() == 1);
      }
      printPeriod(period, phase.maxMoveCount);
    }
    rush.ifPresent(this::printRush);
    printIntegrity(run);
    return !report.hasMiss();
  }

  /** Each phase lasts until the next, so that no event is left out. */
  private List<Phase> listPhases(Period run, Optional<Period> rush, List<Fault> faults) {
    long steadyUs =
        run.startUs()
            + (long) (1e6 * Math.min(MAX_ENROLMENT_S, checker.getEnrolmentS() + WARM_UP_S));
    List<Phase> phases = new ArrayList<>(List.of(new Phase("steady", steadyUs, 0)));
    faults.forEach(fault -> phases.add(new Phase(fault.name, fault.timeUs, 1)));
    rush.ifPresent(period -> phases.add(new Phase("rush", period.startUs(), 0)));
    for (Phase phase : phases) {
      if (phase.startUs < steadyUs || phase.startUs >= run.endUs()) {
        throw new IllegalArgumentException(
            "\"%s\" begins at %d, outside the measured time from %d to %d"
                .formatted(
                    phase.name,
                    phase.startUs / 1_000_000,
                    steadyUs / 1_000_000,
                    run.endUs() / 1_000_000));
      }
    }
    phases.sort(Comparator.comparingLong(Phase::startUs));
    return phases;
  }

  private void printSteadyState(Period steady, boolean limitingDelay) {
    List<Double> origins = printCores("origin", Kind.ORIGIN_CPU_TIME, steady);
    List<Double> edges = printCores("edge", Kind.EDGE_CPU_TIME, steady);
    printCores("phones", Kind.GENERATOR_CPU_TIME, steady);
    report.checkLimit(
        "cores of all servers",
        origins.size() == venue.origins().size() && edges.size() == venue.edges().size()
            ? sumValues(origins) + sumValues(edges)
            : Double.POSITIVE_INFINITY,
        MAX_SERVER_CORES);
    report.printFigure(
        "heads per block", (double) checker.countHeads(steady.endUs()) / venue.blocks().size());
    report.printFigure("spread of the generators' clocks, ms", checker.getClockSpreadMs(steady));
    report.printFigure("publication lag p99, ms", checker.getPublicationLagMs(steady, 0.99));
    report.printFigure("the next three may be too low by, ms", checker.getDelayErrorMs(steady));
    report.printFigure("origin to first stripe p50, ms", checker.getStripeDelayMs(steady, 0.5));
    double delayMs = checker.getStripeDelayMs(steady, 0.99);
    if (limitingDelay) {
      report.checkLimit("origin to first stripe p99, ms", delayMs, MAX_STRIPE_DELAY_MS);
    } else {
      report.printFigure("origin to first stripe p99, ms", delayMs);
    }
    report.printFigure(
        "the same without optional stripes, ms", checker.getNeededStripeDelayMs(steady, 0.99));
  }

  private List<Double> printCores(String role, Kind kind, Period period) {
    List<Double> coreCounts = checker.listCoreCounts(kind, period);
    report.printFigure(
        "%s: cores of %d %s processes".formatted(period.name(), coreCounts.size(), role),
        sumValues(coreCounts));
    return coreCounts;
  }

  private static double sumValues(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).sum();
  }

  private void printRush(Period rush) {
    checker
        .countAnswersByStatus()
        .forEach((status, count) -> report.printCount("cuts with HTTP status " + status, count));
    report.checkCount("cuts that were not saved", checker.countUnsavedCuts(), 0);
    report.checkLimit("saved cuts p99, ms", checker.getCutDelayMs(0.99), MAX_CUT_DELAY_MS);
    report.checkLimit(
        "rush: publication lag p99, ms",
        checker.getPublicationLagMs(rush, 0.99),
        MAX_PUBLICATION_LAG_MS);
  }

  private void printIntegrity(Period run) {
    report.checkCount(
        "phones without an edge at the end", checker.countUnenrolledPhones(run.endUs()), 0);
    long correctCount = checker.countSymbols(Kind.CORRECT_SYMBOLS);
    long unverifiedCount = checker.countSymbols(Kind.UNVERIFIED_SYMBOLS);
    report.printCount("verified symbols", correctCount);
    report.checkLimit(
        "unverified symbols, %",
        100.0 * unverifiedCount / (unverifiedCount + correctCount), MAX_UNVERIFIED_PERCENT);
    report.checkCount("wrong symbols", checker.countSymbols(Kind.WRONG_SYMBOLS), 0);
    report.checkCount("wrong records", checker.countWrongRecords(), 0);
    report.checkCount("lost acknowledgements", checker.countLostAcknowledgements(), 0);
  }

  private void printPeriod(Period period, int maxMoveCount) {
    String prefix = period.name() + ": ";
    report.checkLimit(
        prefix + "longest stripe gap, ms", checker.getLongestGapMs(period), MAX_GAP_MS);
    report.checkCount(
        prefix + "most moves of a phone", checker.getMaxMoveCount(period), maxMoveCount);
    printActivity(period);
  }

  private void printActivity(Period period) {
    String prefix = period.name() + ": ";
    report.printFigure(prefix + "generator's lag p99, ms", checker.getGeneratorLagMs(period, 0.99));
    report.printCount(prefix + "moves", checker.countEvents(Kind.MOVED, period));
    report.printCount(prefix + "ended head terms", checker.countEvents(Kind.TERM_ENDED, period));
    System.out.println(prefix + "leaders " + checker.listLeaderIds(period));
  }
}
