package org.gareplay.client;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;

/**
 * A device's broadcast radio. Frames can be lost, and a radio never receives its own. No method
 * blocks. Frames are immutable in both directions.
 */
public interface Radio extends AutoCloseable {
  /** The transmit queue's capacity; {@link #sendFrame} drops further frames. */
  int MAX_QUEUED_FRAME_COUNT = 256;

  /** Accepts received frames on the radio's thread. */
  interface Receiver {
    /**
     * Handles a frame whose reception ended at {@code receivedAtNs} on {@link System#nanoTime}.
     * {@code rssiDbm} is {@link RadioProfile#NO_RSSI} if the radio cannot measure it.
     */
    void onFrame(byte[] frame, float rssiDbm, long receivedAtNs);
  }

  /** Returns the channel, and which of rate, power and signal strength the radio supports. */
  RadioProfile getProfile();

  /** Starts reception. Called once, before any frame is sent. */
  void start(Receiver receiver);

  /**
   * Queues a frame for transmission.
   *
   * @throws IllegalArgumentException if it exceeds {@link RadioProfile#MAX_FRAME_BYTES}
   */
  void sendFrame(byte[] frame, Rate rate, int powerDbm);

  /** Returns the number of queued frames whose transmission has not started. */
  int getQueuedFrameCount();

  /** Stops reception and transmission. Further calls have no effect. */
  @Override
  void close();

  /** Implements the length check of {@link #sendFrame}. */
  static void checkFrameLength(byte[] frame) {
    if (frame.length > RadioProfile.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame has " + frame.length + " bytes, limit is " + RadioProfile.MAX_FRAME_BYTES);
    }
  }
}
