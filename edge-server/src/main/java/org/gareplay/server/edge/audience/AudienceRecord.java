package org.gareplay.server.edge.audience;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.Presence;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.server.transport.Json;

/**
 * What one edge counted in an uninterrupted part of one minute. Times are UTC.
 *
 * @param endMs the time of the last sample, which decides the minute
 * @param viewing by camera name and block
 * @param lateViewing what phones reported late, by the start of the minute of its playback
 * @param repeatedReports late reports that another record may count too
 * @param unsettledReportIds counted reports that another record may repeat
 * @param titles by camera name
 * @param presence by the interval's start in match time
 * @param recordingSinceMs a time at which this edge is known to have recorded the match; 0 in
 *     records of release a869f147
 */
public record AudienceRecord(
    int version,
    long startMs,
    long endMs,
    long towerBytes,
    Map<String, Map<Integer, Viewing>> viewing,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Long, Map<String, Map<Integer, Viewing>>> lateViewing,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RepeatedReport> repeatedReports,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> unsettledReportIds,
    Map<String, String> titles,
    List<Outage> outages,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Long, Presence> presence,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Long recordingSinceMs) {
  public static final int VERSION = 1;
  public static final long MINUTE_MS = 60_000;

  /** Writes each {@link Viewing} as an array. */
  public static final ObjectMapper MAPPER = Json.MAPPER.copy();

  static {
    MAPPER
        .configOverride(Viewing.class)
        .setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY));
  }

  /** A time without video from {@code source}: a camera's name, or {@link #ORIGIN}. */
  public record Outage(String source, long startMs, long endMs) {
    public static final String ORIGIN = "";
  }

  /** One report of a phone, whose {@code id} cannot be linked to that phone. */
  public record RepeatedReport(long id, long minuteMs, String camera, int block, Viewing viewing) {}

  public AudienceRecord {
    if (version != VERSION) {
      throw new IllegalArgumentException("version must be " + VERSION + ", got " + version);
    }
  }

  public long computeMinuteMs() {
    return truncateToMinute(endMs);
  }

  static long truncateToMinute(long timeMs) {
    return timeMs - timeMs % MINUTE_MS;
  }

  private static Map<String, Map<Integer, Viewing>> sumViewing(
      Map<String, Map<Integer, Viewing>> first, Map<String, Map<Integer, Viewing>> second) {
    Map<String, Map<Integer, Viewing>> sums = new HashMap<>();
    for (Map<String, Map<Integer, Viewing>> part : List.of(first, second)) {
      part.forEach(
          (camera, blocks) -> {
            Map<Integer, Viewing> sum = sums.computeIfAbsent(camera, key -> new HashMap<>());
            blocks.forEach((block, added) -> sum.merge(block, added, Viewing::addViewing));
          });
    }
    return sums;
  }

  /** Returns the sum of this record and the one that follows it. */
  AudienceRecord appendRecord(AudienceRecord next) {
    Map<Long, Map<String, Map<Integer, Viewing>>> lateSums = new HashMap<>(lateViewing);
    next.lateViewing.forEach(
        (minuteMs, added) -> lateSums.merge(minuteMs, added, AudienceRecord::sumViewing));
    Map<String, String> allTitles = new HashMap<>(titles);
    allTitles.putAll(next.titles);
    Map<Long, Presence> presenceSums = new HashMap<>(presence);
    next.presence.forEach(
        (timeMs, added) -> presenceSums.merge(timeMs, added, Presence::addPresence));
    List<Outage> allOutages = new ArrayList<>(outages);
    for (Outage outage : next.outages) {
      Outage previous =
          allOutages.stream()
              .filter(old -> old.source.equals(outage.source) && old.endMs == outage.startMs)
              .findAny()
              .orElse(outage);
      allOutages.remove(previous);
      allOutages.add(new Outage(outage.source, previous.startMs, outage.endMs));
    }
    return new AudienceRecord(
        VERSION,
        startMs,
        next.endMs,
        towerBytes + next.towerBytes,
        sumViewing(viewing, next.viewing),
        lateSums,
        Stream.concat(repeatedReports.stream(), next.repeatedReports.stream()).toList(),
        Stream.concat(unsettledReportIds.stream(), next.unsettledReportIds.stream()).toList(),
        allTitles,
        allOutages,
        presenceSums,
        next.recordingSinceMs);
  }

  AudienceRecord addUnsettledIds(List<Long> reportIds) {
    return new AudienceRecord(
        VERSION,
        startMs,
        endMs,
        towerBytes,
        viewing,
        lateViewing,
        repeatedReports,
        Stream.concat(unsettledReportIds.stream(), reportIds.stream()).toList(),
        titles,
        outages,
        presence,
        recordingSinceMs);
  }
}
