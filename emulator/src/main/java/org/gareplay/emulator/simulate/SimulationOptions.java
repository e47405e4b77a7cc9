package org.gareplay.emulator.simulate;

import java.nio.file.Path;
import java.util.function.DoubleConsumer;
import org.gareplay.emulator.scenario.Range;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario in virtual time. No option but {@code payloadMode} changes the history.
 *
 * @param phoneCsv whether to write phones.csv
 * @param traceRangeS the time range of transmissions.csv, or null for no trace
 * @param progressListener receives the virtual time in seconds, ten times per virtual second
 */
public record SimulationOptions(
    Path outputDirectory,
    int threadCount,
    PayloadMode payloadMode,
    boolean phoneCsv,
    @Nullable Range traceRangeS,
    DoubleConsumer progressListener) {

  /** Which phones decode and hash real bytes. The others track only coefficient vectors. */
  public enum PayloadMode {
    /** {@link #ALL} up to 1,000 phones, {@link #SAMPLE} above. */
    AUTO,
    ALL,
    /** One phone per cluster. */
    SAMPLE,
    /**
     * Like {@link #SAMPLE}, but the other phones assume that seeded symbols are independent. It
     * avoids the rank computation, up to 42 % of the arena's CPU time, and is slightly optimistic,
     * so use it only for tuning. See journal/virtual-time-driver.md.
     */
    COUNT;

    boolean isExact(int phoneCount) {
      return this == ALL || (this == AUTO && phoneCount <= 1000);
    }
  }

  /** Returns the options of a run without diagnostics. */
  public static SimulationOptions createDefault(Path outputDirectory, int threadCount) {
    return new SimulationOptions(
        outputDirectory, threadCount, PayloadMode.AUTO, false, null, timeS -> {});
  }
}
