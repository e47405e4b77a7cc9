package org.gareplay.protocol.phone;

/** The transmit priority of a generation, most urgent first. */
enum Urgency {
  LIVE_KEY,
  LIVE_DEPENDENT,
  REPLAY
}
