package org.gareplay.emulator.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import org.gareplay.emulator.experiment.ParallelJobs;
import org.gareplay.emulator.report.ClusterScore;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;

/** Simulates a match day in a ground at each channel width, concurrently. */
public final class Planner {
  private static final String VENUE_FILE_NAME = "venue.json";
  private static final String SCENARIO_FILE_NAME = "scenario.json";

  /**
   * What to simulate.
   *
   * @param widthsMhz distinct and ascending
   * @param sampleSize the maximum number of phones per block
   * @param targetMbps the mean bitrate that every stand should get
   */
  public record Options(
      List<Integer> widthsMhz,
      int sampleSize,
      int durationS,
      double targetMbps,
      double sectorMbps,
      int threadCount) {}

  private final Ground ground;
  private final Options options;
  private final Path directory;
  private final DoubleConsumer progressListener;
  private final Map<Integer, Double> progressByWidthMhz = new ConcurrentHashMap<>();

  /** Several threads call {@code progressListener}, with the completed share of the work. */
  public Planner(Ground ground, Options options, Path directory, DoubleConsumer progressListener) {
    this.ground = ground;
    this.options = options;
    this.directory = directory;
    this.progressListener = progressListener;
  }

  /** Writes the venue file, the scenario, each width's run and the page to the directory. */
  public Plan writePlan() throws IOException, InterruptedException {
    writeVenueFile(options.widthsMhz().get(0));
    Files.writeString(
        directory.resolve(SCENARIO_FILE_NAME),
        MatchDay.formatScenario(
            ground.listBlocks(), options.sampleSize(), options.durationS(), VENUE_FILE_NAME));
    Plan plan =
        new Plan(
            ground,
            options,
            ParallelJobs.runJobs(options.threadCount(), options.widthsMhz(), this::simulateWidth));
    writeVenueFile(plan.getSelectedResult().widthMhz());
    plan.writePage(directory);
    return plan;
  }

  private void writeVenueFile(int widthMhz) throws IOException {
    ground
        .createVenueFile(widthMhz, options.sectorMbps())
        .writeFile(directory.resolve(VENUE_FILE_NAME));
  }

  private WidthResult simulateWidth(int widthMhz) throws IOException {
    Scenario scenario =
        ScenarioParser.readFile(
            directory.resolve(SCENARIO_FILE_NAME), List.of("radio.width_mhz=" + widthMhz));
    // The wider channels carry more frames, so they get the remainder of the threads.
    int threadCount =
        (options.threadCount() + options.widthsMhz().indexOf(widthMhz))
            / options.widthsMhz().size();
    Path runDirectory = directory.resolve(widthMhz + "mhz");
    Report report =
        Simulation.runSimulation(
            scenario,
            new SimulationOptions(
                runDirectory,
                Math.max(1, Math.min(threadCount, scenario.getPhoneCount() / 25)),
                SimulationOptions.PayloadMode.AUTO,
                false,
                null,
                timeS -> reportProgress(widthMhz, timeS / scenario.durationS())));
    return WidthResult.createResult(
        widthMhz,
        report.getNumber("tower_peak_mbps"),
        (long) report.getNumber("violation_count"),
        ground.listBlocks(),
        ClusterScore.readScores(scenario, runDirectory));
  }

  private void reportProgress(int widthMhz, double share) {
    progressByWidthMhz.put(widthMhz, share);
    progressListener.accept(
        progressByWidthMhz.values().stream().mapToDouble(Double::doubleValue).sum()
            / options.widthsMhz().size());
  }
}
