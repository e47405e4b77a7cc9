package org.gareplay.server.edge.audience;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** Sums an edge's samples into {@link AudienceRecord}s, normally one per minute. */
public final class AudienceRecorder {
  /** A longer time between two samples remains a gap between two records. */
  private static final long MAX_SAMPLE_INTERVAL_MS = 5000;

  /** A record is rewritten with each sample, so one with this many single reports is complete. */
  private static final int MAX_REPORT_COUNT = 4096;

  private final AudienceStore store;
  private @Nullable AudienceRecord current;
  private String currentMatch = "";
  private String currentName = "";
  private long recordingSinceMs;

  public AudienceRecorder(AudienceStore store) {
    this.store = store;
  }

  /**
   * Needs a sample of one edge node about every second. {@code timeMs} is UTC.
   *
   * @return completes once this sample and all earlier ones are durable, or never
   */
  public CompletionStage<Void> addSample(
      long matchId, long timeMs, boolean originConnected, AudienceSample sample) {
    String match = "%08x".formatted((matchId & Directory.ORIGINAL_MATCH_MASK) >>> 32);
    AudienceRecord previous = current;
    if (previous != null
        && (!match.equals(currentMatch)
            || timeMs < previous.endMs()
            || timeMs - previous.endMs() > MAX_SAMPLE_INTERVAL_MS)) {
      previous = null;
    }
    recordingSinceMs = match.equals(currentMatch) ? recordingSinceMs : timeMs;
    long startMs = previous == null ? timeMs : previous.endMs();
    List<String> sources =
        originConnected ? sample.stalledCameras() : List.of(AudienceRecord.Outage.ORIGIN);
    AudienceRecord record =
        new AudienceRecord(
            AudienceRecord.VERSION,
            startMs,
            timeMs,
            sample.towerBytes(),
            sample.viewing(),
            sumLateViewing(timeMs, sample),
            listRepeatedReports(timeMs, sample),
            sample.repeatableReportIds(),
            sample.titles(),
            sources.stream()
                .map(source -> new AudienceRecord.Outage(source, startMs, timeMs))
                .toList(),
            sample.presence(),
            recordingSinceMs);
    Runnable compaction = () -> {};
    if (previous != null
        && previous.computeMinuteMs() == record.computeMinuteMs()
        && previous.unsettledReportIds().size() + previous.repeatedReports().size()
            < MAX_REPORT_COUNT) {
      record = previous.appendRecord(record);
    } else {
      if (current != null && match.equals(currentMatch)) {
        // Once the next record has the unsettled ids, this one needs only the repeatable ones.
        String name = currentName;
        AudienceRecord completed = current;
        compaction = () -> store.putRecord(match, name, completed);
      }
      // A clock that steps back must not overwrite a record.
      currentName = "%013d-%s".formatted(timeMs, UUID.randomUUID());
    }
    current = record;
    currentMatch = match;
    // Counts without their ids would be counted twice after a crash, and ids without counts never.
    return store
        .putRecord(match, currentName, record.addUnsettledIds(sample.unsettledReportIds()))
        .thenRun(compaction);
  }

  /** Notes that an earlier process of this edge recorded the current match at {@code timeMs}. */
  public void addEarlierRun(long timeMs) {
    recordingSinceMs = Math.min(recordingSinceMs, timeMs);
  }

  private static List<AudienceRecord.RepeatedReport> listRepeatedReports(
      long timeMs, AudienceSample sample) {
    return sample.lateViewing().stream()
        .filter(late -> late.reportId() != 0)
        .map(
            late ->
                new AudienceRecord.RepeatedReport(
                    late.reportId(),
                    AudienceRecord.truncateToMinute(timeMs - late.ageMs()),
                    late.camera(),
                    late.block(),
                    late.viewing()))
        .toList();
  }

  private static Map<Long, Map<String, Map<Integer, Viewing>>> sumLateViewing(
      long timeMs, AudienceSample sample) {
    Map<Long, Map<String, Map<Integer, Viewing>>> sums = new HashMap<>();
    for (AudienceSample.LateViewing late : sample.lateViewing()) {
      if (late.reportId() != 0) {
        continue;
      }
      sums.computeIfAbsent(
              AudienceRecord.truncateToMinute(timeMs - late.ageMs()), minuteMs -> new HashMap<>())
          .computeIfAbsent(late.camera(), camera -> new HashMap<>())
          .merge(late.block(), late.viewing(), Viewing::addViewing);
    }
    return sums;
  }
}
