package org.gareplay.server.origin.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.PublisherReport;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Keeps each spool's number of withheld segments in the log, so that it outlasts its publisher. */
final class WithheldReports {
  /** Bounds the size of the status. Further spools are recorded once others are resolved. */
  private static final int MAX_SPOOL_COUNT = 256;

  /** A proposal that is not applied within this time was lost, and the next report repeats it. */
  private static final long PROPOSAL_TIMEOUT_MS = 5000;

  /** The containers of several cameras can have one location. */
  private record SpoolId(String stream, String location) {}

  private final ReplicatedLog log;
  private final MatchTimeService time;
  private final EntryWriter entries;
  private final Map<SpoolId, WithheldSegments> recordsBySpool = new LinkedHashMap<>();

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
    WithheldSegments recorded =
        report.forgetting()
            ? findRecord(report.spoolLocation())
            : recordsBySpool.get(new SpoolId(stream, report.spoolLocation()));
    if (report.withheldCount() == (recorded == null ? 0 : recorded.segmentCount())) {
      return true;
    }
    if ((recorded != null || recordsBySpool.size() < MAX_SPOOL_COUNT)
        && log.findSpaceProblem(true) == null) {
      pendingUntilMs = time.getNowMs() + PROPOSAL_TIMEOUT_MS;
      entries.proposeWithheldCount(
          new WithheldSegments(
              recorded == null ? stream : recorded.stream(),
              report.spoolLocation(),
              report.withheldCount()));
    }
    return false;
  }

  void applyCount(WithheldSegments withheld) {
    pendingUntilMs = 0;
    SpoolId id = new SpoolId(withheld.stream(), withheld.spool());
    if (withheld.segmentCount() > 0) {
      recordsBySpool.put(id, withheld);
    } else if (recordsBySpool.remove(id) == null) {
      // Earlier releases cleared a count under the name of any stream.
      recordsBySpool.keySet().removeIf(other -> other.location.equals(id.location));
    }
  }

  private @Nullable WithheldSegments findRecord(String location) {
    return recordsBySpool.values().stream()
        .filter(segments -> segments.spool().equals(location))
        .findFirst()
        .orElse(null);
  }

  List<WithheldSegments> listRecords() {
    return List.copyOf(recordsBySpool.values());
  }
}
