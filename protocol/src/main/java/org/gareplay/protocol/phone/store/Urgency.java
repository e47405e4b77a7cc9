package org.gareplay.protocol.phone.store;

/** The transmit priority of a generation, most urgent first. */
public enum Urgency {
  LIVE_KEY,
  LIVE_DEPENDENT,
  REPLAY
}
