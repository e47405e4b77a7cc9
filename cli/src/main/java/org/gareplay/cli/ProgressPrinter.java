package org.gareplay.cli;

import java.io.PrintWriter;
import java.util.Locale;

/** Prints a simulation's progress and remaining time, at most once per interval. Thread-safe. */
final class ProgressPrinter {
  private static final long INTERVAL_NS = 5_000_000_000L;

  private final PrintWriter output;
  private final long startNs = System.nanoTime();
  private long lastPrintNs = startNs;

  ProgressPrinter(PrintWriter output) {
    this.output = output;
  }

  synchronized void printProgress(double completedShare, String description) {
    long nowNs = System.nanoTime();
    if (nowNs - lastPrintNs >= INTERVAL_NS) {
      lastPrintNs = nowNs;
      double remainingS = (nowNs - startNs) / 1e9 * (1 - completedShare) / completedShare;
      output.printf(Locale.ROOT, "simulated %s; about %.0f s remaining%n", description, remainingS);
    }
  }
}
