package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;

/** The device facilities that a {@link PhoneNode} uses. No method blocks or calls back. */
public interface PhoneHost {
  RadioProfile getRadioProfile();

  /**
   * Queues a broadcast frame for CSMA transmission. The radio aggregates consecutive queued frames
   * that have the same rate and power.
   */
  void sendFrame(byte[] frame, Rate rate, int powerDbm);

  /** Returns the number of queued frames whose transmission has not started. */
  int getQueuedFrameCount();

  /**
   * Sends a message to an edge, connecting on demand. Messages arrive in order, or are lost
   * silently while the link or the edge is down.
   */
  void sendToEdge(int edgeId, byte[] message);

  /** A link that needs no handshakes is always established. */
  default ConnectionState getConnectionState(int edgeId) {
    return ConnectionState.ESTABLISHED;
  }

  /** Abandons a connection that is not established, with its queued messages. */
  default void cancelConnection(int edgeId) {}

  /** Returns the remaining charge, from 0 to 1. */
  double getBatteryLevel();

  /** Returns the Unix time, or 0 without a wall clock. It only measures the length of a reboot. */
  default long getWallClockMs() {
    return 0;
  }
}
