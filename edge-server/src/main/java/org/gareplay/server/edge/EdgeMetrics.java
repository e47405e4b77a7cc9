package org.gareplay.server.edge;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Exposes the latest {@link EdgeReport} as meters. */
final class EdgeMetrics {
  private static final String PREFIX = "gareplay.edge.";

  private record StreamGauge(
      String name, String description, Function<StreamHealth, @Nullable Number> value) {}

  private static final List<StreamGauge> STREAM_GAUGES =
      List.of(
          new StreamGauge(
              "live",
              "1 if the stream has current video",
              stream -> stream.state() == StreamHealth.State.LIVE ? 1 : 0),
          new StreamGauge(
              "silent",
              "1 if the stream lacks video, and has neither ended nor been stopped",
              stream -> stream.state() == StreamHealth.State.SILENT ? 1 : 0),
          new StreamGauge(
              "stopped",
              "1 if an operator has stopped the stream",
              stream -> stream.state() == StreamHealth.State.STOPPED ? 1 : 0),
          new StreamGauge("viewers", "Phones that watch the stream", StreamHealth::viewerCount),
          new StreamGauge(
              "played.mbps",
              "Mean bitrate that the viewers play, in Mbit/s",
              StreamHealth::playedMbps),
          new StreamGauge(
              "full.share",
              "Share of the playback in full quality",
              stream -> stream.playback().computeShare(stream.playback().full())),
          new StreamGauge(
              "motion.share",
              "Share of the playback with moving video",
              stream -> stream.playback().computeMotionShare()));

  private final MeterRegistry registry;
  private final Set<String> counterNames = new HashSet<>();
  private final Map<String, List<Meter>> metersByStream = new HashMap<>();
  private volatile EdgeReport report;

  EdgeMetrics(MeterRegistry registry, EdgeReport firstReport) {
    this.registry = registry;
    report = firstReport;
    registerGauge(
        "tower.mbps", "Downlink rate to the phones, in Mbit/s", () -> report.recent().towerMbps());
    registerGauge(
        "origin.connected",
        "1 if the leader of the origin answered recently",
        () -> report.originConnected() ? 1 : 0);
    registerGauge(
        "receipts.stored",
        "1 if the edge can store its commit receipts",
        () -> report.diskProblem() == null ? 1 : 0);
    registerGauge(
        "unicast.mbps",
        "Rate that one unicast stream per viewer would need, in Mbit/s",
        () -> report.status().unicastMbps());
    registerGauge("phones", "Enrolled phones", () -> sumClusters(EdgeStatus.Cluster::phoneCount));
    registerGauge(
        "heads", "Appointed heads", () -> sumClusters(cluster -> cluster.headPhoneIds().size()));
    registerGauge(
        "airtime.demand.max",
        "Highest ratio of the watched top renditions to the channel capacity",
        () ->
            report.status().clusters().stream()
                .mapToDouble(EdgeStatus.Cluster::airtimeDemand)
                .max()
                .orElse(0));
  }

  synchronized void updateMeters(EdgeReport latestReport) {
    report = latestReport;
    List<String> names = latestReport.recent().streams().stream().map(StreamHealth::name).toList();
    metersByStream.forEach(
        (name, meters) -> {
          if (!names.contains(name)) {
            meters.forEach(registry::remove);
          }
        });
    metersByStream.keySet().retainAll(names);
    names.forEach(name -> metersByStream.computeIfAbsent(name, this::registerStream));
    for (String name : latestReport.status().counters().keySet()) {
      if (!counterNames.add(name)) {
        continue;
      }
      FunctionCounter.builder(
              PREFIX + name,
              this,
              metrics -> metrics.report.status().counters().getOrDefault(name, 0L))
          .description("Protocol counter of the edge: " + name.replace('_', ' '))
          .register(registry);
    }
  }

  private List<Meter> registerStream(String name) {
    List<Meter> meters = new ArrayList<>();
    for (StreamGauge gauge : STREAM_GAUGES) {
      meters.add(
          Gauge.builder(PREFIX + "stream." + gauge.name, () -> readStream(name, gauge.value))
              .description(gauge.description)
              .tag("stream", name)
              .register(registry));
    }
    for (Outcome outcome : Outcome.values()) {
      meters.add(
          FunctionCounter.builder(
                  PREFIX + "segments.played", this, metrics -> metrics.countOutcomes(name, outcome))
              .description("Segment outcomes that phones reported")
              .tags("stream", name, "outcome", outcome.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    return meters;
  }

  private Number readStream(String name, Function<StreamHealth, @Nullable Number> value) {
    return report.recent().streams().stream()
        .filter(stream -> stream.name().equals(name))
        .findFirst()
        .map(value)
        .orElse(Double.NaN);
  }

  private long countOutcomes(String name, Outcome outcome) {
    return report.status().streams().stream()
        .filter(stream -> stream.name().equals(name))
        .mapToLong(stream -> stream.outcomeCounts().getOrDefault(outcome, 0L))
        .sum();
  }

  private void registerGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).description(description).register(registry);
  }

  private double sumClusters(ToDoubleFunction<EdgeStatus.Cluster> value) {
    return report.status().clusters().stream().mapToDouble(value).sum();
  }
}
