package org.gareplay.emulator.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.coordinator.Demand;
import org.gareplay.protocol.edge.coordinator.UtilityAllocator;

/** Scores the edges' statuses: how zones divided their capacity, and what it would have allowed. */
public final class CapacityScorer {
  /** A block's measured capacity is this quantile, so slow starts and overloads count as losses. */
  private static final double CAPACITY_QUANTILE = 0.9;

  private final List<StreamSettings> streams;
  private final double warmupS;
  private final List<List<EdgeStatus.Cluster>> clustersBySecond = new ArrayList<>();
  private final Map<Integer, List<EdgeStatus.Cluster>> samplesByBlock = new TreeMap<>();
  private final Map<String, Integer> viewerSecondsByStream = new HashMap<>();

  public CapacityScorer(List<StreamSettings> streams, double warmupS) {
    this.streams = streams;
    this.warmupS = warmupS;
  }

  /** Adds the status of each running edge at the end of the next second. */
  public void addSecond(List<EdgeStatus> statuses) {
    List<EdgeStatus.Cluster> clusters =
        statuses.stream()
            .flatMap(status -> status.clusters().stream())
            .filter(cluster -> cluster.capacity() != null && cluster.phoneCount() > 0)
            .toList();
    clustersBySecond.add(clusters);
    if (clustersBySecond.size() <= warmupS) {
      return;
    }
    for (EdgeStatus.Cluster cluster : clusters) {
      if (!getCapacity(cluster).cameraMbps().isEmpty()) {
        samplesByBlock.computeIfAbsent(cluster.block(), block -> new ArrayList<>()).add(cluster);
      }
    }
    for (EdgeStatus status : statuses) {
      for (EdgeStatus.Stream stream : status.streams()) {
        viewerSecondsByStream.merge(stream.name(), stream.viewerCount(), Integer::sum);
      }
    }
  }

  /** Returns the keys for report.json. */
  public Map<String, Object> getScores() {
    Map<String, List<Double>> series = new LinkedHashMap<>();
    series.put("capacity_mbps", listMeans(cluster -> getCapacity(cluster).mbps()));
    series.put(
        "camera_mbps",
        listMeans(
            cluster ->
                getCapacity(cluster).cameraMbps().values().stream().reduce(0.0, Double::sum)));
    series.put("replay_mbps", listMeans(cluster -> getCapacity(cluster).replayMbps()));
    series.put("rate_mbps", listMeans(EdgeStatus.Cluster::rateMbps));
    series.put("redundancy", listMeans(EdgeStatus.Cluster::redundancy));
    return Map.of("ideal_mbps", getIdealMbps(), "zone_series", series);
  }

  private List<Double> listMeans(ToDoubleFunction<EdgeStatus.Cluster> getter) {
    return clustersBySecond.stream()
        .map(clusters -> Math.rint(100 * getPhoneMean(clusters, getter)) / 100)
        .toList();
  }

  private double getIdealMbps() {
    Map<Integer, Double> idealMbpsByBlock = new HashMap<>();
    samplesByBlock.forEach(
        (block, samples) -> {
          double[] mbps =
              samples.stream().mapToDouble(sample -> getCapacity(sample).mbps()).sorted().toArray();
          idealMbpsByBlock.put(block, getIdealMbps(mbps[(int) (CAPACITY_QUANTILE * mbps.length)]));
        });
    return getPhoneMean(
        samplesByBlock.values().stream().flatMap(List::stream).toList(),
        sample -> idealMbpsByBlock.getOrDefault(sample.block(), 0.0));
  }

  /** Returns the viewers' mean bitrate if cameras alone share {@code capacityMbps}. */
  private double getIdealMbps(double capacityMbps) {
    List<Demand> demands = new ArrayList<>();
    for (StreamSettings stream : streams) {
      int audience = viewerSecondsByStream.getOrDefault(stream.name(), 0);
      if (audience > 0) {
        demands.add(new Demand(demands.size(), stream.getFormat().renditionKbps(), audience, 1));
      }
    }
    int[] renditions =
        UtilityAllocator.allocateRenditions(demands, new int[demands.size()], 1000 * capacityMbps);
    double kbpsSum =
        demands.stream()
            .mapToDouble(
                demand -> (double) demand.audience() * demand.getKbps(renditions[demand.id()]))
            .sum();
    return kbpsSum / 1000 / Math.max(1, demands.stream().mapToLong(Demand::audience).sum());
  }

  private static double getPhoneMean(
      List<EdgeStatus.Cluster> clusters, ToDoubleFunction<EdgeStatus.Cluster> getter) {
    return clusters.stream()
            .mapToDouble(cluster -> cluster.phoneCount() * getter.applyAsDouble(cluster))
            .sum()
        / Math.max(1, clusters.stream().mapToLong(EdgeStatus.Cluster::phoneCount).sum());
  }

  private static EdgeStatus.ZoneCapacity getCapacity(EdgeStatus.Cluster cluster) {
    return Objects.requireNonNull(cluster.capacity());
  }
}
