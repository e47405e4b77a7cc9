package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.json.Json;
import org.gareplay.media.StreamFormat;

/** The content of a {@code report.json}. */
public record Report(JsonNode json) {
  public static final String FILE_NAME = "report.json";
  public static final String LOST_PROCESS_COUNT_KEY = "lost_process_count";

  private static final String UNSAMPLED_KEY = "unsampled_keys";
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_SUMMARY_VIOLATION_COUNT = 5;

  /** A summary omits the keys with each prefix if the corresponding count is zero. */
  private static final Map<String, String> COUNT_KEYS_BY_PREFIX =
      Map.of(
          "clip_",
          "clip_request_count",
          "recover",
          "recovery_request_count",
          "switch_",
          "switch_count",
          "failover_",
          "failover_count",
          "withhold_",
          "withhold_count");

  /** Reads a report file, or the report in a run's output directory. */
  public static Report readFile(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
    JsonNode json = Json.readFile(file, MAX_FILE_BYTES);
    if (!json.path("violations").isArray()) {
      throw new IllegalArgumentException(file + ": expected a report with a violations list");
    }
    return new Report(json);
  }

  /** Records that the duration {@code key} has no samples, as opposed to being infinite or 0. */
  static void markUnsampled(ObjectNode report, String key) {
    report.withArrayProperty(UNSAMPLED_KEY).add(key);
  }

  /** Returns 1 if a promise broke, 2 if the run ended without one of its processes, otherwise 0. */
  public int getExitCode() {
    if (!json.path("violations").isEmpty()) {
      return 1;
    }
    return json.path("real_time").path(LOST_PROCESS_COUNT_KEY).asInt() > 0 ? 2 : 0;
  }

  public String getProtocol() {
    return json.path("run").path("protocol").asText("-");
  }

  /** Returns a figure. For null it returns NaN, which satisfies no bound. */
  public double getNumber(String key) {
    if (!isFigure(json.path(key))) {
      throw new IllegalArgumentException(
          "unknown report key \"" + key + "\", expected one of " + getFigureKeys());
    }
    return json.path(key).asDouble(Double.NaN);
  }

  /** Returns the full share of the segments whose capture ends 2 s or more after {@code startS}. */
  public double getFullShareFrom(double startS) {
    return getShareFrom(startS, false);
  }

  /** Returns the motion share of the same segments as {@link #getFullShareFrom}. */
  public double getMotionShareFrom(double startS) {
    return getShareFrom(startS, true);
  }

  /** Returns the keys of the figures, without those of features that the run did not exercise. */
  public List<String> getRelevantKeys() {
    return getFigureKeys().stream()
        .filter(
            key ->
                COUNT_KEYS_BY_PREFIX.entrySet().stream()
                    .noneMatch(
                        entry ->
                            key.startsWith(entry.getKey())
                                && json.path(entry.getValue()).asLong() == 0))
        .toList();
  }

  /** Formats a figure for a table. A share below 1 is never rounded up to 1. */
  public String formatFigure(String key) {
    if (json.path(UNSAMPLED_KEY).valueStream().map(JsonNode::asText).anyMatch(key::equals)) {
      return "n/a";
    }
    JsonNode value = json.path(key);
    if (!value.isFloatingPointNumber() || !Double.isFinite(value.doubleValue())) {
      return isFigure(value) ? value.asText() : "-";
    }
    BigDecimal number = value.decimalValue();
    return (key.endsWith("_share")
            ? number.setScale(5, RoundingMode.DOWN)
            : number.round(new MathContext(4)))
        .stripTrailingZeros()
        .toPlainString();
  }

  /** Returns the listed violations, one line each. */
  public List<String> formatViolations() {
    return json.path("violations")
        .valueStream()
        .map(
            violation ->
                violation.path("promise").asText()
                    + " at "
                    + violation.path("t_ms").asLong()
                    + " ms: "
                    + violation.path("message").asText())
        .toList();
  }

  /** Returns the figures, warnings and first violations as lines for a terminal. */
  public String formatSummary() {
    List<String> lines = new ArrayList<>();
    lines.add(
        TextTable.formatRows(
            getRelevantKeys().stream().map(key -> List.of(key, formatFigure(key))).toList()));
    json.path("warnings").forEach(warning -> lines.add("warning: " + warning.asText()));
    formatViolations().stream()
        .limit(MAX_SUMMARY_VIOLATION_COUNT)
        .forEach(violation -> lines.add("violation: " + violation));
    lines.add(
        switch (getExitCode()) {
          case 0 -> "All promises held.";
          case 1 -> "A promise was broken.";
          default -> "The run is incomplete: a process was lost, and did not return.";
        });
    json.path("findings").forEach(finding -> lines.add(finding.asText()));
    return String.join("\n", lines);
  }

  private double getShareFrom(double startS, boolean includesReduced) {
    long playedCount = 0;
    long scoredCount = 0;
    for (JsonNode row : json.path("series").path("outcomes")) {
      if (row.path(0).asDouble() - StreamFormat.MAX_SEGMENT_MS / 1e3 >= startS) {
        playedCount += row.path(1).asLong() + (includesReduced ? row.path(4).asLong() : 0);
        scoredCount += row.valueStream().skip(1).mapToLong(JsonNode::asLong).sum();
      }
    }
    return Ratios.divideOrDefault(playedCount, scoredCount, Double.NaN);
  }

  private List<String> getFigureKeys() {
    return json.propertyStream()
        .filter(entry -> isFigure(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isFigure(JsonNode value) {
    return value.isNumber() || value.isNull();
  }
}
