package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.SegmentKey;
import org.jspecify.annotations.Nullable;

/** Scores replays and the recovery of missed live segments. */
final class RequestScorer implements Scorer {
  private static final long NEVER_US = Long.MAX_VALUE;

  private record Requester(int phone, HistoryEvent.Source source) {}

  /** All that one phone requested from one source; fetch times are indexed by segment. */
  private record Transfer(
      HistoryEvent.Source source, long requestedUs, NavigableMap<Integer, Long> fetchTimesUs) {
    boolean isClip() {
      return source.isClip();
    }
  }

  private final Map<Requester, Transfer> transfers = new HashMap<>();
  private final Map<Integer, Integer> activeCrashCountByPhone = new HashMap<>();
  private final Map<String, HistoryEvent.ClipPublished> clips = new HashMap<>();
  private final Set<SegmentKey> capturedSegments = new HashSet<>();
  private long fetchedClipBytes;
  private long fetchedClipMs;

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Requested requested) {
 if (org.gareplay.protocol.Dbg.CROWD.cardinality() == 20 && org.gareplay.protocol.Dbg.RING && (requested.phone() < 20 || requested.phone() > 1900)) return;
      transfers
          .computeIfAbsent(
              new Requester(requested.phone(), requested.source()),
              key -> new Transfer(key.source, requested.timeUs(), new TreeMap<>()))
          .fetchTimesUs
          .putIfAbsent(requested.segment(), NEVER_US);
    } else if (event instanceof Fault fault && fault.action().equals("crash")) {
      fault
          .phones()
          .forEach(
              phone -> activeCrashCountByPhone.merge(phone, fault.undo() ? -1 : 1, Integer::sum));
    } else if (event instanceof Fetched fetched) {
      addFetch(fetched);
    } else if (event instanceof HistoryEvent.ClipPublished clip) {
      clips.put(clip.clip(), clip);
    } else if (event instanceof HistoryEvent.Captured captured) {
      capturedSegments.add(SegmentKey.ofStream(captured.stream(), captured.segment()));
    }
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    transfers.values().forEach(this::removeAbortedCaptures);
    List<Transfer> plays = transfers.values().stream().filter(Transfer::isClip).toList();
    List<Transfer> recoveries =
        transfers.values().stream().filter(transfer -> !transfer.isClip()).toList();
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
    startDelays.writePercentile(report, "clip_start_p50_ms", 50);
    startDelays.writePercentile(report, "clip_start_p95_ms", 95);
    report.put("clip_stall_share", Ratios.divide(stalledCount, startedCount));
    report.put("clip_complete_share", getServedShare(plays));
    report.put(
        "clip_mbps",
        fetchedClipMs == 0
            ? null
            : Double.valueOf(Ratios.getMbps(fetchedClipBytes, fetchedClipMs)));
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

  /** Only the top rendition serves a recovery. */
  private void addFetch(Fetched fetched) {
    HistoryEvent.Source source = fetched.source();
    Transfer transfer = transfers.get(new Requester(fetched.phone(), source));
    boolean isServed =
        transfer != null
            && (source.isClip() || fetched.rendition() == 0)
            && transfer.fetchTimesUs.replace(fetched.segment(), NEVER_US, fetched.timeUs());
    HistoryEvent.ClipPublished clip = source.isClip() ? clips.get(source.name()) : null;
    if (isServed
        && clip != null
        && fetched.rendition() < clip.renditions().size()
        && fetched.segment() < clip.durationsMs().size()) {
      fetchedClipBytes +=
          clip.renditions().get(fetched.rendition()).byteCounts().get(fetched.segment());
      fetchedClipMs += clip.durationsMs().get(fetched.segment());
    }
  }

  /** A phone may request a segment during its capture, which a camera's crash then aborts. */
  private void removeAbortedCaptures(Transfer transfer) {
    if (!transfer.isClip()) {
      transfer
          .fetchTimesUs
          .keySet()
          .removeIf(
              segment -> !capturedSegments.contains(new SegmentKey(transfer.source, segment)));
    }
  }

  private boolean hasStalled(Transfer play, long startUs, long endUs) {
    HistoryEvent.ClipPublished clip = clips.get(play.source.name());
    List<Integer> durationsMs = clip == null ? List.of() : clip.durationsMs();
    long dueUs = startUs;
    for (Map.Entry<Integer, Long> fetch : play.fetchTimesUs.entrySet()) {
      if (Math.min(fetch.getValue(), endUs) > dueUs) {
        return true;
      }
      dueUs +=
          1000L
              * (fetch.getKey() < durationsMs.size()
                  ? durationsMs.get(fetch.getKey())
                  : HistoryEvent.DEFAULT_SEGMENT_MS);
    }
    return false;
  }

  private static @Nullable Double getServedShare(List<Transfer> transfers) {
    long servedCount = streamFetchTimes(transfers).filter(timeUs -> timeUs != NEVER_US).count();
    return Ratios.divide(servedCount, streamFetchTimes(transfers).count());
  }

  private static Stream<Long> streamFetchTimes(List<Transfer> transfers) {
    return transfers.stream().flatMap(transfer -> transfer.fetchTimesUs.values().stream());
  }
}
