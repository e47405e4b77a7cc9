package org.gareplay.server.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Set;

/** The meters of the JVM and its host, which every server has. */
final class ProcessMetrics {
  /** Micrometer's names for these break the naming rules of Prometheus. */
  private static final Set<String> REPLACED_NAMES = Set.of("process.cpu.time", "system.cpu.count");

  private static final ProcessHandle PROCESS = ProcessHandle.current();

  private ProcessMetrics() {}

  static void registerMeters(MeterRegistry registry) {
    registry.config().meterFilter(MeterFilter.deny(id -> REPLACED_NAMES.contains(id.getName())));
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    FunctionCounter.builder(
            "process.cpu.seconds",
            PROCESS,
            process -> process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
        .description("User and system CPU time of the process")
        .register(registry);
    Gauge.builder("system.cpus", Runtime.getRuntime()::availableProcessors)
        .description("Processors that are available to the JVM")
        .register(registry);
  }
}
