package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Requested;

/** Scores replays and the recovery of missed live segments. */
final class RequestScorer implements Scorer {
  private static final long NEVER_US = Long.MAX_VALUE;

  private record Requester(int phone, HistoryEvent.Source source) {}

  /** All that one phone requested from one source; fetch times are indexed by segment. */
  private record Transfer(
      boolean isClip, long requestedUs, NavigableMap<Integer, Long> fetchTimesUs) {}

  private final Map<Requester, Transfer> transfers = new HashMap<>();
  private final Map<Integer, Integer> activeCrashCountByPhone = new HashMap<>();

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Requested requested) {
      transfers
          .computeIfAbsent(
              new Requester(requested.phone(), requested.source()),
              key -> new Transfer(key.source.isClip(), requested.timeUs(), new TreeMap<>()))
          .fetchTimesUs
          .putIfAbsent(requested.segment(), NEVER_US);
    } else if (event instanceof Fault fault && fault.action().equals("crash")) {
      fault
          .phones()
          .forEach(
              phone -> activeCrashCountByPhone.merge(phone, fault.undo() ? -1 : 1, Integer::sum));
    } else if (event instanceof Fetched fetched) {
      Transfer transfer = transfers.get(new Requester(fetched.phone(), fetched.source()));
      if (transfer != null) {
        transfer.fetchTimesUs.replace(fetched.segment(), NEVER_US, fetched.timeUs());
      }
    }
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    List<Transfer> plays = transfers.values().stream().filter(Transfer::isClip).toList();
    List<Transfer> recoveries =
        transfers.values().stream().filter(transfer -> !transfer.isClip).toList();
    Durations startDelays = new Durations();
    int startedCount = 0;
    int stalledCount = 0;
    for (Transfer play : plays) {
      long startUs = play.fetchTimesUs.getOrDefault(0, NEVER_US);
      if (startUs == NEVER_US) {
        startDelays.addInfinite();
      } else {
        startDelays.addDuration(startUs - play.requestedUs);
        startedCount++;
        stalledCount += hasStalled(play, startUs, endUs) ? 1 : 0;
      }
    }
    report.put("clip_start_p50_ms", startDelays.getPercentileMs(50));
    report.put("clip_start_p95_ms", startDelays.getPercentileMs(95));
    report.put("clip_stall_share", Ratios.divideOrDefault(stalledCount, startedCount, 0));
    report.put("clip_complete_share", getServedShare(plays));
    report.put("clip_request_count", plays.size());
    report.put("recovered_share", getServedShare(recoveries));
    report.put("recovery_request_count", streamFetchTimes(recoveries).count());
    List<Transfer> ofRunningPhones =
        transfers.entrySet().stream()
            .filter(entry -> activeCrashCountByPhone.getOrDefault(entry.getKey().phone, 0) <= 0)
            .map(Map.Entry::getValue)
            .toList();
    report.put(
        "pending_request_count",
        streamFetchTimes(ofRunningPhones).filter(timeUs -> timeUs == NEVER_US).count());
  }

  private static boolean hasStalled(Transfer play, long startUs, long endUs) {
    return play.fetchTimesUs.entrySet().stream()
        .anyMatch(
            fetch ->
                Math.min(fetch.getValue(), endUs)
                    > startUs + fetch.getKey() * HistoryEvent.SEGMENT_US);
  }

  private static double getServedShare(List<Transfer> transfers) {
    long servedCount = streamFetchTimes(transfers).filter(timeUs -> timeUs != NEVER_US).count();
    return Ratios.divideOrDefault(servedCount, streamFetchTimes(transfers).count(), 1);
  }

  private static Stream<Long> streamFetchTimes(List<Transfer> transfers) {
    return transfers.stream().flatMap(transfer -> transfer.fetchTimesUs.values().stream());
  }
}
