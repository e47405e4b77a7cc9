package org.gareplay.protocol.roster;

import static org.gareplay.protocol.roster.Conditions.HEAD_COUNT;
import static org.gareplay.protocol.roster.Design.Feature.BEACONS;
import static org.gareplay.protocol.roster.Design.Feature.EDGE_SELECTION;
import static org.gareplay.protocol.roster.Design.Feature.OVERDUE_HEARTBEATS;
import static org.gareplay.protocol.roster.Design.Feature.POOLED_SIGHTINGS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.gareplay.protocol.roster.SenderMeter.Failover;
import org.gareplay.protocol.time.FailoverBudget;

/** Measures designs in the model. {@link #main} prints the tables of journal/roster.md. */
final class RosterStudy {
  /** A sender that stops sooner would fail the emulator's trial of a quarter share for 1 s. */
  static final long MIN_COUNTED_TERM_US = 250_000;

  private static final List<Conditions> CONDITIONS =
      List.of(Conditions.MATCH_DAY, Conditions.SLOW, Conditions.BURSTY);

  /** The cost of a design without faults, per block. */
  record IdleCost(double falseStartsPerMinute, double airtimePercent, int replacementCount) {}

  private RosterStudy() {}

  /** Returns the sorted failover times of three heads that fail together, in each seed. */
  static long[] measureFailoversMs(
      Conditions conditions, Design design, Fault fault, boolean hasForger, int seedCount) {
    return LongStream.range(0, seedCount)
        .flatMap(
            seed -> {
              SplittableRandom random = new SplittableRandom(seed);
              BlockModel block = new BlockModel(conditions, design, random.split());
              block.events.runUntil(2_000_000);
              if (hasForger) {
                block.startForger();
              }
              block.events.runUntil(2_500_000 + random.nextLong(500_000));
              block.phones.subList(0, 3).forEach(phone -> phone.setFault(fault));
              block.events.runUntil(6_000_000);
              return block.meter.listFailovers(MIN_COUNTED_TERM_US).stream()
                  .limit(3)
                  .mapToLong(failover -> failover.getDurationUs() / 1000);
            })
        .sorted()
        .toArray();
  }

  static IdleCost measureIdleCost(Conditions conditions, Design design, int minuteCount) {
    BlockModel block = new BlockModel(conditions, design, new SplittableRandom(1));
    block.events.runUntil(minuteCount * 60_000_000L);
    double turnCount = HEAD_COUNT * (double) block.events.getNowUs() / conditions.cycleUs();
    return new IdleCost(
        (block.meter.startCount - HEAD_COUNT) / (double) minuteCount,
        100 * ((block.meter.airtime - HEAD_COUNT / 2.0) / turnCount - 1),
        block.meter.healthyReplacementCount);
  }

  /**
   * Arguments: {@code designs CONDITIONS_INDEX SEED_COUNT}, or {@code faults FIRST_SEED SEED_COUNT
   * SPARE_COUNT}.
   */
  public static void main(String[] arguments) {
    int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    if (arguments[0].equals("designs")) {
      printDesigns(CONDITIONS.get(numbers[0]), numbers[1]);
    } else {
      printFaultRuns(numbers[0], numbers[1], numbers[2]);
    }
  }

  private static void printDesigns(Conditions conditions, int seedCount) {
    Design chosen = Design.CHOSEN;
    Map<String, Design> designs = new LinkedHashMap<>();
    designs.put("Chosen", chosen);
    designs.put("No pooled sightings", chosen.withoutFeatures(POOLED_SIGHTINGS));
    designs.put("No beacons", chosen.withoutFeatures(BEACONS));
    designs.put("Reports every 250 ms", chosen.withReportInterval(250_000));
    designs.put("Timeout 720 ms", chosen.withEvidenceTimeout(720_000));
    designs.put("Rank step 40 ms", chosen.withRankStep(40_000));
    designs.put("Overdue heartbeats at the edge only", chosen.withoutFeatures(OVERDUE_HEARTBEATS));
    for (long timeoutMs : new long[] {860, 560}) {
      Design design =
          chosen
              .withEvidenceTimeout(1000 * timeoutMs)
              .withoutFeatures(OVERDUE_HEARTBEATS, EDGE_SELECTION);
      designs.put("One time, " + timeoutMs + " ms", design);
      designs.put("Radio alone, " + timeoutMs + " ms", design.withoutFeatures(POOLED_SIGHTINGS));
    }
    System.out.println(conditions);
    designs.forEach((name, design) -> printDesign(name, conditions, design, false, seedCount));
    printDesign("Chosen, with a forger", conditions, chosen, true, seedCount / 4);
  }

  private static void printDesign(
      String name, Conditions conditions, Design design, boolean hasForger, int seedCount) {
    StringBuilder row = new StringBuilder("| " + name);
    for (Fault fault : Fault.values()) {
      long[] timesMs = measureFailoversMs(conditions, design, fault, hasForger, seedCount);
      row.append(" | " + timesMs[timesMs.length / 2] + ", " + timesMs[timesMs.length - 1]);
    }
    if (hasForger) {
      System.out.println(row);
      return;
    }
    IdleCost cost = measureIdleCost(conditions, design, 10);
    System.out.printf(
        Locale.ROOT,
        "%s | %.1f | %.2f | %d |%n",
        row,
        cost.falseStartsPerMinute(),
        cost.airtimePercent(),
        cost.replacementCount());
  }

  private static void printFaultRuns(int firstSeed, int seedCount, int spareCount) {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      FaultRun run = new FaultRun(seed, Design.CHOSEN, spareCount);
      SenderMeter meter = run.block.meter;
      List<Failover> violations = run.listBoundViolations();
      if (!violations.isEmpty() || !run.hasConverged()) {
        System.out.println(seed + " " + run.hasConverged() + violations + run.block.conditions);
      }
      counts.merge("failovers", (long) meter.listFailovers(0).size(), Long::sum);
      counts.merge("beyond the bound", (long) violations.size(), Long::sum);
      counts.merge("late", countLateFailovers(meter, 0), Long::sum);
      counts.merge(
          "late without short terms", countLateFailovers(meter, MIN_COUNTED_TERM_US), Long::sum);
      counts.merge(
          "late after a hidden fault", countLateFailoversAfterHiddenFault(meter), Long::sum);
      counts.merge("absorbed losses", (long) meter.absorbedLossCount, Long::sum);
      counts.merge("healthy heads replaced", (long) meter.healthyReplacementCount, Long::sum);
      counts.merge("unconverged seeds", run.hasConverged() ? 0L : 1L, Long::sum);
    }
    System.out.println(counts);
  }

  private static long countLateFailoversAfterHiddenFault(SenderMeter meter) {
    return meter.listFailovers(0).stream()
        .filter(failover -> failover.getDurationUs() > FailoverBudget.LIMIT_US)
        .filter(
            failover ->
                meter.hiddenFaultTimesUs.stream()
                    .anyMatch(timeUs -> timeUs >= failover.startUs() && timeUs < failover.endUs()))
        .count();
  }

  private static long countLateFailovers(SenderMeter meter, long minTermUs) {
    return meter.listFailovers(minTermUs).stream()
        .filter(failover -> failover.getDurationUs() > FailoverBudget.LIMIT_US)
        .count();
  }
}
