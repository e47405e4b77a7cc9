package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.transport.ServerClock;

/**
 * The longest stalls during a measurement that delay video without being the origin's.
 *
 * @param syncUs of a small synchronous write to the disk that the replicas and the spools share
 * @param processUs of a timer in the generator's process
 */
record StallProbe(long syncUs, long processUs) {
  private static final long INTERVAL_US = 50_000;

  /** Probes this process and {@code directory} until {@code endUs}. */
  static StallProbe measureStalls(Path directory, long endUs)
      throws IOException, InterruptedException {
    long syncUs = 0;
    long processUs = 0;
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("stall-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND)) {
      for (long startUs; (startUs = ServerClock.getNowUs()) < endUs; ) {
        TimeUnit.MICROSECONDS.sleep(INTERVAL_US);
        ByteBuffer block = ByteBuffer.allocate(4096);
        long wokenUs = ServerClock.getNowUs();
        file.write(block);
        file.force(false);
        processUs = Math.max(processUs, wokenUs - startUs - INTERVAL_US);
        syncUs = Math.max(syncUs, ServerClock.getNowUs() - wokenUs);
      }
    }
    return new StallProbe(syncUs, processUs);
  }
}
