package org.gareplay.benchmarks.crowd;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gareplay.benchmarks.crowd.Event.Kind;

/** Derives every figure of a run from its history. A figure without evidence is infinite. */
final class HistoryChecker {
  /** The time from {@code startUs} until {@code endUs}. */
  record Period(String name, long startUs, long endUs) {
    boolean containsEvent(Event event) {
      return event.timeUs() >= startUs && event.timeUs() < endUs;
    }
  }

  private record Segment(int streamId, int number) {
    Segment(Event event) {
      this(event.subjectId(), event.number());
    }
  }

  private final int blockCount;
  private final int phoneCount;
  private final Map<Kind, List<Event>> eventsByKind;
  private final Map<Long, Event> capturesByHash = new HashMap<>();

  HistoryChecker(Collection<Event> history, int blockCount, int phoneCount) {
    this.blockCount = blockCount;
    this.phoneCount = phoneCount;
    eventsByKind =
        history.stream()
            .sorted(Comparator.comparingLong(Event::timeUs))
            .collect(Collectors.groupingBy(Event::kind));
    streamEvents(Kind.CAPTURED).forEach(capture -> capturesByHash.put(capture.value(), capture));
  }

  private Stream<Event> streamEvents(Kind kind) {
    return eventsByKind.getOrDefault(kind, List.of()).stream();
  }

  private Stream<Event> streamEvents(Kind kind, Period period) {
    return streamEvents(kind).filter(period::containsEvent);
  }

  long countEvents(Kind kind, Period period) {
    return streamEvents(kind, period).count();
  }

  long countSymbols(Kind kind) {
    return streamEvents(kind).mapToLong(Event::number).sum();
  }

  /** Returns the time from the first phone's start until every phone had enrolled once. */
  double getEnrolmentS() {
    Map<Integer, Long> firstTimesUs = new HashMap<>();
    streamEvents(Kind.ENROLLED)
        .forEach(event -> firstTimesUs.putIfAbsent(event.subjectId(), event.timeUs()));
    if (firstTimesUs.size() < phoneCount) {
      return Double.POSITIVE_INFINITY;
    }
    long startUs = streamEvents(Kind.STARTED).findFirst().orElseThrow().timeUs();
    return (firstTimesUs.values().stream().reduce(startUs, Math::max) - startUs) / 1e6;
  }

  /** Counts the phones that at {@code timeUs} have no answer from their edge, or a rejection. */
  long countUnenrolledPhones(long timeUs) {
    Period period = new Period("", 0, timeUs);
    Map<Integer, Kind> lastKinds = new HashMap<>();
    Stream.of(Kind.MOVED, Kind.ENROLLED, Kind.REJECTED)
        .flatMap(kind -> streamEvents(kind, period))
        .sorted(Comparator.comparingLong(Event::timeUs))
        .forEachOrdered(event -> lastKinds.put(event.subjectId(), event.kind()));
    return phoneCount - lastKinds.values().stream().filter(Kind.ENROLLED::equals).count();
  }

  long countHeads(long timeUs) {
    Period period = new Period("", 0, timeUs);
    return countEvents(Kind.TERM_STARTED, period) - countEvents(Kind.TERM_ENDED, period);
  }

  /** Returns the most moves of any one phone. */
  long getMaxMoveCount(Period period) {
    return streamEvents(Kind.MOVED, period)
        .collect(Collectors.groupingBy(Event::subjectId, Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  /** Returns the longest time for which a block has had no new generation, during the period. */
  double getLongestGapMs(Period period) {
    if (countIncompleteBlocks() > 0) {
      return Double.POSITIVE_INFINITY;
    }
    return streamEvents(Kind.STRIPE_GAP)
            .filter(gap -> gap.timeUs() >= period.startUs)
            .mapToLong(gap -> gap.value() - Math.max(0, gap.timeUs() - period.endUs))
            .reduce(StripeSummariser.MIN_GAP_US, Math::max)
        / 1e3;
  }

  /** Counts the blocks that have no complete history, or more than one. */
  long countIncompleteBlocks() {
    Map<Integer, Long> countsByBlock =
        streamEvents(Kind.BLOCK_ENDED)
            .collect(Collectors.groupingBy(Event::subjectId, Collectors.counting()));
    return IntStream.range(0, blockCount)
        .filter(block -> countsByBlock.getOrDefault(block, 0L) != 1)
        .count();
  }

  /** Throws unless every generator has ended, because all other figures would be wrong. */
  void requireCompleteHistories() {
    long cameraHistoryCount = streamEvents(Kind.CAMERAS_ENDED).count();
    if (cameraHistoryCount != 1 || countIncompleteBlocks() > 0) {
      throw new IllegalArgumentException(
          "found %d complete histories of the cameras, and %d blocks without exactly one; wait until every generator has exited"
              .formatted(cameraHistoryCount, countIncompleteBlocks()));
    }
  }

  /** Counts all cameras as failed unless their history is complete. */
  long countFailedCameras() {
    return streamEvents(Kind.CAMERAS_ENDED)
        .mapToLong(Event::number)
        .findFirst()
        .orElse(CameraWorker.CAMERA_COUNT);
  }

  /** Returns the run, and throws unless the histories are those of exactly one. */
  Period getRun() {
    List<Period> runs =
        streamEvents(Kind.SCHEDULED)
            .map(run -> new Period("run", run.timeUs(), run.timeUs() + 1_000_000L * run.number()))
            .distinct()
            .toList();
    if (runs.size() != 1) {
      throw new IllegalArgumentException("expected the histories of one run, got " + runs);
    }
    return runs.get(0);
  }

  /** Returns the time from the first request for a cut until the last request or answer. */
  Optional<Period> findRush() {
    LongSummaryStatistics timesUs =
        Stream.concat(streamEvents(Kind.CUT_REQUESTED), streamEvents(Kind.CUT_ANSWERED))
            .mapToLong(Event::timeUs)
            .summaryStatistics();
    return timesUs.getCount() == 0
        ? Optional.empty()
        : Optional.of(new Period("rush", timesUs.getMin(), timesUs.getMax() + 1));
  }

  /**
   * Returns the cores that each process used, between its first and last sample of {@code kind} in
   * the period. It omits a process with fewer than two, or one that restarted.
   */
  List<Double> listCoreCounts(Kind kind, Period period) {
    List<Double> coreCounts = new ArrayList<>();
    for (List<Event> samples :
        streamEvents(kind, period).collect(Collectors.groupingBy(Event::subjectId)).values()) {
      Event first = samples.get(0);
      Event last = samples.get(samples.size() - 1);
      if (last.value() > first.value()) {
        coreCounts.add((double) (last.value() - first.value()) / (last.timeUs() - first.timeUs()));
      }
    }
    return coreCounts;
  }

  /** Returns the ids of the successive leaders. */
  List<Integer> listLeaderIds(Period period) {
    return streamEvents(Kind.LEADER, period).map(Event::subjectId).distinct().toList();
  }

  /** Returns by how much the generators' wall clocks differ, which shifts the periods' limits. */
  double getClockSpreadMs(Period period) {
    LongSummaryStatistics offsetsUs =
        streamEvents(Kind.CLOCK_OFFSET, period).mapToLong(Event::value).summaryStatistics();
    return offsetsUs.getCount() == 0
        ? Double.POSITIVE_INFINITY
        : (offsetsUs.getMax() - offsetsUs.getMin()) / 1e3;
  }

  /** Returns by how much {@link #getStripeDelayMs} may be too low, against the edges' clocks. */
  double getDelayErrorMs(Period period) {
    return computeQuantileMs(streamEvents(Kind.CLOCK_OFFSET, period).mapToLong(Event::number), 1);
  }

  /** Returns a quantile of the time from the origin's signature to a block's first symbols. */
  double getStripeDelayMs(Period period, double quantile) {
    return computeQuantileMs(expandDelays(streamEvents(Kind.STRIPE_DELAYS, period)), quantile);
  }

  /** Like {@link #getStripeDelayMs}, without the symbols that an edge delays on purpose. */
  double getNeededStripeDelayMs(Period period, double quantile) {
    return computeQuantileMs(
        expandDelays(streamEvents(Kind.STRIPE_DELAYS, period).filter(e -> e.subjectId() == 0)),
        quantile);
  }

  private static LongStream expandDelays(Stream<Event> buckets) {
    return buckets.flatMapToLong(
        bucket -> LongStream.generate(bucket::value).limit(bucket.number()));
  }

  /** Returns a quantile of the time from a segment's capture to its acknowledgement. */
  double getPublicationLagMs(Period period, double quantile) {
    return computeQuantileMs(
        streamEvents(Kind.ACKNOWLEDGED, period)
            .mapToLong(event -> event.timeUs() - findCapture(event).timeUs()),
        quantile);
  }

  /** Counts, for each second, the cameras with an acknowledgement later than {@code limitUs}. */
  List<Long> countLateCameras(Period period, long limitUs) {
    List<Long> counts = new ArrayList<>();
    for (long startUs = period.startUs; startUs < period.endUs; startUs += 1_000_000) {
      counts.add(
          streamEvents(Kind.ACKNOWLEDGED, new Period("", startUs, startUs + 1_000_000))
              .filter(event -> event.timeUs() - findCapture(event).timeUs() > limitUs)
              .map(Event::subjectId)
              .distinct()
              .count());
    }
    return counts;
  }

  /** Returns the chunk numbers that the first camera captured in {@code period}. */
  private Set<Integer> findChunkNumbers(Period period) {
    return streamEvents(Kind.CAPTURED, period)
        .filter(capture -> capture.subjectId() == 0)
        .map(Event::number)
        .collect(Collectors.toSet());
  }

  int countSegmentsPerCamera(Period period) {
    return findChunkNumbers(period).size();
  }

  private Stream<Event> streamRelayableSegments(Period period) {
    Set<Integer> numbers = findChunkNumbers(period);
    return streamEvents(Kind.RELAYABLE)
        .filter(
            event ->
                capturesByHash.containsKey(event.value())
                    && numbers.contains(findCapture(event).number()));
  }

  long countRelayableSegments(Period period) {
    return streamRelayableSegments(period).count();
  }

  /** Returns a quantile of the time from a segment's capture until an edge has all of it. */
  double getEdgeLagMs(Period period, double quantile) {
    return computeQuantileMs(
        streamRelayableSegments(period)
            .mapToLong(event -> event.timeUs() - findCapture(event).timeUs()),
        quantile);
  }

  /** Returns a quantile of the generator's own delay, which is part of every other delay. */
  double getGeneratorLagMs(Period period, double quantile) {
    return computeQuantileMs(
        streamEvents(Kind.GENERATOR_LAG, period).mapToLong(Event::value), quantile);
  }

  /** Returns a quantile of the time from a request to its answer, over the saved cuts. */
  double getCutDelayMs(double quantile) {
    Map<Integer, Long> requestTimesUs =
        streamEvents(Kind.CUT_REQUESTED).collect(Collectors.toMap(Event::subjectId, Event::timeUs));
    return computeQuantileMs(
        streamSavedCuts()
            .mapToLong(cut -> cut.timeUs() - requestTimesUs.getOrDefault(cut.subjectId(), 0L)),
        quantile);
  }

  Map<Integer, Long> countAnswersByStatus() {
    return streamEvents(Kind.CUT_ANSWERED)
        .collect(Collectors.groupingBy(Event::number, Collectors.counting()));
  }

  long countUnsavedCuts() {
    return phoneCount - streamSavedCuts().count();
  }

  private Stream<Event> streamSavedCuts() {
    return streamEvents(Kind.CUT_ANSWERED).filter(answer -> answer.number() == 200);
  }

  private static double computeQuantileMs(LongStream durationsUs, double quantile) {
    long[] sortedUs = durationsUs.sorted().toArray();
    return sortedUs.length == 0
        ? Double.POSITIVE_INFINITY
        : sortedUs[(int) Math.ceil(quantile * sortedUs.length) - 1] / 1e3;
  }

  /** Returns the capture with the hash of {@code event}, or {@code event} if there is none. */
  private Event findCapture(Event event) {
    return capturesByHash.getOrDefault(event.value(), event);
  }

  /**
   * Counts the forged records, and the hashes that no camera produced or that contradict the first
   * hash for the same segment. All renditions of one chunk agree.
   */
  long countWrongRecords() {
    Map<Segment, Segment> chunksBySegment = new HashMap<>();
    long wrongCount = streamEvents(Kind.FORGED_RECORD).count();
    for (Kind kind : List.of(Kind.ACKNOWLEDGED, Kind.MANIFEST, Kind.DOWNLOADED)) {
      for (Event event : eventsByKind.getOrDefault(kind, List.of())) {
        Event capture = findCapture(event);
        Segment chunk = new Segment(capture);
        boolean correct =
            capture.kind() == Kind.CAPTURED
                && chunk.equals(chunksBySegment.computeIfAbsent(new Segment(event), key -> chunk));
        wrongCount += correct ? 0 : 1;
      }
    }
    return wrongCount;
  }

  /** Counts the acknowledged segments that the origin did not serve with the same bytes. */
  long countLostAcknowledgements() {
    Set<Map.Entry<Segment, Long>> downloads = new HashSet<>();
    streamEvents(Kind.DOWNLOADED)
        .forEach(event -> downloads.add(Map.entry(new Segment(event), event.value())));
    return streamEvents(Kind.ACKNOWLEDGED)
        .filter(event -> !downloads.contains(Map.entry(new Segment(event), event.value())))
        .count();
  }
}
