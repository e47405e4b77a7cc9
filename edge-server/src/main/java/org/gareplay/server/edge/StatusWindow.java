package org.gareplay.server.edge;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.session.PlaybackLedger;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Turns an edge's cumulative counters into recent rates and shares. The edge keeps this history, so
 * that a single request is enough to judge it. Times are on a monotonic clock.
 */
public final class StatusWindow {
  static final long SAMPLE_INTERVAL_MS = 1000;

  /** A whole number of key-frame intervals, so that the rate does not oscillate. */
  private static final long RATE_WINDOW_MS = 4000;

  private static final int PEAK_SAMPLE_COUNT = 300;

  /** The schedule's count of phones falls at most this many samples after their sessions end. */
  private static final int COUNT_LAG_SAMPLE_COUNT = 15;

  /** Phones that look for an edge have enrolled and reported after this many samples. */
  private static final long STARTUP_SAMPLE_COUNT =
      PlaybackLedger.REPORT_TIMEOUT_MS / SAMPLE_INTERVAL_MS;

  /**
   * A block takes a slow tower's queue for radio loss, and needs up to this long to unlearn that.
   */
  private static final long TOWER_RECOVERY_MS = 60_000;

  /** {@code towerDemands} holds what {@link #measureSustainedTowerDemands} returned. */
  private record Sample(long timeMs, EdgeStatus status, Map<Integer, Double> towerDemands) {}

  private record PhoneSample(int phoneCount, long timedOutCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Deque<PhoneSample> phoneSamples = new ArrayDeque<>();
  private final Map<Integer, Long> towerLimitedAtMsByBlock = new HashMap<>();
  private long sampleCount;

  /** Adds a sample; the window needs one about every second. */
  public void addSample(long timeMs, EdgeStatus status) {
    Map<Integer, Double> towerDemands = measureSustainedTowerDemands(status);
    samples.addLast(new Sample(timeMs, status, towerDemands));
    while (timeMs - samples.getFirst().timeMs() > PlaybackLedger.REPORT_TIMEOUT_MS) {
      samples.removeFirst();
    }
    sampleCount++;
    towerLimitedAtMsByBlock.values().removeIf(atMs -> timeMs - atMs > TOWER_RECOVERY_MS);
    for (EdgeStatus.Cluster cluster : status.clusters()) {
      double towerDemand = towerDemands.getOrDefault(cluster.block(), 0.0);
      if (cluster.airtimeDemand() <= 1) {
        towerLimitedAtMsByBlock.remove(cluster.block());
      } else if (towerDemand > cluster.airtimeDemand()
          || (towerDemand > 1 && towerLimitedAtMsByBlock.containsKey(cluster.block()))) {
        towerLimitedAtMsByBlock.put(cluster.block(), timeMs);
      }
    }
    // The peak must not expire while its phones are lost, or the outage would end by itself.
    if (!measurePeak(status).isLost(countSectorPhones(status))) {
      phoneSamples.addLast(new PhoneSample(countSectorPhones(status), getTimedOutCount(status)));
      while (phoneSamples.size() > PEAK_SAMPLE_COUNT) {
        phoneSamples.removeFirst();
      }
    }
  }

  /**
   * Returns each block's lower tower demand of {@code status} and the previous sample. While heads
   * move to another edge, one schedule can count only some of their downlinks.
   */
  private Map<Integer, Double> measureSustainedTowerDemands(EdgeStatus status) {
    Map<Integer, Double> previous =
        samples.isEmpty() ? Map.of() : mapTowerDemands(samples.getLast().status());
    Map<Integer, Double> demands = mapTowerDemands(status);
    demands.replaceAll((block, demand) -> Math.min(demand, previous.getOrDefault(block, 0.0)));
    return demands;
  }

  private static Map<Integer, Double> mapTowerDemands(EdgeStatus status) {
    Map<Integer, Double> demands = new HashMap<>();
    status.clusters().forEach(cluster -> demands.put(cluster.block(), cluster.towerDemand()));
    return demands;
  }

  /** Discards all samples, for an edge that has discarded its phones and counters. */
  void clearSamples() {
    samples.clear();
    phoneSamples.clear();
    towerLimitedAtMsByBlock.clear();
    sampleCount = 0;
  }

  /** Compares the {@code status} at {@code timeMs} with the earlier samples. */
  public RecentActivity measureActivity(long timeMs, EdgeStatus status) {
    Sample current = new Sample(timeMs, status, Map.of());
    EdgeStatus start = samples.isEmpty() ? status : samples.getFirst().status();
    Map<String, EdgeStatus.Stream> startStreams =
        start.streams().stream()
            .collect(Collectors.toMap(EdgeStatus.Stream::name, stream -> stream));
    Map<Integer, Double> towerDemands =
        samples.stream()
            .flatMap(sample -> sample.towerDemands().entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    status.clusters().stream()
        .filter(
            cluster ->
                towerLimitedAtMsByBlock.containsKey(cluster.block())
                    && towerDemands.getOrDefault(cluster.block(), 0.0) <= 1)
        .forEach(cluster -> towerDemands.put(cluster.block(), cluster.airtimeDemand()));
    return new RecentActivity(
        measureTowerMbps(current),
        measurePeak(status),
        sampleCount < STARTUP_SAMPLE_COUNT,
        status.streams().stream()
            .map(stream -> assessStream(startStreams.get(stream.name()), stream))
            .toList(),
        status.clusters().stream()
            .map(
                cluster ->
                    new RecentActivity.Block(
                        cluster.block(),
                        cluster.phoneCount(),
                        cluster.headPhoneIds().size(),
                        cluster.rateMbps(),
                        cluster.airtimeDemand(),
                        towerDemands.getOrDefault(cluster.block(), 0.0),
                        Playback.fromMap(cluster.viewerCounts())))
            .toList());
  }

  /** Returns false until the second sample after a start or {@link #clearSamples}. */
  boolean hasPhoneHistory() {
    return sampleCount > 1;
  }

  /** Continues the {@code peak} of an earlier edge process, whose counters began elsewhere. */
  void addEarlierPeak(PhonePeak peak) {
    phoneSamples.addFirst(new PhoneSample(peak.phoneCount(), -peak.timedOutCount()));
  }

  PhonePeak measurePeak(EdgeStatus status) {
    if (phoneSamples.isEmpty()) {
      return new PhonePeak(0, 0);
    }
    List<PhoneSample> history = List.copyOf(phoneSamples);
    List<Integer> counts = history.stream().map(PhoneSample::phoneCount).toList();
    int peakCount = Collections.max(counts);
    // Earlier timeouts left the peak whole, so their phones had moved to another edge.
    int startIndex = Math.max(0, counts.lastIndexOf(peakCount) - COUNT_LAG_SAMPLE_COUNT);
    return new PhonePeak(
        peakCount, getTimedOutCount(status) - history.get(startIndex).timedOutCount());
  }

  private static int countSectorPhones(EdgeStatus status) {
    return Math.max(
        status.sectorPhoneCount(),
        status.clusters().stream().mapToInt(EdgeStatus.Cluster::phoneCount).sum());
  }

  private static long getTimedOutCount(EdgeStatus status) {
    return status.counters().getOrDefault("sessions_timed_out", 0L);
  }

  private double measureTowerMbps(Sample current) {
    Sample start = samples.isEmpty() ? current : samples.getFirst();
    for (Sample sample : samples) {
      if (current.timeMs() - sample.timeMs() >= RATE_WINDOW_MS) {
        start = sample;
      }
    }
    // A burst just after the edge's start must not read as a high rate.
    long durationMs = Math.max(SAMPLE_INTERVAL_MS, current.timeMs() - start.timeMs());
    return 8e-3 * (getDownlinkBytes(current) - getDownlinkBytes(start)) / durationMs;
  }

  private static StreamHealth assessStream(
      EdgeStatus.@Nullable Stream start, EdgeStatus.Stream stream) {
    OutcomeCounts counts =
        countSince(start == null ? Map.of() : start.outcomeCounts(), stream.outcomeCounts());
    boolean countsFromZero = counts.equals(OutcomeCounts.fromMap(stream.outcomeCounts()));
    return StreamHealth.assessStream(
        stream,
        counts,
        stream.playedKbpsSum() - (start == null || countsFromZero ? 0 : start.playedKbpsSum()));
  }

  private static OutcomeCounts countSince(
      Map<Outcome, Long> startCounts, Map<Outcome, Long> counts) {
    return OutcomeCounts.fromMap(counts).countSince(OutcomeCounts.fromMap(startCounts));
  }

  private static long getDownlinkBytes(Sample sample) {
    return sample.status().counters().getOrDefault("downlink_bytes", 0L);
  }
}
