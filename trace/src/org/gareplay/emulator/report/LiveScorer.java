package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.PhoneSegmentJoiner;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Scores the outcomes and waits of live segments. */
final class LiveScorer implements Scorer {
  private final PhoneSegmentJoiner joiner;
  private final OutcomeCounts total = new OutcomeCounts();
  private final Map<Integer, OutcomeCounts> countsByPhone = new HashMap<>();
  private final Map<Integer, OutcomeCounts> countsByCluster = new HashMap<>();
  private final Map<String, OutcomeCounts> countsByStream = new TreeMap<>();
  private final Map<Long, OutcomeCounts> countsByCaptureEndUs = new TreeMap<>();
  private final Durations waits = new Durations();

  private final Map<String, List<Double>> renditionMbpsByStream = new HashMap<>();
  private final ClusterMeans playedMeans = new ClusterMeans();
  private final ClusterMeans nominalMeans = new ClusterMeans();
  private double playedMbpsSum;

  /** The capture interval of each scored segment: its start, by its end. */
  private final NavigableMap<Long, Long> captureStartsUs = new TreeMap<>();

  LiveScorer(Scenario scenario) {
    this(scenario, segment -> org.gareplay.protocol.Dbg.crowd(segment.cluster()));
  }

  /** Scores only the phone-segments that {@code filter} accepts at their deadline. */
  LiveScorer(Scenario scenario, Predicate<PhoneSegmentJoiner.PhoneSegment> filter) {
    scenario
        .streams()
        .forEach(
            stream ->
                renditionMbpsByStream.put(
                    stream.name(), stream.encoding().listMbps(stream.mbps())));
    joiner =
        new PhoneSegmentJoiner(
            segment -> {
              if (filter.test(segment)) {
                scoreSegment(segment);
              }
            });
  }

  @Override
  public void accept(HistoryEvent event) {
    joiner.accept(event);
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    finishHistory(endUs);
    report.put("scored_count", total.getScoredCount());
    report.put("full_share", total.getFullShare());
    report.put("motion_share", total.getMotionShare());
    report.put("key_share", total.getKeyShare());
    report.put(
        "worst_cluster_full_share",
        getLowestShare(countsByCluster.values(), OutcomeCounts::getFullShare));
    report.put(
        "worst_cluster_motion_share",
        getLowestShare(countsByCluster.values(), OutcomeCounts::getMotionShare));
    report.put(
        "worst_stream_full_share",
        getLowestShare(countsByStream.values(), OutcomeCounts::getFullShare));
    report.put(
        "worst_stream_motion_share",
        getLowestShare(countsByStream.values(), OutcomeCounts::getMotionShare));
    report.put(
        "played_mbps", total.getScoredCount() == 0 ? null : playedMbpsSum / total.getScoredCount());
    ObjectNode streamShares = report.putObject("stream_full_shares");
    countsByStream.forEach((stream, counts) -> streamShares.put(stream, counts.getFullShare()));
    waits.writePercentile(report, "wait_p50_ms", 50);
    waits.writePercentile(report, "wait_p99_ms", 99);
  }

  /** Adds the data of the outcome timeline and of the wait distribution. */
  void writeSeries(ObjectNode series) {
    addCaptureGaps();
    ArrayNode outcomes = series.putArray("outcomes");
    countsByCaptureEndUs.forEach(
        (timeUs, counts) -> counts.appendCounts(outcomes.addArray().add(timeUs / 1e6)));
    ArrayNode percentiles = series.putArray("wait_percentiles");
    DoubleStream.concat(
            IntStream.rangeClosed(1, 99).asDoubleStream(), DoubleStream.of(99.5, 99.9, 100))
        .forEachOrdered(
            percent -> percentiles.addArray().add(percent).add(waits.getPercentileMs(percent)));
  }

  void finishHistory(long endUs) {
    joiner.finishHistory(endUs);
  }

  ClusterScore getClusterScore(int cluster) {
    OutcomeCounts counts = countsByCluster.getOrDefault(cluster, new OutcomeCounts());
    return new ClusterScore(
        counts.getScoredCount(),
        playedMeans.getMean(cluster),
        nominalMeans.getMean(cluster),
        Objects.requireNonNullElse(counts.getMotionShare(), 0.0));
  }

  OutcomeCounts getPhoneCounts(int phone) {
    return countsByPhone.computeIfAbsent(phone, key -> new OutcomeCounts());
  }

  /** Adds a row without outcomes at the end of each interval that no scored segment covers. */
  private void addCaptureGaps() {
    long coveredFromUs = captureStartsUs.isEmpty() ? 0 : captureStartsUs.lastKey();
    for (Map.Entry<Long, Long> interval : captureStartsUs.descendingMap().entrySet()) {
      // Durations are truncated to milliseconds.
      if (coveredFromUs - interval.getKey() > 1000) {
        countsByCaptureEndUs.put(coveredFromUs, new OutcomeCounts());
      }
      coveredFromUs = Math.min(coveredFromUs, interval.getValue());
    }
  }

  private void scoreSegment(PhoneSegmentJoiner.PhoneSegment scored) {
    Captured captured = scored.captured();
    Played played = scored.played();
    Outcome outcome =
        played == null || scored.published() == null || hasWrongHash(played, captured)
            ? Outcome.SKIPPED
            : played.outcome();
    total.addOutcome(outcome);
    captureStartsUs.merge(captured.timeUs(), captured.getStartUs(), Math::min);
    getPhoneCounts(scored.phone()).addOutcome(outcome);
    countsByCluster
        .computeIfAbsent(scored.cluster(), key -> new OutcomeCounts())
        .addOutcome(outcome);
    countsByStream
        .computeIfAbsent(captured.stream(), key -> new OutcomeCounts())
        .addOutcome(outcome);
    countsByCaptureEndUs
        .computeIfAbsent(captured.timeUs(), key -> new OutcomeCounts())
        .addOutcome(outcome);
    double playedMbps = 0;
    double nominalMbps = 0;
    if (played != null && outcome.isWhole()) {
      waits.addDuration(played.timeUs() - captured.timeUs());
      playedMbps =
          Ratios.getMbps(
              captured.renditions().get(played.rendition()).byteCount(), captured.durationMs());
      playedMbpsSum += playedMbps;
      nominalMbps =
          renditionMbpsByStream.getOrDefault(captured.stream(), List.of()).stream()
              .skip(played.rendition())
              .findFirst()
              .orElse(playedMbps);
    } else {
      waits.addInfinite();
    }
    playedMeans.addValue(scored, playedMbps);
    nominalMeans.addValue(scored, nominalMbps);
  }

  private static boolean hasWrongHash(Played played, Captured captured) {
    String expected = captured.findExpectedHash(played);
    return expected == null || (played.sha256() != null && !expected.equals(played.sha256()));
  }

  private static @Nullable Double getLowestShare(
      Collection<OutcomeCounts> groups, Function<OutcomeCounts, @Nullable Double> getter) {
    return groups.stream().map(getter).min(Comparator.naturalOrder()).orElse(null);
  }

  /** Averages over segments. A key segment is larger, so its phone count must not weigh. */
  private static final class ClusterMeans {
    private final Map<Integer, Map<Long, DoubleSummaryStatistics>> valuesByCluster =
        new HashMap<>();

    void addValue(PhoneSegmentJoiner.PhoneSegment scored, double value) {
      valuesByCluster
          .computeIfAbsent(scored.cluster(), key -> new TreeMap<>())
          .computeIfAbsent(scored.captured().timeUs(), key -> new DoubleSummaryStatistics())
          .accept(value);
    }

    double getMean(int cluster) {
      return valuesByCluster.getOrDefault(cluster, Map.of()).values().stream()
          .mapToDouble(DoubleSummaryStatistics::getAverage)
          .average()
          .orElse(0);
    }
  }
}
