package org.gareplay.protocol.phone.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage.LatePlayback;
import org.jspecify.annotations.Nullable;

/** Keeps a phone's playback reports until an edge confirms that it has counted them. */
final class PlaybackBacklog {
  /** Edges do not know what another has counted, so this outlasts any queue on the tower. */
  private static final long CONFIRMATION_TIMEOUT_US = 15_000_000;

  /** Twelve hours of reports that are 7.5 s apart. */
  private static final int MAX_REPORT_COUNT = 5760;

  private static final class PendingReport {
    final LatePlayback.Entry entry;
    long sentAtUs;

    PendingReport(LatePlayback.Entry entry) {
      this.entry = entry;
      sentAtUs = entry.reportedAtUs();
    }
  }

  private final Deque<PendingReport> pendingReports = new ArrayDeque<>(1);
  private int previousStreamId;

  /** Adds the {@code report} of the status of {@code nowUs}, even if that could not be sent. */
  void addReport(long nowUs, long matchId, PlaybackReport report) {
    if (report.hasOutcomes() && pendingReports.size() < MAX_REPORT_COUNT) {
      pendingReports.add(
          new PendingReport(
              new LatePlayback.Entry(
                  nowUs, matchId, report.assignToPlayedStream(previousStreamId))));
    }
    previousStreamId = report.streamId();
  }

  /** Removes the reports that {@code reply} confirms. */
  void confirmReports(DownlinkMessage.TimeReply reply) {
    pendingReports.removeIf(pending -> pending.sentAtUs == reply.requestSentAtUs());
  }

  /** Returns the oldest reports whose confirmation is overdue, and restarts their timeout. */
  @Nullable LatePlayback takeOverdueReports(long nowUs) {
    List<LatePlayback.Entry> entries = new ArrayList<>();
    for (PendingReport pending : pendingReports) {
      if (nowUs - pending.sentAtUs < CONFIRMATION_TIMEOUT_US
          || entries.size() == LatePlayback.MAX_ENTRY_COUNT) {
        break;
      }
      pending.sentAtUs = nowUs;
      entries.add(pending.entry);
    }
    return entries.isEmpty() ? null : new LatePlayback(nowUs, entries);
  }
}
