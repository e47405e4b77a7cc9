package org.gareplay.benchmarks;

import java.util.Locale;

/** Prints figures beside their targets. */
public final class Report {
  private boolean missed;

  public void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%-52s %10.2f%n", name, value);
  }

  public void checkLimit(String name, double value, double limit) {
    boolean met = value <= limit;
    missed |= !met;
    System.out.printf(
        Locale.ROOT, "%-52s %10.2f  limit %5.0f  %s%n", name, value, limit, met ? "ok" : "MISS");
  }

  public void printCount(String name, long count) {
    System.out.printf(Locale.ROOT, "%-52s %7d%n", name, count);
  }

  public void checkCount(String name, long count, int limit) {
    missed |= count > limit;
    System.out.printf(
        Locale.ROOT,
        "%-52s %7d     limit %5d  %s%n",
        name,
        count,
        limit,
        count > limit ? "MISS" : "ok");
  }

  public boolean hasMiss() {
    return missed;
  }
}
