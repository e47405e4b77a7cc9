package org.gareplay.server.edge;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;

/** Exposes the latest {@link EdgeReport} as meters. */
final class EdgeMetrics {
  private static final String PREFIX = "gareplay.edge.";

  private final MeterRegistry registry;
  private volatile EdgeReport report =
      new EdgeReport(0, false, new EdgeStatus(0, 0, List.of(), Map.of()));

  EdgeMetrics(MeterRegistry registry) {
    this.registry = registry;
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
    for (Outcome outcome : Outcome.values()) {
      FunctionCounter.builder(
              PREFIX + "segments.played",
              this,
              metrics ->
                  metrics.sumClusters(cluster -> cluster.outcomeCounts().getOrDefault(outcome, 0L)))
          .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  void updateMeters(EdgeReport latestReport) {
    report = latestReport;
    for (String name : latestReport.status().counters().keySet()) {
      FunctionCounter.builder(
              PREFIX + name,
              this,
              metrics -> metrics.report.status().counters().getOrDefault(name, 0L))
          .register(registry);
    }
  }

  private void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).register(registry);
  }

  private double sumClusters(ToDoubleFunction<EdgeStatus.Cluster> value) {
    return report.status().clusters().stream().mapToDouble(value).sum();
  }
}
