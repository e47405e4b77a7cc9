package org.gareplay.server.dashboard.report;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Presence;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.server.dashboard.report.MatchReport.Figures;
import org.gareplay.server.dashboard.report.MatchReport.Group;
import org.gareplay.server.dashboard.report.MatchReport.Incident;
import org.gareplay.server.edge.audience.AudienceRecord;
import org.gareplay.server.transport.VenueFile;

/** Sums the edges' records of one match. The report spans the records that have viewers. */
public final class ReportBuilder {
  private static final List<String> NOT_MEASURED =
      List.of(
          "The time that a phone's player takes to show a segment: the delay ends when it gets it.",
          "Distinct fans: nothing that identifies a phone is stored.",
          "A phone's wait for a camera while it changes edge, or reaches none for over 15 s.",
          "What a phone played after its last contact with an edge, if its app was closed before the next one.");

  /** A stand with less moving video than this in a minute has an incident. */
  private static final double MIN_MOTION_SHARE = 0.99;

  /** Edges sample once a second, each at its own instant. */
  private static final long BOUNDARY_TOLERANCE_MS = 2000;

  private record Cell(long minuteMs, String camera, String stand) {}

  private final List<String> standsByBlock;
  private final Map<Cell, Viewing> cells = new HashMap<>();
  private final Map<String, Long> playCountsByReplayKey = new TreeMap<>();
  private final Map<String, String> titles = new HashMap<>();
  private final Map<String, Long> titleTimesMs = new HashMap<>();
  private final Map<Integer, Intervals> coverageByEdgeId = new TreeMap<>();
  private final Map<String, Intervals> outagesBySource = new TreeMap<>();
  private final Map<Long, Long> towerBytesByMinuteMs = new HashMap<>();
  private final Map<Long, AudienceRecord.RepeatedReport> repeatedReportsById = new HashMap<>();
  private final Set<Long> countedReportIds = new HashSet<>();
  private final Map<Long, Presence> presenceByStartMs = new HashMap<>();
  private final List<String> missing = new ArrayList<>();
  private long startMs = Long.MAX_VALUE;
  private long endMs = Long.MIN_VALUE;

  public ReportBuilder(List<VenueFile.Block> blocks) {
    standsByBlock =
        blocks.stream()
            .map(block -> block.stand().isEmpty() ? "Sector " + block.sector() : block.stand())
            .toList();
  }

  /** Adds all records that an edge has of the match, one JSON object per line. */
  public void addEdge(int edgeId, String lines) {
    Intervals coverage = coverageByEdgeId.computeIfAbsent(edgeId, id -> new Intervals());
    List<String> texts = lines.lines().toList();
    List<AudienceRecord> records =
        texts.parallelStream().flatMap(ReportBuilder::parseRecord).toList();
    for (AudienceRecord record : records) {
      coverage.addInterval(record.startMs(), record.endMs());
      addRecord(record);
    }
    Map<Long, Long> firstStartsMsBySinceMs = new TreeMap<>();
    records.forEach(
        record ->
            firstStartsMsBySinceMs.merge(record.recordingSinceMs(), record.startMs(), Math::min));
    firstStartsMsBySinceMs.forEach(
        (sinceMs, firstStartMs) -> addLostRecords(edgeId, coverage, sinceMs, firstStartMs));
    int unreadableCount = texts.size() - records.size();
    if (unreadableCount > 0) {
      missing.add("Edge %d has unreadable records: %d.".formatted(edgeId, unreadableCount));
    }
  }

  /**
   * Notes a loss if the edge was recording in its last gap before {@code restartedAtMs}. A jump of
   * match time makes {@code recordingAtMs} too early, so an earlier gap proves nothing.
   */
  private void addLostRecords(
      int edgeId, Intervals coverage, long recordingAtMs, long restartedAtMs) {
    List<Intervals.Interval> gaps = coverage.listGaps(0, restartedAtMs);
    if (gaps.isEmpty()) {
      return;
    }
    Intervals.Interval gap = gaps.get(gaps.size() - 1);
    if (gap.startMs() + BOUNDARY_TOLERANCE_MS < recordingAtMs && recordingAtMs < gap.endMs()) {
      String start = gap.startMs() == 0 ? "the start of the match" : formatTime(gap.startMs());
      missing.add(
          "Edge %d has lost its records from %s to %s."
              .formatted(edgeId, start, formatTime(recordingAtMs)));
    }
  }

  private static Stream<AudienceRecord> parseRecord(String line) {
    try {
      return Stream.ofNullable(AudienceRecord.MAPPER.readValue(line, AudienceRecord.class));
    } catch (IOException unreadable) {
      return Stream.empty();
    }
  }

  void addFailedEdge(int edgeId, String cause) {
    missing.add(
        "Edge %d gave no records (%s), so its viewers are absent.".formatted(edgeId, cause));
  }

  private void addRecord(AudienceRecord record) {
    long minuteMs = record.computeMinuteMs();
    towerBytesByMinuteMs.merge(minuteMs, record.towerBytes(), Long::sum);
    record.viewing().forEach((camera, blocks) -> addViewing(minuteMs, camera, blocks));
    record
        .lateViewing()
        .forEach(
            (lateMinuteMs, viewing) ->
                viewing.forEach((camera, blocks) -> addViewing(lateMinuteMs, camera, blocks)));
    record.repeatedReports().forEach(report -> repeatedReportsById.put(report.id(), report));
    record
        .presence()
        .forEach((timeMs, added) -> presenceByStartMs.merge(timeMs, added, Presence::addPresence));
    countedReportIds.addAll(record.unsettledReportIds());
    if (!record.viewing().isEmpty()
        || !record.lateViewing().isEmpty()
        || !record.repeatedReports().isEmpty()) {
      startMs = Math.min(startMs, record.startMs());
      endMs = Math.max(endMs, record.endMs());
    }
    for (Map.Entry<String, String> title : record.titles().entrySet()) {
      if (titleTimesMs.merge(title.getKey(), record.endMs(), Math::max) == record.endMs()) {
        titles.put(title.getKey(), title.getValue());
      }
    }
    for (AudienceRecord.Outage outage : record.outages()) {
      outagesBySource
          .computeIfAbsent(outage.source(), source -> new Intervals())
          .addInterval(outage.startMs(), outage.endMs());
    }
  }

  private void addViewing(long minuteMs, String camera, Map<Integer, Viewing> blocks) {
    Map<String, Viewing> stands = new HashMap<>();
    blocks.forEach(
        (block, viewing) -> {
          viewing
              .playCounts()
              .forEach((key, count) -> playCountsByReplayKey.merge(key, count, Long::sum));
          if (viewing.sumSubscribedMs() > 0) {
            stands.merge(getStand(block), viewing, Viewing::addViewing);
          }
        });
    stands.forEach(
        (stand, sum) -> cells.merge(new Cell(minuteMs, camera, stand), sum, Viewing::addViewing));
  }

  private String getStand(int block) {
    return block < standsByBlock.size() ? standsByBlock.get(block) : "Not in the venue file";
  }

  /** Throws an {@link IllegalArgumentException} if the match has no viewers. */
  public MatchReport buildReport(String match, List<String> otherMatches) {
    for (AudienceRecord.RepeatedReport report : repeatedReportsById.values()) {
      if (countedReportIds.add(report.id())) {
        addViewing(report.minuteMs(), report.camera(), Map.of(report.block(), report.viewing()));
      }
    }
    if (cells.isEmpty()) {
      String others = otherMatches.isEmpty() ? "" : " Other matches: " + otherMatches;
      throw new IllegalArgumentException(
          ("no edge has recorded a viewer of this match. " + String.join(" ", missing)).strip()
              + others);
    }
    TreeMap<Long, Viewing> minutes = new TreeMap<>();
    cells.forEach((cell, viewing) -> minutes.merge(cell.minuteMs, viewing, Viewing::addViewing));
    Group total =
        summariseGroup("all", "All", minutes, presence -> sumDurationsMs(presence, block -> true));
    long playedBytes = minutes.values().stream().mapToLong(Viewing::playedBytes).sum();
    long sentBytes = towerBytesByMinuteMs.values().stream().mapToLong(Long::longValue).sum();
    Map<String, Map<Long, Viewing>> stands = sumByMinute(Cell::stand);
    List<Incident> gaps = listGaps();
    List<String> allMissing = new ArrayList<>(missing);
    gaps.forEach(
        gap ->
            allMissing.add(
                "%s from %s to %s.".formatted(gap.description(), gap.start(), gap.end())));
    List<Incident> incidents = new ArrayList<>(gaps);
    outagesBySource.forEach(
        (source, outages) -> incidents.addAll(listIncidents(outages, describeOutage(source))));
    stands.forEach((stand, viewing) -> incidents.addAll(listQualityIncidents(stand, viewing)));
    incidents.sort(Comparator.comparing(Incident::start));
    return new MatchReport(
        match,
        otherMatches,
        formatTime(startMs),
        formatTime(endMs),
        total,
        new MatchReport.Tower(playedBytes, sentBytes, playedBytes - sentBytes),
        allMissing,
        NOT_MEASURED,
        incidents,
        listGroups(
            sumByMinute(Cell::camera),
            this::getTitle,
            (presence, camera) -> presence.durationsMsByCamera().getOrDefault(camera, 0L)),
        listGroups(
            stands,
            Function.identity(),
            (presence, stand) -> sumDurationsMs(presence, block -> getStand(block).equals(stand))),
        listReplays(),
        minutes.entrySet().stream()
            .map(
                minute ->
                    new MatchReport.Minute(
                        formatTime(minute.getKey()),
                        computeViewers(minute.getValue()),
                        Figures.computeFigures(minute.getValue())))
            .toList(),
        listDetails());
  }

  private List<MatchReport.Replay> listReplays() {
    return playCountsByReplayKey.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(
            replay ->
                new MatchReport.Replay(
                    replay.getKey().substring(AudienceSample.REPLAY_PREFIX.length()),
                    getTitle(replay.getKey()),
                    replay.getValue()))
        .toList();
  }

  private List<MatchReport.Detail> listDetails() {
    return cells.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingLong(Cell::minuteMs)
                    .thenComparing(Cell::camera)
                    .thenComparing(Cell::stand)))
        .map(
            cell ->
                new MatchReport.Detail(
                    formatTime(cell.getKey().minuteMs),
                    cell.getKey().camera,
                    cell.getKey().stand,
                    computeViewers(cell.getValue()),
                    Figures.computeFigures(cell.getValue())))
        .toList();
  }

  private Map<String, Map<Long, Viewing>> sumByMinute(Function<Cell, String> getName) {
    Map<String, Map<Long, Viewing>> groups = new TreeMap<>();
    cells.forEach(
        (cell, viewing) ->
            groups
                .computeIfAbsent(getName.apply(cell), name -> new HashMap<>())
                .merge(cell.minuteMs, viewing, Viewing::addViewing));
    return groups;
  }

  private List<Group> listGroups(
      Map<String, Map<Long, Viewing>> groups,
      Function<String, String> getTitle,
      ToLongBiFunction<Presence, String> getDurationMs) {
    return groups.entrySet().stream()
        .map(
            group ->
                summariseGroup(
                    group.getKey(),
                    getTitle.apply(group.getKey()),
                    group.getValue(),
                    presence -> getDurationMs.applyAsLong(presence, group.getKey())))
        .toList();
  }

  private static long sumDurationsMs(Presence presence, IntPredicate isSelected) {
    return presence.durationsMsByBlock().entrySet().stream()
        .filter(block -> isSelected.test(block.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Late reports and records of release a869f147 have no presence, but count in their minutes. */
  private Group summariseGroup(
      String name,
      String title,
      Map<Long, Viewing> minutes,
      ToLongFunction<Presence> getDurationMs) {
    long peakMs = presenceByStartMs.values().stream().mapToLong(getDurationMs).max().orElse(0);
    return new Group(
        name,
        title,
        minutes.values().stream()
            .mapToDouble(ReportBuilder::computeViewers)
            .reduce((double) peakMs / Presence.INTERVAL_MS, Math::max),
        Figures.computeFigures(
            minutes.values().stream().reduce(Viewing.NONE, Viewing::addViewing)));
  }

  private static double computeViewers(Viewing minute) {
    return MatchReport.toMinutes(minute.sumSubscribedMs());
  }

  private List<Incident> listGaps() {
    List<Incident> gaps = new ArrayList<>();
    coverageByEdgeId.forEach(
        (edgeId, coverage) ->
            coverage
                .listGaps(startMs + BOUNDARY_TOLERANCE_MS, findGapLimitMs(coverage))
                .forEach(
                    gap -> gaps.add(createIncident(gap, "Edge " + edgeId + " has no record"))));
    return gaps;
  }

  /** The last viewers may have stayed during a gap that follows them, if the edge resumed later. */
  private long findGapLimitMs(Intervals coverage) {
    return coverage.listGaps(0, Long.MAX_VALUE).stream()
        .filter(gap -> Math.abs(gap.startMs() - endMs) <= BOUNDARY_TOLERANCE_MS)
        .mapToLong(Intervals.Interval::endMs)
        .filter(gapEndMs -> gapEndMs < Long.MAX_VALUE)
        .max()
        .orElse(endMs - BOUNDARY_TOLERANCE_MS);
  }

  private List<Incident> listQualityIncidents(String stand, Map<Long, Viewing> minutes) {
    Intervals degraded = new Intervals();
    minutes.forEach(
        (minuteMs, viewing) -> {
          long motionMs = viewing.fullMs() + viewing.reducedMs();
          if (motionMs < MIN_MOTION_SHARE * viewing.sumSubscribedMs()) {
            degraded.addInterval(minuteMs, minuteMs + AudienceRecord.MINUTE_MS);
          }
        });
    return listIncidents(
        degraded,
        "%s had moving video for less than %d %% of the time"
            .formatted(stand, Math.round(100 * MIN_MOTION_SHARE)));
  }

  private String describeOutage(String source) {
    return source.equals(AudienceRecord.Outage.ORIGIN)
        ? "An edge had no contact with the origin's leader"
        : "No video from the camera " + getTitle(source);
  }

  private List<Incident> listIncidents(Intervals intervals, String description) {
    return intervals.listParts(startMs, endMs).stream()
        .map(part -> createIncident(part, description))
        .toList();
  }

  private static Incident createIncident(Intervals.Interval interval, String description) {
    return new Incident(formatTime(interval.startMs()), formatTime(interval.endMs()), description);
  }

  private String getTitle(String camera) {
    return titles.getOrDefault(camera, camera);
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(timeMs / 1000).toString();
  }
}
