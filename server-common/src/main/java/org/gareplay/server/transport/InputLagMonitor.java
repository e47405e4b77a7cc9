package org.gareplay.server.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long input may have waited in the sockets of I/O threads and in the queue of the
 * loop that consumes it. Each I/O thread sends timestamps through the same queue as its messages.
 */
final class InputLagMonitor {
  private static final long PROBE_INTERVAL_US = 20_000;

  private final Executor consumer;
  private final List<Probe> probes = new ArrayList<>();

  @SuppressWarnings("FutureReturnValueIgnored") // The probes end with their threads.
  InputLagMonitor(Executor consumer, EventLoopGroup workers) {
    this.consumer = consumer;
    for (EventExecutor worker : workers) {
      Probe probe = new Probe();
      probes.add(probe);
      worker.scheduleWithFixedDelay(
          probe::sendTimestamp, 0, PROBE_INTERVAL_US, TimeUnit.MICROSECONDS);
    }
  }

  /** Returns the slowest thread's lag beyond the probes' own delay. Thread-safe. */
  long getLagUs() {
    long nowNs = System.nanoTime();
    long maxAgeNs = 0;
    for (Probe probe : probes) {
      maxAgeNs = Math.max(maxAgeNs, nowNs - probe.consumedUpToNs);
    }
    return Math.max(0, maxAgeNs / 1000 - 2 * PROBE_INTERVAL_US);
  }

  private final class Probe {
    /** Confined to the I/O thread. */
    private long previousRunNs = System.nanoTime();

    /** Only the consumer writes this. */
    private volatile long consumedUpToNs = previousRunNs;

    /** Sends the time of the previous run, because the sockets were read between the two runs. */
    void sendTimestamp() {
      long readUpToNs = previousRunNs;
      previousRunNs = System.nanoTime();
      consumer.execute(() -> consumedUpToNs = readUpToNs);
    }
  }
}
