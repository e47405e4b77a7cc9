package org.gareplay.client.runtime;

import org.gareplay.client.Radio;

/**
 * A radio that buffers received frames itself, and calls its receiver only from {@link
 * #pollFrames}. This saves a hand-off between threads for each frame.
 */
public interface PolledRadio extends Radio {
  /** Passes the buffered frames to the receiver, on the caller's thread. */
  void pollFrames();

  /**
   * Makes the radio's thread run {@code listener} after it has buffered frames. Returns false if
   * that thread also serves other radios, in which case the caller must poll periodically.
   */
  boolean setFrameListener(Runnable listener);

  /** Drops the buffered frames. */
  void discardFrames();
}
