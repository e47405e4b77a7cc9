package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.emulator.experiment.LimitSearch;
import org.gareplay.emulator.experiment.Sweep;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "search",
    description = "Finds, by bisection, the hardest value of a setting that passes on every seed.")
final class SearchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ExperimentOptions options;

  @Parameters(paramLabel = "SCENARIO", description = "Scenario file (JSON).")
  private Path file;

  @Option(
      names = "--path",
      required = true,
      paramLabel = "PATH",
      description = "The setting, for example streams.0.mbps.")
  private String path;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "NUMBER",
      description = "The easiest value.")
  private BigDecimal from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "NUMBER",
      description = "The hardest value; it may be below --from.")
  private BigDecimal to;

  @Option(names = "--step", required = true, paramLabel = "NUMBER", description = "The resolution.")
  private BigDecimal step;

  @Option(
      names = "--require",
      paramLabel = "CONDITION",
      defaultValue = "full_share>=0.999",
      description = "What a run must meet besides the promises (default: ${DEFAULT-VALUE}).")
  private List<String> requirements;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Sweep sweep = options.createSweep(requirements, spec.commandLine().getErr());
    LimitSearch.Result result =
        new LimitSearch(path, from, to, step).findLimit(sweep, options.readVariant(file));
    PrintWriter output = spec.commandLine().getOut();
    output.println(options.formatTable(result.trials()));
    output.println(
        result.limit() == null ? "No value passed." : "Limit: " + path + "=" + result.limit());
    return result.limit() == null ? 1 : 0;
  }
}
