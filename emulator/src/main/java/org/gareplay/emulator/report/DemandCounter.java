package org.gareplay.emulator.report;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.ClipPublished;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.SegmentKey;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;

/**
 * Counts the distinct video bytes that each cluster requested. A cluster requests a live segment if
 * one of its phones watches the stream when the capture ends.
 */
final class DemandCounter implements Consumer<HistoryEvent> {
  private static final class SegmentDemand {
    final BitSet clusters = new BitSet();
    long byteCount;
  }

  private final Venue venue;
  private final Map<String, ClipSettings.Source> cutsByClip = new HashMap<>();
  private final Map<String, Map<Integer, Integer>> viewerClustersByStream = new HashMap<>();
  private final Map<SegmentKey, SegmentDemand> demands = new HashMap<>();

  DemandCounter(Scenario scenario, Venue venue) {
    this.venue = venue;
    for (ClipSettings clip : scenario.clips()) {
      if (clip.from() != null) {
        cutsByClip.put(clip.name(), clip.from());
      }
    }
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Online online) {
      getViewerClusters(online.stream()).put(online.phone(), online.cluster());
    } else if (event instanceof Offline offline) {
      getViewerClusters(offline.stream()).remove(offline.phone());
    } else if (event instanceof Captured captured) {
      SegmentDemand demand =
          getDemand(HistoryEvent.Source.ofStream(captured.stream()), captured.segment());
      demand.byteCount = captured.byteCount();
      getViewerClusters(captured.stream()).values().forEach(demand.clusters::set);
    } else if (event instanceof ClipPublished clip) {
      for (int index = 0; index < clip.byteCounts().size(); index++) {
        getDemand(HistoryEvent.Source.ofClip(clip.clip()), index).byteCount =
            clip.byteCounts().get(index);
      }
    } else if (event instanceof Requested requested) {
      getDemand(requested.source(), requested.segment())
          .clusters
          .set(venue.phones().get(requested.phone()).cluster());
    }
  }

  /** Returns the bytes that at least one cluster requested. */
  long getDistinctBytes() {
    return demands.values().stream()
        .mapToLong(demand -> demand.clusters.isEmpty() ? 0 : demand.byteCount)
        .sum();
  }

  /** Returns the sum over clusters of the bytes that each one requested. */
  long getClusterBytes() {
    return demands.values().stream()
        .mapToLong(demand -> demand.byteCount * demand.clusters.cardinality())
        .sum();
  }

  private Map<Integer, Integer> getViewerClusters(String stream) {
    return viewerClustersByStream.computeIfAbsent(stream, key -> new HashMap<>());
  }

  private SegmentDemand getDemand(HistoryEvent.Source source, int segment) {
    ClipSettings.Source cut = source.isClip() ? cutsByClip.get(source.name()) : null;
    SegmentKey key =
        cut == null
            ? new SegmentKey(source, segment)
            : SegmentKey.ofStream(cut.stream(), cut.first() + segment);
    return demands.computeIfAbsent(key, unused -> new SegmentDemand());
  }
}
