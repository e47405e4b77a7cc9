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

  private final Map<String, Long> stoppedAtMsByName = new HashMap<>();

  /** For each name, the end of each past stop by its start. A removal covers all earlier time. */
  private final Map<String, NavigableMap<Long, Long>> stopsByName = new HashMap<>();

  void applyDirectory(Directory previous, Directory next, long timeMs) {
    updateStops(previous, next, timeMs);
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

  private void updateStops(Directory previous, Directory next, long timeMs) {
    for (Directory.Entry entry : listStoppedStreams(previous)) {
      boolean removed =
          next.removedId() == entry.streamId()
              || (entry.stopped() && next.findStream(entry.name()) == null);
      if (removed || !next.isStopped(entry.streamId())) {
        NavigableMap<Long, Long> stops =
            stopsByName.computeIfAbsent(entry.name(), name -> new TreeMap<>());
        long startMs = Objects.requireNonNull(stoppedAtMsByName.remove(entry.name()));
        if (removed) {
          stops.clear();
          startMs = Long.MIN_VALUE;
          formerStreamsByName.computeIfPresent(
              entry.name(), (name, former) -> former.withStopped(true));
        }
        stops.put(startMs, timeMs);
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
    NavigableMap<Long, Long> stops = stopsByName.get(name);
    Map.Entry<Long, Long> stop = stops == null ? null : stops.lowerEntry(endMs);
    return stop != null && stop.getValue() > startMs;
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
