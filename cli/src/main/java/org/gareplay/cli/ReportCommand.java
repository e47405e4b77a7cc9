package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gareplay.server.dashboard.report.MatchReport;
import org.gareplay.server.dashboard.report.ReportClient;
import org.gareplay.server.dashboard.report.ReportFormat;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.StagedPath;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "report",
    description = "Write the match report as HTML, JSON and CSV. Exits with 1 if data is missing.")
final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "New or empty output directory.")
  private Path outputDirectory;

  @Option(
      names = "--match",
      paramLabel = "ID",
      description = "An earlier match, as a report lists it (default: the latest).")
  private @Nullable String match;

  @Override
  public Integer call() throws IOException {
    ReportClient client = new ReportClient(deployment.readVenue(), deployment.getKeys());
    MatchReport report;
    try (StagedPath staged = StagedPath.replaceEmptyDirectory(outputDirectory)) {
      report = client.fetchReport(match);
      Files.createDirectory(staged.getPath());
      for (ReportFormat format : ReportFormat.values()) {
        Path file = staged.getPath().resolve(format.getFileName());
        Directories.syncPath(Files.write(file, format.formatReport(report)));
      }
      staged.commitContent();
    }
    PrintWriter out = spec.commandLine().getOut();
    Path page = outputDirectory.resolve(ReportFormat.HTML.getFileName());
    out.println("Match " + report.match() + ": " + page);
    if (!report.otherMatches().isEmpty()) {
      out.println("Other matches, latest first: " + String.join(", ", report.otherMatches()));
    }
    report.missing().forEach(line -> out.println("Missing: " + line));
    return report.missing().isEmpty() ? 0 : 1;
  }
}
