package org.gareplay.server.origin.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** What the sequence of directories says about each stream, including those that have left them. */
public final class StreamHistory {
  /** The last entry of each name that has left the directory. An operator removed a stopped one. */
  private final Map<String, Directory.Entry> formerStreamsByName = new LinkedHashMap<>();

  private final Map<String, Set<Integer>> streamIdsByName = new HashMap<>();
  private final Map<Integer, Long> endedAtMsByStreamId = new HashMap<>();
  private final Set<Integer> titledStreamIds = new HashSet<>();

  /** The streams that have ranked first, or were listed when an operator changed the order. */
  private final Set<Integer> rankedStreamIds = new HashSet<>();

  private record StopEnd(long timeMs, int logIndex) {}

  private final Map<String, Long> stoppedAtMsByName = new HashMap<>();

  /** For each name, the end of each past stop by its start. A removal covers all earlier time. */
  private final Map<String, NavigableMap<Long, StopEnd>> stopsByName = new HashMap<>();

  void applyDirectory(Directory previous, Directory next, long timeMs, int logIndex) {
    updateStops(previous, next, timeMs, logIndex);
    updateRanks(previous, next);
    previous
        .streams()
        .forEach(entry -> formerStreamsByName.put(entry.name(), entry.withEnded(true)));
    for (Directory.Entry entry : next.streams()) {
      formerStreamsByName.remove(entry.name());
      streamIdsByName
          .computeIfAbsent(entry.name(), name -> new LinkedHashSet<>())
          .add(entry.streamId());
      if (entry.ended()) {
        endedAtMsByStreamId.putIfAbsent(entry.streamId(), timeMs);
      } else {
        endedAtMsByStreamId.remove(entry.streamId());
      }
      if (!entry.title().equals(entry.name())) {
        titledStreamIds.add(entry.streamId());
      }
    }
  }

  private void updateRanks(Directory previous, Directory next) {
    List<Integer> ids = next.streams().stream().map(Directory.Entry::streamId).toList();
    List<Integer> previousRanks =
        ids.stream().map(previous::getRank).filter(rank -> rank >= 0).toList();
    boolean reordered = !previousRanks.equals(previousRanks.stream().sorted().toList());
    ids.stream().limit(reordered ? ids.size() : 1).forEach(rankedStreamIds::add);
  }

  private void updateStops(Directory previous, Directory next, long timeMs, int logIndex) {
    for (Directory.Entry entry : listStoppedStreams(previous)) {
      boolean removed =
          next.removedId() == entry.streamId()
              || (entry.stopped() && next.findStream(entry.name()) == null);
      if (removed || !next.isStopped(entry.streamId())) {
        NavigableMap<Long, StopEnd> stops =
            stopsByName.computeIfAbsent(entry.name(), name -> new TreeMap<>());
        long startMs = Objects.requireNonNull(stoppedAtMsByName.remove(entry.name()));
        if (removed) {
          stops.clear();
          startMs = Long.MIN_VALUE;
          formerStreamsByName.computeIfPresent(
              entry.name(), (name, former) -> former.withStopped(true));
        }
        stops.put(startMs, new StopEnd(timeMs, logIndex));
      }
    }
    listStoppedStreams(next).forEach(entry -> stoppedAtMsByName.putIfAbsent(entry.name(), timeMs));
  }

  /** Includes archived streams, whose entries do not show the stop. */
  private List<Directory.Entry> listStoppedStreams(Directory directory) {
    return Stream.concat(
            directory.streams().stream().filter(Directory.Entry::stopped),
            formerStreamsByName.values().stream()
                .filter(former -> directory.stoppedIds().contains(former.streamId())))
        .toList();
  }

  /** Returns whether a stop that has ended overlaps {@code startMs} to {@code endMs}. */
  public boolean wasStopped(String name, long startMs, long endMs) {
    StopEnd stopEnd = findStopEnd(name, endMs);
    return stopEnd != null && stopEnd.timeMs > startMs;
  }

  /** Returns whether a stop began before {@code endMs}, and ended after entry {@code logIndex}. */
  public boolean wasStoppedAfterEntry(String name, int logIndex, long endMs) {
    StopEnd stopEnd = findStopEnd(name, endMs);
    return stopEnd != null && stopEnd.logIndex > logIndex;
  }

  /** Returns the match time at which the latest past stop ended, or 0 if there was none. */
  long getResumedAtMs(String name) {
    StopEnd stopEnd = findStopEnd(name, Long.MAX_VALUE);
    return stopEnd == null ? 0 : stopEnd.timeMs;
  }

  /** Lists each stream that has been in a directory. */
  List<Integer> listAllStreamIds() {
    return streamIdsByName.values().stream().flatMap(Set::stream).toList();
  }

  /** Returns the end of the last past stop that began before {@code timeMs}. */
  private @Nullable StopEnd findStopEnd(String name, long timeMs) {
    NavigableMap<Long, StopEnd> stops = stopsByName.get(name);
    Map.Entry<Long, StopEnd> stop = stops == null ? null : stops.lowerEntry(timeMs);
    return stop == null ? null : stop.getValue();
  }

  /** Returns whether the stream has ranked first, or the order has changed since it was added. */
  public boolean wasRanked(int streamId) {
    return rankedStreamIds.contains(streamId);
  }

  public Directory.@Nullable Entry findFormerStream(String name) {
    return formerStreamsByName.get(name);
  }

  Collection<Directory.Entry> listFormerStreams() {
    return formerStreamsByName.values();
  }

  /** Returns for how long the stream's camera has been ended, or -1 if it is not. */
  public long getEndedMs(int streamId, long nowMs) {
    Long endedAtMs = endedAtMsByStreamId.get(streamId);
    return endedAtMs == null ? -1 : nowMs - endedAtMs;
  }

  /** Returns whether the stream has ever had a title other than its name. */
  public boolean wasTitled(int streamId) {
    return titledStreamIds.contains(streamId);
  }

  List<Integer> listStreamIds(String name) {
    return List.copyOf(streamIdsByName.getOrDefault(name, Set.of()));
  }
}
