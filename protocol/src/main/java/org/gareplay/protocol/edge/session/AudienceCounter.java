package org.gareplay.protocol.edge.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.PlaybackReport;
import org.jspecify.annotations.Nullable;

/**
 * Sums phones' playback reports by camera and block. Unlike {@link PlaybackLedger}, which judges
 * the present, it also counts late reports and the first report of a session.
 */
public final class AudienceCounter {
  /** A phone that was cut off from the tower for this long still has all its outcomes counted. */
  private static final long MAX_BACKLOG_MS = 120_000;

  /** A camera has stalled when its next segment is overdue by this much. */
  private static final long STALL_MS = 3000;

  private static final class Camera {
    Directory.Entry entry;
    @Nullable Manifest latestManifest;
    long publishedAtMs;
    long maxSegmentBytes;

    Camera(Directory.Entry entry) {
      this.entry = entry;
    }

    boolean isFanCamera() {
      return Directory.FAN_CAMERA_NAME.matcher(entry.name()).matches();
    }

    boolean isStalled(long nowMs) {
      return latestManifest != null
          && !(latestManifest.last() || entry.stopped() || isFanCamera())
          && nowMs - publishedAtMs > entry.format().segmentMs() + STALL_MS;
    }
  }

  private final Map<Integer, Camera> camerasByStreamId = new HashMap<>();

  /** Phones are untrusted: the time that each reports cannot overtake the edge's clock. */
  private final Map<Integer, Long> countedUntilMsByPhoneId = new HashMap<>();

  private Directory directory = Directory.EMPTY;
  private Map<String, Map<Integer, Viewing>> viewing = new HashMap<>();
  private Map<String, String> titles = new HashMap<>();
  private long sampledTowerBytes;

  /** Notes a directory or a live manifest. Other records and repetitions have no effect. */
  public void addRecord(SignedRecord record) {
    if (record.getBody() instanceof Directory update && update.version() > directory.version()) {
      directory = update;
      for (Directory.Entry entry : update.streams()) {
        camerasByStreamId.computeIfAbsent(entry.streamId(), id -> new Camera(entry)).entry = entry;
      }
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
        camera.publishedAtMs = record.getSignedAtMs();
      }
    }
  }

  /**
   * Adds the outcomes of {@code report}. A phone reports as soon as it switches streams, so they
   * belong to the stream of {@code previous}, which is {@code report} itself in a new session.
   */
  public void addReport(
      long nowUs, int phoneId, int block, PlaybackReport previous, PlaybackReport report) {
    Camera camera =
        camerasByStreamId.get(previous.streamId() == 0 ? report.streamId() : previous.streamId());
    if (camera == null || camera.latestManifest == null) {
      return;
    }
    Manifest manifest = camera.latestManifest;
    long nowMs = nowUs / 1000;
    long countedUntilMs =
        Math.max(nowMs - MAX_BACKLOG_MS, countedUntilMsByPhoneId.getOrDefault(phoneId, 0L));
    long segmentMs = camera.entry.format().segmentMs();
    long[] durationsMs = new long[4];
    for (int index = 0; index < Math.min(4, report.outcomeCounts().size()); index++) {
      long allowedCount = (nowMs - countedUntilMs) / segmentMs;
      durationsMs[index] = segmentMs * Math.min(report.outcomeCounts().get(index), allowedCount);
      countedUntilMs += durationsMs[index];
    }
    countedUntilMsByPhoneId.put(phoneId, countedUntilMs);
    long delayMs = manifest.deadlineMs() - manifest.capturedAtMs() + manifest.durationMs();
    long wholeMs = durationsMs[0] + durationsMs[1];
    Viewing added =
        new Viewing(
            durationsMs[0],
            durationsMs[1],
            durationsMs[2],
            durationsMs[3],
            Math.min(
                Math.max(0, report.playedBytes()), wholeMs / segmentMs * camera.maxSegmentBytes),
            (wholeMs + durationsMs[2]) * delayMs);
    if (added.sumSubscribedMs() > 0) {
      boolean fanCamera = camera.isFanCamera();
      String name = fanCamera ? AudienceSample.FAN_CAMERAS : camera.entry.name();
      titles.put(name, fanCamera ? "Fans' cameras" : camera.entry.title());
      viewing
          .computeIfAbsent(name, key -> new HashMap<>())
          .merge(block, added, Viewing::addViewing);
    }
  }

  /** Returns the counts, and resets them. {@code towerBytes} is cumulative. */
  public AudienceSample takeSample(long nowUs, long towerBytes) {
    List<String> stalledCameras = new ArrayList<>();
    for (Directory.Entry entry : directory.streams()) {
      Camera camera = camerasByStreamId.get(entry.streamId());
      if (camera != null && camera.isStalled(nowUs / 1000)) {
        stalledCameras.add(entry.name());
        titles.put(entry.name(), entry.title());
      }
    }
    AudienceSample sample =
        new AudienceSample(viewing, titles, stalledCameras, towerBytes - sampledTowerBytes);
    viewing = new HashMap<>();
    titles = new HashMap<>();
    sampledTowerBytes = towerBytes;
    return sample;
  }
}
