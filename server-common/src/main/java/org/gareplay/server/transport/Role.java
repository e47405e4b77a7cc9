package org.gareplay.server.transport;

import java.util.Locale;

/** What a peer may do. Each role has its own token. */
public enum Role {
  REPLICA,
  PUBLISHER,
  EDGE,
  ADMIN,
  /** Reads the status of edges, which therefore need not hold the admin token. */
  MONITOR;

  String getTokenFileName() {
    return name().toLowerCase(Locale.ROOT) + ".token";
  }
}
