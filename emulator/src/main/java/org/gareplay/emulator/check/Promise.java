package org.gareplay.emulator.check;

import java.util.Locale;

/** The four guarantees that every history must satisfy. */
public enum Promise {
  INTEGRITY,
  DURABILITY,
  PLAYOUT,
  FAILOVER;

  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
