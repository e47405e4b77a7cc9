package org.gareplay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.client.SuspendSwitch;

/** Keeps a phone on Linux's boot clock, which unlike {@link System#nanoTime} includes sleep. */
final class SleepMonitor implements AutoCloseable {
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final long POLL_INTERVAL_MS = 100;

  final SuspendSwitch suspendSwitch;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  @SuppressWarnings("FutureReturnValueIgnored") // The executor's shutdown ends the task.
  SleepMonitor() {
    suspendSwitch =
        new SuspendSwitch(
            Files.exists(UPTIME_FILE) ? SleepMonitor::readUptimeNs : System::nanoTime);
    executor.scheduleWithFixedDelay(
        suspendSwitch::detectSleep, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private static long readUptimeNs() {
    try {
      String seconds = Files.readString(UPTIME_FILE).split(" ", 2)[0];
      return new BigDecimal(seconds).movePointRight(9).longValueExact();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
