package org.gareplay.emulator.report;

import java.util.BitSet;
import java.util.Collection;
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
import org.gareplay.emulator.scenario.Venue;

/**
 * Counts the distinct video bytes, in the top rendition, that each cluster requested. A cluster
 * requests a live segment if one of its phones watches the stream when the capture ends.
 */
final class DemandCounter implements Consumer<HistoryEvent> {
  private static final class SegmentDemand {
    final BitSet clusters = new BitSet();
    long byteCount;

    /** Identifies a segment that is in a stream and in clips. Empty until the source is known. */
    String sha256 = "";
  }

  private final Venue venue;

  private final Map<String, Map<Integer, Integer>> viewerClustersByStream = new HashMap<>();
  private final Map<SegmentKey, SegmentDemand> demands = new HashMap<>();

  DemandCounter(Venue venue) {
    this.venue = venue;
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
      demand.byteCount = captured.renditions().get(0).byteCount();
      demand.sha256 = captured.renditions().get(0).sha256();
      getViewerClusters(captured.stream()).values().forEach(demand.clusters::set);
    } else if (event instanceof ClipPublished clip) {
      HistoryEvent.ClipRendition top = clip.renditions().get(0);
      for (int index = 0; index < top.byteCounts().size(); index++) {
        SegmentDemand demand = getDemand(HistoryEvent.Source.ofClip(clip.clip()), index);
        demand.byteCount = top.byteCounts().get(index);
        demand.sha256 = top.sha256s().get(index);
      }
    } else if (event instanceof Requested requested) {
      getDemand(requested.source(), requested.segment())
          .clusters
          .set(venue.phones().get(requested.phone()).cluster());
    }
  }

  /** Returns the bytes that at least one cluster requested. */
  long getDistinctBytes() {
    return mergeDemands().stream()
        .mapToLong(demand -> demand.clusters.isEmpty() ? 0 : demand.byteCount)
        .sum();
  }

  /** Returns the sum over clusters of the bytes that each one requested. */
  long getClusterBytes() {
    return mergeDemands().stream()
        .mapToLong(demand -> demand.byteCount * demand.clusters.cardinality())
        .sum();
  }

  private Map<Integer, Integer> getViewerClusters(String stream) {
    return viewerClustersByStream.computeIfAbsent(stream, key -> new HashMap<>());
  }

  private SegmentDemand getDemand(HistoryEvent.Source source, int segment) {
    return demands.computeIfAbsent(new SegmentKey(source, segment), unused -> new SegmentDemand());
  }

  private Collection<SegmentDemand> mergeDemands() {
    Map<String, SegmentDemand> demandsByHash = new HashMap<>();
    for (SegmentDemand demand : demands.values()) {
      SegmentDemand merged =
          demandsByHash.computeIfAbsent(demand.sha256, key -> new SegmentDemand());
      merged.byteCount = demand.byteCount;
      merged.clusters.or(demand.clusters);
    }
    return demandsByHash.values();
  }
}
