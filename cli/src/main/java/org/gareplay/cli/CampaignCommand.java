package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.gareplay.emulator.campaign.Campaign;
import org.gareplay.emulator.campaign.Family;
import org.gareplay.emulator.campaign.ScenarioGenerator;
import org.gareplay.emulator.campaign.SeedResult;
import org.gareplay.emulator.experiment.ParallelJobs;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "campaign",
    description =
        "Simulates random venues and faults of the operating envelope (default: seeds 1-20), or summarizes finished runs.")
final class CampaignCommand implements Callable<Integer> {
  private static final List<Long> DEFAULT_SEEDS = LongStream.rangeClosed(1, 20).boxed().toList();

  @Spec private CommandSpec spec;
  @Mixin private BatchOptions options;

  @Option(
      names = "--family",
      paramLabel = "NAME",
      description = "envelope (default), or goal: several cameras and a goal's replays.")
  private Family family = Family.ENVELOPE;

  // Off by default because it costs one run per event; use it to diagnose a seed. See
  // journal/fault-campaign.md.
  @Option(
      names = "--shrink",
      description = "Also reduces each failing scenario to the events that its failure needs.")
  private boolean shrink;

  @Option(
      names = "--one-rendition",
      description = "Gives streams and clips only the top rendition.")
  private boolean oneRendition;

  @Option(
      names = "--segment-ms",
      paramLabel = "MS",
      description = "Fixes the segment duration (default: 200 or 2000, by seed and family).")
  private @Nullable Integer segmentMs;

  @Option(
      names = "--scenario-only",
      description = "Writes each seed's scenario without running it.")
  private boolean scenarioOnly;

  @Option(
      names = "--summarize",
      description = "Runs nothing, and judges every seed-N directory at any depth below --out.")
  private boolean summarize;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    if (summarize) {
      List<SeedResult> results = Campaign.readResults(options.getOutputDirectory(), family);
      results.forEach(result -> output.println(result.formatLine()));
      return printTotals(output, results);
    }
    if (segmentMs != null
        && (segmentMs < StreamFormat.MIN_SEGMENT_MS || segmentMs > StreamFormat.MAX_SEGMENT_MS)) {
      throw new IllegalArgumentException(
          "--segment-ms: expected "
              + StreamFormat.MIN_SEGMENT_MS
              + " to "
              + StreamFormat.MAX_SEGMENT_MS
              + ", got "
              + segmentMs);
    }
    Campaign campaign =
        new Campaign(
            options.createRunner(),
            options.getOutputDirectory(),
            new ScenarioGenerator.Options(family, oneRendition, segmentMs),
            shrink);
    List<Long> seeds = options.getSeeds().isEmpty() ? DEFAULT_SEEDS : options.getSeeds();
    if (scenarioOnly) {
      for (long seed : seeds) {
        output.println(campaign.writeSeed(seed));
      }
      return 0;
    }
    List<SeedResult> results =
        ParallelJobs.runJobs(
            options.getJobCount(),
            campaign.sortByCost(seeds),
            seed -> {
              SeedResult result = campaign.runSeed(seed);
              output.println(result.formatLine());
              return result;
            });
    return printTotals(output, results);
  }

  /** Returns the exit code. */
  private int printTotals(PrintWriter output, List<SeedResult> results) {
    output.println(SeedResult.formatTotals(results));
    if (results.stream().allMatch(result -> result.failures().isEmpty())) {
      return 0;
    }
    output.println("The files of the failed seeds are in " + options.getOutputDirectory());
    return 1;
  }
}
