package org.gareplay.emulator.scenario;

import java.util.Locale;

/** The protocol under test: GaReplay or a baseline. */
public enum ProtocolKind {
  GAREPLAY,
  UNICAST,
  FLOOD,
  PERIODIC_FEEDBACK,
  PER_CLUSTER,
  SINGLE_SENDER;

  /** Returns the value of the scenario's {@code protocol} key. */
  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
