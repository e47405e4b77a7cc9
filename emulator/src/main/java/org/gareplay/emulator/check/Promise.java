package org.gareplay.emulator.check;

import java.util.Locale;

/** The four promises, and the two further guarantees that every history must satisfy. */
public enum Promise {
  INTEGRITY,
  DURABILITY,
  PLAYOUT,
  FAILOVER,

  /** The loss of heads makes no healthy phone skip. */
  CHURN,

  /** No sector collapses. */
  TOWER;

  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
