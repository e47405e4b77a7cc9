package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.gareplay.emulator.report.Comparison;
import org.gareplay.emulator.report.Report;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "compare", description = "Shows finished runs side by side.")
final class CompareCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "RUN",
      description = "The output directory of a run, or its report.json.")
  private List<Path> runs;

  @Option(names = "--html", paramLabel = "FILE", description = "Also writes a page with charts.")
  private @Nullable Path page;

  @Override
  public Integer call() throws IOException {
    if (page != null && !page.toString().matches("(?i).*\\.html?")) {
      throw new IllegalArgumentException(
          "--html: expected a file name that ends in .html, got " + page);
    }
    Map<String, Report> reportsByLabel = new LinkedHashMap<>();
    for (Path run : runs) {
      reportsByLabel.put(run.toString(), Report.readFile(run));
    }
    Comparison comparison = new Comparison(reportsByLabel);
    spec.commandLine().getOut().println(comparison.formatTable());
    if (page != null) {
      comparison.writePage(page);
    }
    return 0;
  }
}
