package org.gareplay.server.edge;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Exposes the latest {@link EdgeReport} as meters. */
final class EdgeMetrics {
  private static final String PREFIX = "gareplay.edge.";

  private final MeterRegistry registry;
  private final Map<String, List<Meter>> metersByStream = new HashMap<>();
  private volatile EdgeReport report;

  EdgeMetrics(MeterRegistry registry, EdgeReport firstReport) {
    this.registry = registry;
    report = firstReport;
    registerGauge("tower.mbps", () -> report.recent().towerMbps());
    registerGauge("origin.connected", () -> report.originConnected() ? 1 : 0);
    registerGauge("unicast.mbps", () -> report.status().unicastMbps());
    registerGauge("phones", () -> sumClusters(EdgeStatus.Cluster::phoneCount));
    registerGauge("heads", () -> sumClusters(cluster -> cluster.headPhoneIds().size()));
    registerGauge(
        "airtime.demand.max",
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
      FunctionCounter.builder(
              PREFIX + name,
              this,
              metrics -> metrics.report.status().counters().getOrDefault(name, 0L))
          .register(registry);
    }
  }

  private List<Meter> registerStream(String name) {
    Map<String, Function<StreamHealth, @Nullable Number>> gauges =
        Map.of(
            "live",
            stream -> stream.state() == StreamHealth.State.LIVE ? 1 : 0,
            "stopped",
            stream -> stream.state() == StreamHealth.State.STOPPED ? 1 : 0,
            "viewers",
            StreamHealth::viewerCount,
            "played.mbps",
            StreamHealth::playedMbps,
            "full.share",
            stream -> stream.playback().computeShare(stream.playback().full()),
            "motion.share",
            stream -> stream.playback().computeMotionShare());
    List<Meter> meters = new ArrayList<>();
    gauges.forEach(
        (suffix, value) ->
            meters.add(
                Gauge.builder(PREFIX + "stream." + suffix, () -> readStream(name, value))
                    .tag("stream", name)
                    .register(registry)));
    for (Outcome outcome : Outcome.values()) {
      meters.add(
          FunctionCounter.builder(
                  PREFIX + "segments.played", this, metrics -> metrics.countOutcomes(name, outcome))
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

  private void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).register(registry);
  }

  private double sumClusters(ToDoubleFunction<EdgeStatus.Cluster> value) {
    return report.status().clusters().stream().mapToDouble(value).sum();
  }
}
