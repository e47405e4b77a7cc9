package org.gareplay.protocol.edge.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.PlaybackReport;
import org.jspecify.annotations.Nullable;

/** Counts, for each live stream, what the origin published and what its viewers report. */
public final class PlaybackLedger {
  /** A phone reports its outcomes at least every 10 s; the rest allows for a slow uplink. */
  public static final int REPORT_TIMEOUT_MS = 15_000;

  /** Covers the status window, whose oldest sample can precede it by a second. */
  private static final int FROZEN_WINDOW_MS = REPORT_TIMEOUT_MS + 2000;

  /** The ledger's state for one enrolled phone, which the phone's session holds. */
  public static final class Viewer {
    private final int phoneId;
    private @Nullable Account account;

    /** {@link Account#publishedMs} when the phone subscribed or last reported an outcome. */
    private long confirmedMs;

    /** The published segments that preceded the subscription or have a reported outcome. */
    private long settledCount;

    private final Deque<ReportedOutcome> recentOutcomes = new ArrayDeque<>(2);

    public Viewer(int phoneId) {
      this.phoneId = phoneId;
    }

    /** Adds the shares of the phone's recent outcomes, which sum to 1 however many it reported. */
    public void addRecentShares(Map<Outcome, Double> viewerCounts) {
      expireOutcomes();
      double totalCount = 0;
      for (ReportedOutcome reported : recentOutcomes) {
        totalCount += reported.count();
      }
      for (ReportedOutcome reported : recentOutcomes) {
        viewerCounts.merge(reported.outcome(), reported.count() / totalCount, Double::sum);
      }
    }

    private void expireOutcomes() {
      long minMs = account == null ? Long.MAX_VALUE : account.publishedMs - REPORT_TIMEOUT_MS;
      recentOutcomes.removeIf(reported -> reported.publishedMs() < minMs);
    }
  }

  private record ReportedOutcome(long publishedMs, Outcome outcome, int count) {}

  private record FrozenReport(long publishedMs, int phoneId, long count) {}

  private static final class Account {
    final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);
    @Nullable Manifest latestManifest;
    long publishedAtMs;
    long publishedCount;
    long playedKbpsSum;
    int maxSegmentBytes;
    int segmentMs;

    /** The summed duration of the published segments; it stands still during a camera pause. */
    long publishedMs;

    /** The recent outcomes without moving video, which outlast their phone's subscription. */
    final Deque<FrozenReport> frozenReports = new ArrayDeque<>();

    void expireFrozenReports() {
      while (!frozenReports.isEmpty()
          && frozenReports.getFirst().publishedMs() < publishedMs - FROZEN_WINDOW_MS) {
        frozenReports.removeFirst();
      }
    }

    double computeWorstViewerShare() {
      Map<Integer, Long> countsByPhoneId = new HashMap<>();
      long totalCount = 0;
      long maxCount = 0;
      for (FrozenReport report : frozenReports) {
        totalCount += report.count();
        maxCount =
            Math.max(maxCount, countsByPhoneId.merge(report.phoneId(), report.count(), Long::sum));
      }
      return (double) maxCount / Math.max(1, totalCount);
    }
  }

  private final Map<Integer, Account> accountsByStreamId = new HashMap<>();
  private Directory directory = Directory.EMPTY;

  /** Notes a directory or a live manifest. Other records and repetitions have no effect. */
  public void addRecord(SignedRecord record) {
    if (record.getBody() instanceof Directory update && update.version() > directory.version()) {
      directory = update;
      accountsByStreamId.keySet().removeIf(streamId -> update.getRank(streamId) < 0);
      for (Directory.Entry stream : update.streams()) {
        accountsByStreamId.computeIfAbsent(stream.streamId(), streamId -> new Account()).segmentMs =
            stream.format().segmentMs();
      }
    } else if (record.getBody() instanceof Manifest manifest) {
      Account account = accountsByStreamId.get(manifest.segment().streamId());
      if (account == null) {
        return;
      }
      account.maxSegmentBytes =
          Math.max(
              account.maxSegmentBytes,
              manifest.generations().stream().mapToInt(GenerationInfo::length).sum());
      if (account.latestManifest == null
          || manifest.segment().number() > account.latestManifest.segment().number()) {
        account.latestManifest = manifest;
        account.publishedAtMs = record.getSignedAtMs();
        account.publishedCount++;
        account.publishedMs += manifest.durationMs();
        account.expireFrozenReports();
      }
    }
  }

  /**
   * Adds a phone's report. A phone reports as soon as it switches streams, so the outcomes belong
   * to the stream of its previous report.
   */
  public void addReport(Viewer viewer, PlaybackReport report) {
    Account played = viewer.account;
    if (played != null) {
      addOutcomes(viewer, played, report);
    }
    Account watched = accountsByStreamId.get(report.streamId());
    viewer.account = watched;
    if (watched != null && !watched.equals(played)) {
      viewer.settledCount = watched.publishedCount;
      viewer.confirmedMs = watched.publishedMs;
      viewer.recentOutcomes.clear();
    }
  }

  /**
   * Phones are untrusted: each gets one outcome per published segment, the worst ones first, and
   * none for a segment whose report is overdue.
   */
  private void addOutcomes(Viewer viewer, Account account, PlaybackReport report) {
    int maxPendingCount = (directory.playoutDelayMs() + REPORT_TIMEOUT_MS) / account.segmentMs + 1;
    viewer.settledCount = Math.max(viewer.settledCount, account.publishedCount - maxPendingCount);
    Outcome[] outcomes = Outcome.values();
    List<Integer> counts = report.outcomeCounts();
    long reportedWholeCount = 0;
    long acceptedWholeCount = 0;
    for (int index = Math.min(outcomes.length, counts.size()) - 1; index >= 0; index--) {
      long count = Math.min(counts.get(index), account.publishedCount - viewer.settledCount);
      if (count > 0) {
        account.outcomeCounts.merge(outcomes[index], count, Long::sum);
        viewer.settledCount += count;
        viewer.confirmedMs = account.publishedMs;
        viewer.expireOutcomes();
        viewer.recentOutcomes.add(
            new ReportedOutcome(account.publishedMs, outcomes[index], (int) count));
      }
      if (outcomes[index].isWhole()) {
        reportedWholeCount += counts.get(index);
        acceptedWholeCount += count;
      } else if (count > 0) {
        account.frozenReports.add(new FrozenReport(account.publishedMs, viewer.phoneId, count));
      }
    }
    long meanBytes = Math.max(0, report.playedBytes()) / Math.max(1, reportedWholeCount);
    account.playedKbpsSum +=
        8 * acceptedWholeCount * Math.min(meanBytes, account.maxSegmentBytes) / account.segmentMs;
  }

  /** Returns the streams in rank order. {@code viewers} are those of all enrolled phones. */
  public List<EdgeStatus.Stream> listStreams(long nowUs, Collection<Viewer> viewers) {
    List<EdgeStatus.Stream> streams = new ArrayList<>();
    for (Directory.Entry entry : directory.streams()) {
      if (entry.isEndedFanCamera()) {
        continue;
      }
      Account account = Objects.requireNonNull(accountsByStreamId.get(entry.streamId()));
      long overdueBeforeMs = account.publishedMs - directory.playoutDelayMs() - REPORT_TIMEOUT_MS;
      int viewerCount = 0;
      int unreportedCount = 0;
      for (Viewer viewer : viewers) {
        if (account.equals(viewer.account)) {
          viewerCount++;
          unreportedCount += viewer.confirmedMs < overdueBeforeMs ? 1 : 0;
        }
      }
      Manifest latest = account.latestManifest;
      streams.add(
          new EdgeStatus.Stream(
              entry.name(),
              entry.stopped(),
              latest == null
                  ? null
                  : new EdgeStatus.LatestSegment(
                      nowUs / 1000 - account.publishedAtMs, latest.durationMs(), latest.last()),
              viewerCount,
              unreportedCount,
              new EnumMap<>(account.outcomeCounts),
              account.playedKbpsSum,
              account.computeWorstViewerShare()));
    }
    return streams;
  }
}
