package org.gareplay.server.origin.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.PublisherReport;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.replication.ReplicatedLog;

/** Keeps each spool's number of withheld segments in the log, so that it outlasts its publisher. */
final class WithheldReports {
  /** Bounds the size of the status. Further spools are recorded once others are resolved. */
  private static final int MAX_SPOOL_COUNT = 256;

  /** A proposal that is not applied within this time was lost, and the next report repeats it. */
  private static final long PROPOSAL_TIMEOUT_MS = 5000;

  private final ReplicatedLog log;
  private final MatchTimeService time;
  private final EntryWriter entries;
  private final Map<String, WithheldSegments> recordsBySpool = new LinkedHashMap<>();

  /** One proposal is pending at a time, until this match time. */
  private long pendingUntilMs;

  WithheldReports(ReplicatedLog log, MatchTimeService time, EntryWriter entries) {
    this.log = log;
    this.time = time;
    this.entries = entries;
  }

  /** Returns whether the log holds the count of {@code report}; if not, starts to make it so. */
  boolean recordReport(String stream, PublisherReport report) {
    if (time.getNowMs() < pendingUntilMs) {
      return false;
    }
    WithheldSegments recorded = recordsBySpool.get(report.spoolLocation());
    if (report.withheldCount() == (recorded == null ? 0 : recorded.segmentCount())) {
      return true;
    }
    if ((recorded != null || recordsBySpool.size() < MAX_SPOOL_COUNT)
        && log.findSpaceProblem(true) == null) {
      pendingUntilMs = time.getNowMs() + PROPOSAL_TIMEOUT_MS;
      entries.proposeWithheldCount(
          new WithheldSegments(stream, report.spoolLocation(), report.withheldCount()));
    }
    return false;
  }

  void applyCount(WithheldSegments withheld) {
    pendingUntilMs = 0;
    if (withheld.segmentCount() == 0) {
      recordsBySpool.remove(withheld.spool());
    } else {
      recordsBySpool.put(withheld.spool(), withheld);
    }
  }

  List<WithheldSegments> listRecords() {
    return List.copyOf(recordsBySpool.values());
  }
}
