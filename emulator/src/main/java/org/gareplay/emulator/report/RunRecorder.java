package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.emulator.check.HistoryChecker;
import org.gareplay.emulator.check.Promise;
import org.gareplay.emulator.check.Verdict;
import org.gareplay.emulator.check.Violation;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.history.HistoryWriter;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;

/**
 * Writes, checks and scores the events of one run in a single pass, and then writes its reports.
 * Not thread-safe.
 */
public final class RunRecorder implements Consumer<HistoryEvent>, Closeable {
  public static final String HISTORY_FILE_NAME = "history.jsonl";
  public static final String PAGE_FILE_NAME = "report.html";
  public static final String PHONES_FILE_NAME = "phones.csv";
  public static final String TRACE_FILE_NAME = "transmissions.csv";
  private static final int REPORT_VERSION = 1;

  private final Scenario scenario;
  private final Venue venue;
  private final Path outputDirectory;
  private final HistoryWriter writer;
  private final HistoryChecker checker = new HistoryChecker();
  private final LiveScorer liveScorer;
  private final List<Scorer> scorers;
  private final FaultTimeline faults = new FaultTimeline();
  private final DemandCounter demand;
  private long lastEventUs;

  private RunRecorder(Scenario scenario, Path outputDirectory, HistoryWriter writer) {
    this.scenario = scenario;
    this.venue = scenario.drawVenue();
    this.outputDirectory = outputDirectory;
    this.writer = writer;
    this.demand = new DemandCounter(venue);
    this.liveScorer = new LiveScorer(scenario);
    this.scorers =
        List.of(
            liveScorer,
            new PublicationScorer(),
            new FailoverScorer(),
            new RequestScorer(),
            new SwitchScorer());
  }

  /** Deletes the results of an earlier run, so that they cannot pass for those of a new one. */
  public static void deleteResults(Path outputDirectory) throws IOException {
    for (String name :
        List.of(
            Report.FILE_NAME,
            PAGE_FILE_NAME,
            HISTORY_FILE_NAME,
            PHONES_FILE_NAME,
            TRACE_FILE_NAME)) {
      Files.deleteIfExists(outputDirectory.resolve(name));
    }
  }

  /** Starts a history in {@code outputDirectory}, replacing the results of an earlier run. */
  public static RunRecorder create(Scenario scenario, Path outputDirectory) throws IOException {
    if (!Files.isDirectory(outputDirectory)) {
      Files.createDirectories(outputDirectory);
    }
    deleteResults(outputDirectory);
    HistoryWriter writer =
        new HistoryWriter(Files.newOutputStream(outputDirectory.resolve(HISTORY_FILE_NAME)));
    RunRecorder recorder = new RunRecorder(scenario, outputDirectory, writer);
    recorder.accept(
        new RunStarted(
            0,
            scenario.getPhoneCount(),
            scenario.playoutDelayMs(),
            Math.round(scenario.warmupS() * 1e6)));
    return recorder;
  }

  /** Records the next event. Times must not decrease; see {@link ReorderBuffer}. */
  @Override
  public void accept(HistoryEvent event) {
    if (event.timeUs() < lastEventUs) {
      throw new IllegalStateException(
          event + " is earlier than the previous event at " + lastEventUs + " us");
    }
    lastEventUs = event.timeUs();
    writer.accept(event);
    checker.accept(event);
    demand.accept(event);
    faults.accept(event);
    for (Scorer scorer : scorers) {
      scorer.accept(event);
    }
  }

  /** Completes the history and writes {@code report.json} and {@code report.html}. */
  public Report finishRun(Measurements measurements) throws IOException {
    long endUs = Math.max(lastEventUs, Math.round(scenario.durationS() * 1e6));
    accept(new RunEnded(endUs));
    writer.close();

    ObjectNode report = Json.MAPPER.createObjectNode();
    report.put("phone_count", scenario.getPhoneCount());
    scorers.forEach(scorer -> scorer.writeScores(endUs, report));
    MeasurementScorer measurementScorer =
        new MeasurementScorer(scenario, venue, demand, measurements);
    measurementScorer.writeScores(report);
    new TreeMap<>(measurements.extras())
        .forEach((key, value) -> report.putIfAbsent(key, Json.MAPPER.valueToTree(value)));
    writeVerdict(checker.finishCheck(), report);
    measurements.warnings().forEach(report.putArray("warnings")::add);
    writeRunDescription(measurements.run(), report.putObject("run"));
    ObjectNode series = report.putObject("series");
    liveScorer.writeSeries(series);
    measurementScorer.writeSeries(series);
    faults.writeSeries(series);

    Files.writeString(outputDirectory.resolve(Report.FILE_NAME), report.toPrettyString() + "\n");
    writePage(report);
    return new Report(report);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private static void writeVerdict(Verdict verdict, ObjectNode report) {
    report.put(
        "violation_count", Stream.of(Promise.values()).mapToLong(verdict::getViolationCount).sum());
    ObjectNode counts = report.putObject("violation_counts");
    for (Promise promise : Promise.values()) {
      counts.put(promise.getJsonName(), verdict.getViolationCount(promise));
    }
    verdict.getFindings().forEach(report.putArray("findings")::add);
    ArrayNode violations = report.putArray("violations");
    for (Violation violation : verdict.getViolations()) {
      violations
          .addObject()
          .put("promise", violation.promise().getJsonName())
          .put("t_ms", violation.timeUs() / 1e3)
          .put("message", violation.message());
    }
  }

  private void writeRunDescription(Measurements.Run run, ObjectNode description)
      throws IOException {
    description
        .put("report_version", REPORT_VERSION)
        .put("driver", run.driver())
        .put("protocol", scenario.protocol().getJsonName())
        .put("seed", scenario.seed())
        .put("duration_s", scenario.durationS())
        .put("warmup_s", scenario.warmupS())
        .put("cluster_count", scenario.getClusterCount())
        .put("width_mhz", scenario.radio().widthMhz());
    description.set("scenario", Json.MAPPER.readTree(scenario.json()));
  }

  private void writePage(ObjectNode report) throws IOException {
    ObjectNode page = Json.MAPPER.createObjectNode();
    page.set("report", report);
    Report figures = new Report(report);
    ObjectNode texts = page.putObject("figures");
    figures.getRelevantKeys().forEach(key -> texts.put(key, figures.formatFigure(key)));
    ArrayNode seats = page.putArray("seats");
    for (int phone = 0; phone < venue.phones().size(); phone++) {
      Venue.Seat seat = venue.phones().get(phone);
      ArrayNode row =
          seats
              .addArray()
              .add(Math.rint(seat.xM() * 100) / 100)
              .add(Math.rint(seat.yM() * 100) / 100)
              .add(seat.cluster());
      liveScorer.getPhoneCounts(phone).appendCounts(row);
      row.add(faults.getPhoneMarks(phone));
    }
    HtmlPage.writePage(outputDirectory.resolve(PAGE_FILE_NAME), PAGE_FILE_NAME, page);
  }
}
