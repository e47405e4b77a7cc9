package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.emulator.json.Json;

/** Shows the reports of several runs side by side, in the order of {@code reportsByLabel}. */
public record Comparison(Map<String, Report> reportsByLabel) {
  /** Returns a table with one row per figure and one column per run, and the runs' warnings. */
  public String formatTable() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(Stream.concat(Stream.of(""), reportsByLabel.keySet().stream()).toList());
    rows.add(
        Stream.concat(
                Stream.of("protocol"), reportsByLabel.values().stream().map(Report::getProtocol))
            .toList());
    for (String key : getKeys()) {
      rows.add(
          Stream.concat(
                  Stream.of(key),
                  reportsByLabel.values().stream().map(report -> report.formatFigure(key)))
              .toList());
    }
    StringBuilder text = new StringBuilder(TextTable.formatRows(rows));
    reportsByLabel.forEach(
        (label, report) ->
            report
                .json()
                .path("warnings")
                .forEach(warning -> text.append("\nwarning: " + label + ": " + warning.asText())));
    return text.toString();
  }

  public void writePage(Path file) throws IOException {
    List<String> keys = getKeys();
    ObjectNode page = Json.MAPPER.createObjectNode();
    keys.forEach(page.putArray("keys")::add);
    ArrayNode runs = page.putArray("runs");
    reportsByLabel.forEach(
        (label, report) -> {
          ObjectNode run =
              runs.addObject()
                  .put("label", label)
                  .put("protocol", report.getProtocol())
                  .set("report", report.json());
          keys.stream().map(report::formatFigure).forEachOrdered(run.putArray("texts")::add);
        });
    HtmlPage.writePage(file, "compare.html", page);
  }

  private List<String> getKeys() {
    return reportsByLabel.values().stream()
        .flatMap(report -> report.getRelevantKeys().stream())
        .distinct()
        .toList();
  }
}
