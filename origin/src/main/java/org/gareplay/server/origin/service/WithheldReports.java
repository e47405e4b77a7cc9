package org.gareplay.server.origin.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.PublisherReport;

/** The latest report of each spool that holds withheld segments. */
final class WithheldReports {
  /** Bounds the memory and the size of the status; the oldest report is dropped first. */
  private static final int MAX_SPOOL_COUNT = 256;

  private final Map<String, IngestStatus.WithheldSegments> reportsByLocation =
      new LinkedHashMap<>();

  void updateReport(String stream, PublisherReport report) {
    String location = report.spoolLocation();
    if (report.withheldCount() == 0) {
      reportsByLocation.remove(location);
      return;
    }
    reportsByLocation.put(
        location, new IngestStatus.WithheldSegments(stream, location, report.withheldCount()));
    if (reportsByLocation.size() > MAX_SPOOL_COUNT) {
      reportsByLocation.remove(reportsByLocation.keySet().iterator().next());
    }
  }

  List<IngestStatus.WithheldSegments> listReports() {
    return List.copyOf(reportsByLocation.values());
  }
}
