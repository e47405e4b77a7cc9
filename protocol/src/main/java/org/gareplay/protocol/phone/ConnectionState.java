package org.gareplay.protocol.phone;

/** How far a phone's current connection to an edge has come. */
public enum ConnectionState {
  CLOSED,
  /** The edge's host has accepted it, but no message has arrived. */
  ACCEPTED,
  ESTABLISHED
}
