package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gareplay.emulator.campaign.Campaign;
import org.gareplay.emulator.experiment.ParallelJobs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "campaign",
    description =
        "Simulates random fault scenarios (default: seeds 1-20) and keeps the files of those that fail.")
final class CampaignCommand implements Callable<Integer> {
  private static final List<Long> DEFAULT_SEEDS = LongStream.rangeClosed(1, 20).boxed().toList();

  @Spec private CommandSpec spec;
  @Mixin private BatchOptions options;

  // Off by default because it costs one run per event; use it to diagnose a seed. See
  // journal/fault-campaign.md.
  @Option(
      names = "--shrink",
      description = "Also reduces each failing scenario to the events that its failure needs.")
  private boolean shrink;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Campaign campaign = new Campaign(options.createRunner(), options.getOutputDirectory(), shrink);
    List<Long> seeds = options.getSeeds().isEmpty() ? DEFAULT_SEEDS : options.getSeeds();
    List<Boolean> passed =
        ParallelJobs.runJobs(
            options.getJobCount(),
            seeds,
            seed -> {
              List<String> failures = campaign.runSeed(seed);
              output.println(
                  "seed "
                      + seed
                      + (failures.isEmpty()
                          ? " passed"
                          : " FAILED: " + String.join("; ", failures)));
              return failures.isEmpty();
            });
    List<String> failedSeeds =
        IntStream.range(0, seeds.size())
            .filter(index -> !passed.get(index))
            .mapToObj(index -> seeds.get(index).toString())
            .toList();
    output.println((seeds.size() - failedSeeds.size()) + " of " + seeds.size() + " seeds passed.");
    if (failedSeeds.isEmpty()) {
      return 0;
    }
    output.println("Failed seeds: " + String.join(",", failedSeeds));
    output.println("Their scenarios, histories and reports are in " + options.getOutputDirectory());
    return 1;
  }
}
