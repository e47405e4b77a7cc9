package org.gareplay.protocol.phone.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage.LatePlayback;
import org.jspecify.annotations.Nullable;

/** Keeps a phone's playback reports until an edge confirms that it has stored them. */
final class PlaybackBacklog {
  /** Twelve hours of reports that are 7.5 s apart. */
  private static final int MAX_REPORT_COUNT = 5760;

  private static final class PendingReport {
    LatePlayback.Entry entry;
    long sentAtUs;

    /** Whether an edge has counted the report, perhaps only in memory. */
    boolean counted;

    PendingReport(LatePlayback.Entry entry) {
      this.entry = entry;
      sentAtUs = entry.reportedAtUs();
    }
  }

  private final Deque<PendingReport> pendingReports = new ArrayDeque<>(1);

  /**
   * Adds the {@code report} of the status of {@code nowUs}, which may not have been {@code sent}.
   */
  void addReport(long nowUs, long matchId, boolean sent, PlaybackReport report) {
    if (!report.isEmpty() && pendingReports.size() < MAX_REPORT_COUNT) {
      pendingReports.add(new PendingReport(new LatePlayback.Entry(nowUs, matchId, sent, report)));
    }
  }

  /** Marks {@code report} if an edge must keep the ids of the reports that it has counted. */
  PlaybackReport markUnconfirmed(PlaybackReport report) {
    return pendingReports.stream().anyMatch(pending -> pending.entry.sentBefore())
        ? report.withEarlierUnconfirmed()
        : report;
  }

  /** Removes the reports of the request that was sent at {@code requestSentAtUs}. */
  void confirmReports(long requestSentAtUs) {
    pendingReports.removeIf(pending -> pending.sentAtUs == requestSentAtUs);
  }

  void markCounted(long requestSentAtUs) {
    pendingReports.forEach(pending -> pending.counted |= pending.sentAtUs == requestSentAtUs);
  }

  /** Returns the oldest reports whose confirmation is overdue, and restarts their timeout. */
  @Nullable LatePlayback takeOverdueReports(long nowUs, boolean includeCounted) {
    List<LatePlayback.Entry> entries = new ArrayList<>();
    for (PendingReport pending : pendingReports) {
      if (pending.counted && !includeCounted) {
        continue;
      }
      if (nowUs - pending.sentAtUs < PlaybackReport.CONFIRMATION_TIMEOUT_US
          || entries.size() == LatePlayback.MAX_ENTRY_COUNT) {
        break;
      }
      pending.sentAtUs = nowUs;
      LatePlayback.Entry entry = pending.entry;
      entries.add(entry);
      pending.entry =
          new LatePlayback.Entry(entry.reportedAtUs(), entry.matchId(), true, entry.report());
    }
    return entries.isEmpty() ? null : new LatePlayback(nowUs, entries);
  }
}
