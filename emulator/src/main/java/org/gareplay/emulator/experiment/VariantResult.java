package org.gareplay.emulator.experiment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.TextTable;

/**
 * The runs of one variant.
 *
 * @param failedSeeds the seeds that broke a promise or missed a requirement
 */
public record VariantResult(String label, Map<Long, Report> reportsBySeed, List<Long> failedSeeds) {
  /** Formats the lowest and the highest value of a figure over all seeds; null is the highest. */
  public String formatRange(String key) {
    Comparator<Report> order = Comparator.comparingDouble(report -> report.getNumber(key));
    String lowest = Collections.min(reportsBySeed.values(), order).formatFigure(key);
    String highest = Collections.max(reportsBySeed.values(), order).formatFigure(key);
    return lowest.equals(highest) ? lowest : lowest + ".." + highest;
  }

  /** Returns a table with one row per variant and one column per key. */
  public static String formatTable(List<VariantResult> results, List<String> keys) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(Stream.concat(Stream.of("", "passed"), keys.stream()).toList());
    for (VariantResult result : results) {
      int runCount = result.reportsBySeed.size();
      String passed = (runCount - result.failedSeeds.size()) + "/" + runCount;
      rows.add(
          Stream.concat(Stream.of(result.label, passed), keys.stream().map(result::formatRange))
              .toList());
    }
    return TextTable.formatRows(rows);
  }
}
