package org.gareplay.protocol.edge.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage.LatePlayback;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Sums phones' playback reports by camera and block. Unlike {@link PlaybackLedger}, which judges
 * the present, it also counts late reports and the first report of a session.
 */
public final class AudienceCounter {
  /** One report can cover this time, because a phone that hears nothing gives its outcomes late. */
  private static final long MAX_BACKLOG_MS = 120_000;

  /** No match is longer. */
  private static final long MAX_LATE_AGE_MS = 12 * 3_600_000;

  /** A phone stops reporting when its answers fail, so at most a few follow one that it repeats. */
  private static final int REMEMBERED_REPORT_COUNT = 2 * LatePlayback.MAX_ENTRY_COUNT;

  /** The rate of regular reports. It bounds the ids that an untrusted phone makes the edge keep. */
  private static final double REPORTS_PER_SECOND = 1 / 7.5;

  /** The late reports of one sample. Phones repeat further ones. */
  private static final int MAX_LATE_COUNT_PER_SAMPLE = 8192;

  /** A phone counts for at most one play of a replay in this time. */
  private static final long MIN_PLAY_INTERVAL_MS = 1000;

  private record Replay(String key, String title) {}

  private static final class Camera {
    final CameraOutages outages;
    @Nullable Manifest latestManifest;
    long maxSegmentBytes;

    Camera(Directory.Entry entry) {
      outages = new CameraOutages(entry);
    }
  }

  /** Phones are untrusted: the time that one reports cannot overtake the time of the report. */
  private static final class Allowance {
    private long countedUntilMs;
    private long playedUntilMs;

    boolean takePlay(long timeMs) {
      playedUntilMs = Math.max(timeMs - MAX_BACKLOG_MS, playedUntilMs);
      boolean allowed = playedUntilMs + MIN_PLAY_INTERVAL_MS <= timeMs;
      playedUntilMs += allowed ? MIN_PLAY_INTERVAL_MS : 0;
      return allowed;
    }

    long takeWaitMs(long timeMs, long waitMs) {
      countedUntilMs = Math.max(timeMs - MAX_BACKLOG_MS, countedUntilMs);
      long allowedMs = Math.min(waitMs, Math.max(0, timeMs - countedUntilMs));
      countedUntilMs += allowedMs;
      return allowedMs;
    }

    /** Returns the durations of the {@code report} of {@code timeMs} that fit, by outcome. */
    long[] takeDurationsMs(long timeMs, long segmentMs, PlaybackReport report) {
      countedUntilMs = Math.max(timeMs - MAX_BACKLOG_MS, countedUntilMs);
      long[] durationsMs = new long[4];
      for (int index = 0; index < Math.min(4, report.outcomeCounts().size()); index++) {
        long allowedCount = Math.max(0, timeMs - countedUntilMs) / segmentMs;
        durationsMs[index] = segmentMs * Math.min(report.outcomeCounts().get(index), allowedCount);
        countedUntilMs += durationsMs[index];
      }
      return durationsMs;
    }
  }

  /** {@code sentAtUs} is the report's first transmission, on the phone's clock. */
  private record SentReport(long id, long sentAtUs, long receivedAtUs) {}

  private static final class Reporter {
    final Allowance allowance = new Allowance();
    final Allowance lateAllowance = new Allowance();
    private final long[] reportTimesUs = new long[REMEMBERED_REPORT_COUNT];
    private long reportCount;
    final WaitCounter waits = new WaitCounter();
    long presentUntilMs;

    /** The counted reports that the phone may repeat elsewhere, until its next status tells. */
    final List<SentReport> recentReports = new ArrayList<>(1);

    final TokenBucket repeatableAllowance = new TokenBucket();

    void addRecentReport(SentReport report) {
      if (recentReports.size() == REMEMBERED_REPORT_COUNT) {
        recentReports.remove(0);
      }
      recentReports.add(report);
    }

    boolean isDuplicate(long reportedAtUs) {
      return Arrays.stream(reportTimesUs)
          .limit(reportCount)
          .anyMatch(timeUs -> timeUs == reportedAtUs);
    }

    void addReportTime(long reportedAtUs) {
      reportTimesUs[(int) (reportCount++ % reportTimesUs.length)] = reportedAtUs;
    }
  }

  private record LateKey(long timeS, String camera, int block, long reportId) {}

  private final Map<Integer, Camera> camerasByStreamId = new HashMap<>();
  private final Map<Integer, Replay> replaysBySequence = new HashMap<>();
  private final Map<Integer, Reporter> reportersByPhoneId = new HashMap<>();
  private final Map<LateKey, Viewing> lateViewing = new HashMap<>();

  /** Since the previous sample, the counted reports that a phone may repeat to another edge. */
  private List<Long> repeatableReportIds = new ArrayList<>();

  private final PresenceCounter presence = new PresenceCounter();

  private final byte[] secret;
  private Directory directory = Directory.EMPTY;
  private Map<String, Map<Integer, Viewing>> viewing = new HashMap<>();
  private Map<String, String> titles = new HashMap<>();
  private long sampledTowerBytes;

  /**
   * All edges have the same {@code secret}, without which nobody can link a report to its phone.
   */
  public AudienceCounter(byte[] secret) {
    this.secret = secret;
  }

  /**
   * Notes a directory, a timeline, a clip or a live manifest. Other records and repetitions have no
   * effect.
   */
  public void addRecord(SignedRecord record) {
    if (record.getBody() instanceof Directory update && update.version() > directory.version()) {
      directory = update;
      for (Directory.Entry entry : update.streams()) {
        camerasByStreamId
            .computeIfAbsent(entry.streamId(), id -> new Camera(entry))
            .outages
            .setEntry(entry);
      }
    } else if (record.getBody() instanceof Timeline timeline) {
      for (Directory.Entry entry : directory.streams()) {
        Objects.requireNonNull(camerasByStreamId.get(entry.streamId()))
            .outages
            .addTimeline(timeline.timeMs());
      }
    } else if (record.getBody() instanceof ClipEntry clip) {
      replaysBySequence.put(
          clip.sequence(),
          clip.rank() == ClipEntry.Rank.FAN
              ? new Replay(
                  AudienceSample.REPLAY_PREFIX + AudienceSample.FAN_CAMERAS, "Fans' replays")
              : new Replay(AudienceSample.REPLAY_PREFIX + clip.name(), clip.title()));
    } else if (record.getBody() instanceof Manifest manifest) {
      Camera camera = camerasByStreamId.get(manifest.segment().streamId());
      if (camera == null) {
        return;
      }
      camera.maxSegmentBytes =
          Math.max(
              camera.maxSegmentBytes,
              manifest.generations().stream().mapToLong(GenerationInfo::length).sum());
      if (camera.latestManifest == null
          || manifest.segment().number() > camera.latestManifest.segment().number()) {
        camera.latestManifest = manifest;
        camera.outages.addManifest(manifest, record.getSignedAtMs());
      }
    }
  }

  /** Returns whether reports count. Before the first directory, their cameras are unknown. */
  public boolean isCounting() {
    return directory.matchId() != 0;
  }

  /** Adds the {@code report} of a status. */
  public void addReport(
      long nowUs, int phoneId, int block, long reportedAtUs, PlaybackReport report) {
    if (!isCounting()) {
      return;
    }
    long nowMs = nowUs / 1000;
    Reporter reporter = reportersByPhoneId.computeIfAbsent(phoneId, id -> new Reporter());
    settleReports(nowUs, reporter, reportedAtUs, report.earlierUnconfirmed());
    CameraOutages awaited = reporter.waits.findCamera(nowMs);
    Camera watched = camerasByStreamId.get(report.streamId());
    long waitMs = reporter.waits.takeWaitMs(nowMs, watched == null ? null : watched.outages);
    if (!report.isEmpty()) {
      reporter.addReportTime(reportedAtUs);
      Viewing added = takeViewing(nowMs, reporter.allowance, report);
      if (!added.isEmpty()) {
        reporter.addRecentReport(
            new SentReport(deriveReportId(phoneId, reportedAtUs), reportedAtUs, nowUs));
        addViewing(
            nowMs,
            reporter,
            getCameraName(report),
            block,
            reporter.waits.subtractWait(added, computeToleranceMs(nowMs, awaited)));
      }
    }
    // Outcomes of another camera show that the status of a switch was lost.
    if (awaited != null
        && waitMs > 0
        && (!report.hasOutcomes() || report.playedStreamId() == awaited.getEntry().streamId())) {
      addViewing(
          nowMs,
          reporter,
          registerCamera(awaited.getEntry()),
          block,
          Viewing.NONE.withSkippedMs(reporter.allowance.takeWaitMs(nowMs, waitMs)));
    }
  }

  /** Outcomes are whole segments, and continue for the playout delay after a camera stalls. */
  private long computeToleranceMs(long nowMs, @Nullable CameraOutages camera) {
    return camera == null
        ? 0
        : camera.getEntry().format().segmentMs()
            + (camera.isStalled(nowMs) ? directory.playoutDelayMs() : 0);
  }

  private void addViewing(long nowMs, Reporter reporter, String camera, int block, Viewing added) {
    viewing
        .computeIfAbsent(camera, key -> new HashMap<>())
        .merge(block, added, Viewing::addViewing);
    if (added.sumSubscribedMs() > 0) {
      reporter.presentUntilMs =
          presence.addReport(
              nowMs, reporter.presentUntilMs, camera, block, added.sumSubscribedMs());
    }
  }

  /** Returns whether the next sample has room for late reports. */
  public boolean canAddLateReports() {
    return lateViewing.size() < MAX_LATE_COUNT_PER_SAMPLE;
  }

  /** Adds the reports of this match that this edge has not counted, each at its original time. */
  public void addLateReports(long nowUs, int phoneId, int block, LatePlayback late) {
    Reporter reporter = reportersByPhoneId.computeIfAbsent(phoneId, id -> new Reporter());
    for (LatePlayback.Entry entry : late.entries()) {
      long ageMs = (late.sentAtUs() - entry.reportedAtUs()) / 1000;
      if (!isCounting()
          || ((entry.matchId() ^ directory.matchId()) & Directory.ORIGINAL_MATCH_MASK) != 0
          || ageMs < 0
          || ageMs > MAX_LATE_AGE_MS
          || reporter.isDuplicate(entry.reportedAtUs())) {
        continue;
      }
      reporter.addReportTime(entry.reportedAtUs());
      long timeMs = nowUs / 1000 - ageMs;
      Viewing added = takeViewing(timeMs, reporter.lateAllowance, entry.report());
      if (!added.isEmpty()) {
        long reportId = deriveReportId(phoneId, entry.reportedAtUs());
        if (!entry.sentBefore()) {
          reporter.addRecentReport(new SentReport(reportId, late.sentAtUs(), nowUs));
        }
        lateViewing.merge(
            new LateKey(
                timeMs / 1000,
                getCameraName(entry.report()),
                block,
                entry.sentBefore() ? reportId : 0),
            added,
            Viewing::addViewing);
      }
    }
  }

  private long deriveReportId(int phoneId, long reportedAtUs) {
    return Sha256.hashBytes(
                new WireWriter()
                    .writeString("playback report")
                    .writeBlob(secret)
                    .writeInt32(phoneId)
                    .writeInt64(reportedAtUs)
                    .toByteArray())
            .word0()
        | 1;
  }

  /**
   * Forgets an id only on proof that no other edge gets its report: a status that precedes the
   * report's first repetition shows that it is confirmed.
   */
  private void settleReports(
      long nowUs, Reporter reporter, long statusAtUs, boolean earlierUnconfirmed) {
    for (Iterator<SentReport> reports = reporter.recentReports.iterator(); reports.hasNext(); ) {
      SentReport sent = reports.next();
      long ageUs = statusAtUs - sent.sentAtUs();
      if (ageUs <= 0 || ageUs >= PlaybackReport.CONFIRMATION_TIMEOUT_US) {
        addRepeatableReport(nowUs, reporter, sent);
        reports.remove();
      } else if (!earlierUnconfirmed) {
        reports.remove();
      }
    }
  }

  private void addRepeatableReport(long nowUs, Reporter reporter, SentReport sent) {
    if (reporter.repeatableAllowance.tryTake(
        nowUs, 1, REPORTS_PER_SECOND, REMEMBERED_REPORT_COUNT)) {
      repeatableReportIds.add(sent.id());
    }
  }

  private static boolean isFanCamera(Directory.Entry camera) {
    return Directory.FAN_CAMERA_NAME.matcher(camera.name()).matches();
  }

  /** Adds the camera's title to the sample, and returns its name there. */
  private String registerCamera(Directory.Entry camera) {
    boolean fanCamera = isFanCamera(camera);
    String name = fanCamera ? AudienceSample.FAN_CAMERAS : camera.name();
    titles.put(name, fanCamera ? "Fans' cameras" : camera.title());
    return name;
  }

  private String getCameraName(PlaybackReport report) {
    Camera camera = camerasByStreamId.get(report.playedStreamId());
    return camera == null ? AudienceSample.NO_CAMERA : registerCamera(camera.outages.getEntry());
  }

  private Viewing takeViewing(long timeMs, Allowance allowance, PlaybackReport report) {
    Map<String, Long> playCounts = new HashMap<>();
    for (int sequence : report.clipSequences()) {
      Replay replay = replaysBySequence.get(sequence);
      if (replay != null && allowance.takePlay(timeMs)) {
        playCounts.merge(replay.key, 1L, Long::sum);
        titles.put(replay.key, replay.title);
      }
    }
    Camera camera = camerasByStreamId.get(report.playedStreamId());
    if (camera == null) {
      return new Viewing(0, 0, 0, 0, 0, 0, playCounts);
    }
    StreamFormat format = camera.outages.getEntry().format();
    long[] durationsMs = allowance.takeDurationsMs(timeMs, format.segmentMs(), report);
    // An edge that has restarted since the camera ended has no manifest.
    Manifest manifest = camera.latestManifest;
    long deadlineDelayMs =
        manifest == null
            ? directory.playoutDelayMs() + format.segmentMs()
            : manifest.deadlineMs() - manifest.capturedAtMs() + manifest.durationMs();
    // After a switch, a phone starts up to a group of pictures earlier.
    long delayMs = Math.min(report.delayMs(), deadlineDelayMs + format.gopMs());
    long maxSegmentBytes =
        manifest == null
            ? (long) format.renditionKbps().get(0) * format.segmentMs() / 8
            : camera.maxSegmentBytes;
    long wholeMs = durationsMs[0] + durationsMs[1];
    return new Viewing(
        durationsMs[0],
        durationsMs[1],
        durationsMs[2],
        durationsMs[3],
        Math.min(Math.max(0, report.playedBytes()), wholeMs / format.segmentMs() * maxSegmentBytes),
        (wholeMs + durationsMs[2]) * delayMs,
        playCounts);
  }

  /** Returns the counts, and resets them. {@code towerBytes} is cumulative. */
  public AudienceSample takeSample(long nowUs, long towerBytes) {
    List<Long> unsettledIds = new ArrayList<>();
    Set<CameraOutages> watchedCameras = new HashSet<>();
    for (Reporter reporter : reportersByPhoneId.values()) {
      watchedCameras.add(reporter.waits.findCamera(nowUs / 1000));
      List<SentReport> recent = reporter.recentReports;
      while (!recent.isEmpty()
          && nowUs - recent.get(0).receivedAtUs() > PlaybackReport.CONFIRMATION_TIMEOUT_US) {
        addRepeatableReport(nowUs, reporter, recent.remove(0));
      }
      recent.forEach(sent -> unsettledIds.add(sent.id()));
    }
    List<String> stalledCameras = new ArrayList<>();
    for (Directory.Entry entry : directory.streams()) {
      Camera camera = camerasByStreamId.get(entry.streamId());
      if (camera != null
          && camera.outages.isStalled(nowUs / 1000)
          && !isFanCamera(entry)
          && (!entry.stopped() || watchedCameras.contains(camera.outages))) {
        stalledCameras.add(registerCamera(entry));
      }
    }
    List<AudienceSample.LateViewing> late = new ArrayList<>();
    lateViewing.forEach(
        (key, sum) ->
            late.add(
                new AudienceSample.LateViewing(
                    nowUs / 1000 - 1000 * key.timeS(),
                    key.camera(),
                    key.block(),
                    key.reportId(),
                    sum)));
    lateViewing.clear();
    AudienceSample sample =
        new AudienceSample(
            viewing,
            late,
            unsettledIds,
            titles,
            stalledCameras,
            towerBytes - sampledTowerBytes,
            repeatableReportIds,
            presence.takePresence());
    repeatableReportIds = new ArrayList<>();
    viewing = new HashMap<>();
    titles = new HashMap<>();
    sampledTowerBytes = towerBytes;
    return sample;
  }
}
