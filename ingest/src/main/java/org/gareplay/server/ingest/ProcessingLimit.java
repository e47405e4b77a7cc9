package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time that the consecutive processes of one input may take together. Thread-safe.
 *
 * <p>A trusted input gets wall-clock time, because it may be a URL. An untrusted file gets CPU
 * time, because exceeding the limit makes it invalid, and the host's load must not do that.
 */
final class ProcessingLimit {
  /** The decoder of an untrusted file has this many threads. */
  private static final int CORE_COUNT = 4;

  private static final long POLL_INTERVAL_MS = 100;

  private final Duration timeout;
  private final long startNs = System.nanoTime();

  /** Its interruption ends the processes, whose pipes a thread reads uninterruptibly. */
  private final Thread owner = Thread.currentThread();

  private long cpuNs;
  private long progressAtNs = startNs;
  private Duration processCpuTime = Duration.ZERO;
  private @Nullable Violation violation;

  private enum Violation {
    WALL_CLOCK_TIME,
    CPU_TIME,
    STALL,
    INTERRUPTION
  }

  ProcessingLimit(Duration timeout) {
    this.timeout = timeout;
  }

  /** Kills {@code process} once the limit is exceeded. The previous process must have ended. */
  synchronized void watchProcess(Process process, boolean trusted) {
    processCpuTime = Duration.ZERO;
    progressAtNs = System.nanoTime();
    pollProcess(process, trusted);
  }

  private synchronized void pollProcess(Process process, boolean trusted) {
    if (!process.isAlive()) {
      return;
    }
    if (violation == null) {
      violation = trusted ? findTimeout() : findCpuViolation(process);
    }
    if (violation == null) {
      CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> pollProcess(process, trusted));
    } else {
      // Unlike Process.destroyForcibly, this lets a reader reach the end of the output.
      process.toHandle().destroyForcibly();
    }
  }

  private @Nullable Violation findTimeout() {
    return System.nanoTime() - startNs > timeout.toNanos() ? Violation.WALL_CLOCK_TIME : null;
  }

  private @Nullable Violation findCpuViolation(Process process) {
    Duration cpuTime = process.info().totalCpuDuration().orElse(processCpuTime);
    if (cpuTime.compareTo(processCpuTime) > 0) {
      cpuNs += cpuTime.minus(processCpuTime).toNanos();
      processCpuTime = cpuTime;
      progressAtNs = System.nanoTime();
    }
    if (owner.isInterrupted()) {
      return Violation.INTERRUPTION;
    }
    if (cpuNs > CORE_COUNT * timeout.toNanos()) {
      return Violation.CPU_TIME;
    }
    return System.nanoTime() - progressAtNs > timeout.toNanos() ? Violation.STALL : null;
  }

  /** Throws the reason for which this limit has killed a process, if it has. */
  synchronized void checkLimit(String inputName) throws IOException {
    if (violation == null) {
      return;
    }
    long seconds = timeout.toSeconds();
    throw switch (violation) {
      case WALL_CLOCK_TIME ->
          new InvalidVideoException(
              "processing %s exceeded the timeout of %d s".formatted(inputName, seconds));
      case CPU_TIME ->
          new InvalidVideoException(
              "processing %s exceeded the limit of %d s of CPU time"
                  .formatted(inputName, CORE_COUNT * seconds));
      case STALL -> new ProcessFailedException(inputName, "it did not run for " + seconds + " s");
      case INTERRUPTION -> new ProcessFailedException(inputName, "its job was cancelled");
    };
  }
}
