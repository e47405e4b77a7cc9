package org.gareplay.server.dashboard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.edge.EdgeReport;
import org.jspecify.annotations.Nullable;

/** Turns the cumulative counters in one edge's recent reports into rates. */
final class EdgeWindow {
  /** A whole number of segments, so that key frames do not make the rate oscillate. */
  private static final int RATE_REPORT_COUNT = 4;

  /** Members report their outcomes about every 10 s. */
  private static final int OUTCOME_REPORT_COUNT = 15;

  /**
   * The current state of one seat block.
   *
   * @param outcomeCounts the outcomes that its phones reported within the window
   */
  record BlockView(
      int block,
      int phoneCount,
      int headCount,
      int rateMbps,
      double airtimeDemand,
      OutcomeCounts outcomeCounts) {}

  private final List<EdgeReport> reports = new ArrayList<>();

  /** Adds this second's report. A missing report or a restart of the edge empties the window. */
  void addReport(@Nullable EdgeReport report) {
    if (report == null
        || (!reports.isEmpty() && getDownlinkBytes(report) < getDownlinkBytes(getReport(0)))) {
      reports.clear();
    }
    if (report != null) {
      reports.add(report);
    }
    if (reports.size() > OUTCOME_REPORT_COUNT + 1) {
      reports.remove(0);
    }
  }

  double getTowerMbps() {
    if (reports.isEmpty()) {
      return 0;
    }
    EdgeReport start = getReport(RATE_REPORT_COUNT);
    EdgeReport end = getReport(0);
    return 8e-3
        * (getDownlinkBytes(end) - getDownlinkBytes(start))
        / Math.max(1, end.timeMs() - start.timeMs());
  }

  double getUnicastMbps() {
    return reports.isEmpty() ? 0 : getReport(0).status().unicastMbps();
  }

  List<BlockView> listBlocks() {
    if (reports.isEmpty()) {
      return List.of();
    }
    Map<Integer, OutcomeCounts> startCounts = new HashMap<>();
    getReport(OUTCOME_REPORT_COUNT)
        .status()
        .clusters()
        .forEach(
            cluster ->
                startCounts.put(cluster.block(), OutcomeCounts.fromMap(cluster.outcomeCounts())));
    return getReport(0).status().clusters().stream()
        .map(
            cluster ->
                new BlockView(
                    cluster.block(),
                    cluster.phoneCount(),
                    cluster.headPhoneIds().size(),
                    cluster.rateMbps(),
                    cluster.airtimeDemand(),
                    OutcomeCounts.fromMap(cluster.outcomeCounts())
                        .countSince(startCounts.getOrDefault(cluster.block(), OutcomeCounts.ZERO))))
        .toList();
  }

  /** Returns the report {@code age} polls before the latest, or the oldest one. */
  private EdgeReport getReport(int age) {
    return reports.get(Math.max(0, reports.size() - 1 - age));
  }

  private static long getDownlinkBytes(EdgeReport report) {
    return report.status().counters().getOrDefault("downlink_bytes", 0L);
  }
}
