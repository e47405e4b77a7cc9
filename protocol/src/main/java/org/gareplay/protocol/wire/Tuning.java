package org.gareplay.protocol.wire;

/** Overrides for parameter experiments, read from system properties {@code gareplay.NAME}. */
public final class Tuning {
  private Tuning() {}

  public static double get(String name, double defaultValue) {
    String value = System.getProperty("gareplay." + name);
    return value == null ? defaultValue : Double.parseDouble(value);
  }
}
