package org.gareplay.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gareplay.emulator.check.HistoryChecker;
import org.gareplay.emulator.check.Promise;
import org.gareplay.emulator.check.Verdict;
import org.gareplay.emulator.history.HistoryReader;
import org.gareplay.emulator.report.RunRecorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Checks a history against the promises.")
final class CheckCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_COUNT_PER_PROMISE = 10;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "HISTORY",
      description = "A history.jsonl, or the output directory of a run.")
  private Path history;

  @Override
  public Integer call() throws IOException {
    Path file =
        Files.isDirectory(history) ? history.resolve(RunRecorder.HISTORY_FILE_NAME) : history;
    HistoryChecker checker = new HistoryChecker();
    long eventCount;
    try (InputStream input = Files.newInputStream(file)) {
      eventCount = HistoryReader.readEvents(input, checker);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    if (eventCount == 0) {
      throw new IllegalArgumentException(file + ": the history is empty");
    }
    Verdict verdict = checker.finishCheck();
    boolean held = verdict.getViolations().isEmpty();
    if (held && checker.isTruncated()) {
      throw new IllegalArgumentException(
          file
              + ": the history is truncated: run_ended is missing; its "
              + eventCount
              + " events break no promise");
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println("Checked " + eventCount + " events.");
    for (Promise promise : Promise.values()) {
      long count = verdict.getViolationCount(promise);
      output.println(
          promise.getJsonName() + (count == 0 ? ": held" : ": BROKEN, violations: " + count));
      verdict.getViolations().stream()
          .filter(violation -> violation.promise() == promise)
          .limit(MAX_PRINTED_COUNT_PER_PROMISE)
          .forEach(violation -> output.println("  " + violation));
    }
    verdict.getFindings().forEach(output::println);
    return held ? 0 : 1;
  }
}
