package org.gareplay.emulator.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.gareplay.emulator.experiment.ParallelJobs;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.emulator.report.ClusterScore;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;
import org.jspecify.annotations.Nullable;

/**
 * Simulates match days in a ground to find the channel width, and then the tower capacity as far as
 * the time limit allows.
 */
public final class Planner {
  /** The first 10 s after the settling time and the last 4 s are not scored. */
  public static final int MIN_DURATION_S = 20;

  /** The bitrate of the top rendition. */
  public static final int MAX_TARGET_MBPS = 4;

  /** Five heads and as many members. */
  public static final int MIN_SAMPLE_SIZE = 10;

  private static final String SCENARIO_FILE_NAME = "scenario.json";

  /**
   * What to simulate.
   *
   * @param comparedRadio gets one run at 20 MHz beside those of {@code radio}, or is null
   * @param widthsMhz distinct and ascending
   * @param sampleSize the maximum number of phones per ordinary block; null for as many as time
   *     allows
   * @param durationS null for as long as time allows
   * @param targetMbps the mean bitrate that every stand should get
   * @param timeLimitMin the duration on 8 cores
   */
  public record Options(
      PlannedRadio radio,
      @Nullable PlannedRadio comparedRadio,
      List<Integer> widthsMhz,
      @Nullable Integer sampleSize,
      @Nullable Integer durationS,
      double targetMbps,
      double sectorMbps,
      int timeLimitMin,
      int threadCount) {}

  private record Job(Run run, PlannedRadio radio, int seedCount, String directoryName) {}

  private final Ground ground;
  private final Options options;
  private final Path directory;
  private final DoubleConsumer progressListener;
  private final RunBudget budget;
  private final Map<String, Double> completedCostByRun = new ConcurrentHashMap<>();

  /** The runs that meet the target on only some seeds, with the number of those. */
  private final Map<Run, Long> marginalRuns = new ConcurrentHashMap<>();

  private final List<WidthResult> towerResults = new ArrayList<>();

  /** Several threads call {@code progressListener}, with the completed share of the work. */
  public Planner(Ground ground, Options options, Path directory, DoubleConsumer progressListener) {
    this.ground = ground;
    this.options = options;
    this.directory = directory;
    this.progressListener = progressListener;
    budget = new RunBudget(ground, options);
  }

  /** Writes the venue file, the scenario, each run and the page to the directory. */
  public Plan writePlan() throws IOException, InterruptedException {
    writeVenueFile(options.widthsMhz().get(0));
    Files.writeString(
        directory.resolve(MatchDay.SEAT_FILE_NAME),
        MatchDay.formatSeatPositions(ground.listBlocks()));
    List<Job> jobs = new ArrayList<>();
    if (options.comparedRadio() != null && budget.includesComparison()) {
      Run run = new Run(20, options.sectorMbps(), budget.getScreeningSampleSize());
      jobs.add(new Job(run, options.comparedRadio(), 1, "android"));
    }
    int comparisonCount = jobs.size();
    if (budget.coversAllWidths()) {
      for (int widthMhz : options.widthsMhz()) {
        jobs.add(createJob(new Run(widthMhz, options.sectorMbps(), budget.getMaxSampleSize()), ""));
      }
    }
    List<WidthResult> firstResults = simulateJobs(jobs);
    WidthResult comparedResult = comparisonCount == 0 ? null : firstResults.get(0);
    List<WidthResult> results =
        budget.coversAllWidths()
            ? firstResults.subList(comparisonCount, jobs.size())
            : new WidthSearch(options, budget, this::simulateWidth).searchWidths();
    WidthResult selected = WidthResult.selectResult(results, options.targetMbps());
    TowerSearch.Result tower =
        new TowerSearch(
                results, budget.getMaxSampleSize(), options.targetMbps(), this::simulateTower)
            .findCapacity(
                selected.meetsTarget(options.targetMbps())
                    ? List.of(selected.run().widthMhz())
                    : options.widthsMhz());
    Plan plan =
        new Plan(
            ground,
            options,
            budget.getDurationS(),
            budget.getSeedCount(),
            Map.copyOf(marginalRuns),
            results,
            tower,
            List.copyOf(towerResults),
            comparedResult,
            budget.getFullTimeLimitMin());
    Run plannedRun = plan.getSelectedResult().run();
    writeVenueFile(plannedRun.widthMhz());
    Files.writeString(directory.resolve(SCENARIO_FILE_NAME), formatScenario(plannedRun));
    new PlanPage(plan).writePage(directory);
    return plan;
  }

  private Job createJob(Run run, String directorySuffix) {
    return new Job(
        run, options.radio(), budget.getSeedCount(), run.widthMhz() + "mhz" + directorySuffix);
  }

  /** The jobs run concurrently, because each simulation has serial phases. */
  private List<WidthResult> simulateJobs(List<Job> jobs) throws IOException, InterruptedException {
    jobs.forEach(job -> budget.chargeRun(job.run));
    // The wider channels carry more frames, so they get the remainder of the threads.
    return ParallelJobs.runJobs(
        options.threadCount(),
        jobs,
        job -> simulateJob(job, (options.threadCount() + jobs.indexOf(job)) / jobs.size()));
  }

  private WidthResult simulateWidth(Run run) throws IOException, InterruptedException {
    return simulateJobs(List.of(createJob(run, ""))).get(0);
  }

  /** A sample has fewer top-ups than the crowd, so it would understate the capacity. */
  private @Nullable WidthResult simulateTower(Run run) throws IOException, InterruptedException {
    if (ground.isSampled(run.sampleSize()) || !budget.canAfford(run)) {
      return null;
    }
    String suffix = "-" + JsonField.formatNumber(run.sectorMbps()) + "mbps";
    WidthResult result = simulateJobs(List.of(createJob(run, suffix))).get(0);
    towerResults.add(result);
    return result;
  }

  private void writeVenueFile(int widthMhz) throws IOException {
    ground
        .createVenueFile(options.radio().createVenueRadio(widthMhz), options.sectorMbps())
        .writeFile(directory.resolve(MatchDay.VENUE_FILE_NAME));
  }

  private String formatScenario(Run run) {
    return MatchDay.formatScenario(ground.listBlocks(), run.sampleSize(), budget.getDurationS());
  }

  /**
   * Returns the result of the first seed that misses the target, or else of seed 1, with the
   * violations of all.
   */
  private WidthResult simulateJob(Job job, int threadCount)
      throws IOException, InterruptedException {
    int parallelCount = Math.max(1, Math.min(threadCount, job.seedCount));
    List<WidthResult> results =
        ParallelJobs.runJobs(
            parallelCount,
            IntStream.rangeClosed(1, job.seedCount).boxed().toList(),
            seed -> simulateSeed(job, seed, threadCount / parallelCount));
    List<WidthResult> misses =
        results.stream().filter(result -> !result.meetsTarget(options.targetMbps())).toList();
    if (!misses.isEmpty() && misses.size() < results.size()) {
      marginalRuns.put(job.run, (long) results.size() - misses.size());
    }
    return (misses.isEmpty() ? results : misses)
        .get(0)
        .withViolationCount(results.stream().mapToLong(WidthResult::violationCount).sum());
  }

  private WidthResult simulateSeed(Job job, int seed, int threadCount) throws IOException {
    Run run = job.run;
    List<String> assignments = new ArrayList<>(job.radio.listAssignments(run.widthMhz()));
    assignments.add("seed=" + seed);
    assignments.add("tower.sector_mbps=" + run.sectorMbps());
    Scenario scenario = ScenarioParser.parseJson(formatScenario(run), directory, assignments);
    String directoryName = job.directoryName + (seed == 1 ? "" : "-seed-" + seed);
    Path runDirectory = directory.resolve(directoryName);
    long seedCost = budget.getCost(run.sampleSize()) / job.seedCount;
    Report report =
        Simulation.runSimulation(
            scenario,
            new SimulationOptions(
                runDirectory,
                Math.max(1, Math.min(threadCount, scenario.getPhoneCount() / 25)),
                SimulationOptions.PayloadMode.AUTO,
                false,
                null,
                timeS -> reportProgress(directoryName, seedCost * timeS / scenario.durationS())));
    return WidthResult.createResult(
        run,
        report.getNumber("tower_peak_mbps"),
        (long) report.getNumber("violation_count"),
        ground.listBlocks(),
        ClusterScore.readScores(scenario, runDirectory),
        ground.isRepresentative(run.sampleSize()) ? new Range(1, 1) : WidthResult.SAMPLE_ERROR);
  }

  private void reportProgress(String runName, double completedCost) {
    completedCostByRun.put(runName, completedCost);
    progressListener.accept(
        completedCostByRun.values().stream().mapToDouble(Double::doubleValue).sum()
            / budget.getExpectedCost());
  }
}
